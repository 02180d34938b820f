-- Charges for an item at most once per receipt, however often a client sends the request.
local balance, inventory, receipt = KEYS[1], KEYS[2], KEYS[3]
local item, price = ARGV[1], tonumber(ARGV[2])
-- The receipt must outlive every retry of its purchase.
local RECEIPT_TTL_SECONDS = 7 * 24 * 3600

-- DECRBY refuses other forms, such as 100.0 and 007. Lua's numbers are exact up to 15 digits.
local function is_integer(text)
  return text == '0' or (#text <= 15 and text:match('^%-?[1-9]%d*$') ~= nil)
end

if not price or price < 0 or price % 1 ~= 0 then
  return redis.error_reply('ERR price must be a non-negative integer')
end
if redis.call('EXISTS', receipt) == 1 then
  return 'already-charged'
end
local funds = redis.call('GET', balance) or '0'
if not is_integer(funds) then
  return redis.error_reply('ERR balance must be an integer of at most 15 digits')
end
if tonumber(funds) < price then
  return 'insufficient-funds'
end
-- An error does not undo earlier writes, so the only write that can fail comes first.
redis.call('HINCRBY', inventory, item, 1)
redis.call('DECRBY', balance, string.format('%d', price))
redis.call('SET', receipt, item, 'EX', RECEIPT_TTL_SECONDS)
return 'charged'
