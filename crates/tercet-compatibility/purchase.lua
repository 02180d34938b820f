-- KEYS: balance, inventory, receipts. ARGV: price, item, receipt ID.
if tonumber(redis.call('GET', KEYS[1])) < tonumber(ARGV[1]) then
  return redis.error_reply('FUNDS insufficient balance')
end
local balance = redis.call('DECRBY', KEYS[1], ARGV[1])
redis.call('HINCRBY', KEYS[2], ARGV[2], 1)
redis.call('RPUSH', KEYS[3], ARGV[3])
return balance
