-- One step of a trade, in the slot of one player. Repeating a step changes nothing.
local inventory, escrows, receipt = KEYS[1], KEYS[2], KEYS[3]
local step, trade_id, terms_text = ARGV[1], ARGV[2], ARGV[3]
local terms = cjson.decode(terms_text)
-- The receipt must outlive every retry of its trade.
local RECEIPT_TTL_SECONDS = 7 * 24 * 3600

local function take_item(item)
  if tonumber(redis.call('HGET', inventory, item) or '0') < 1 then return false end
  redis.call('HINCRBY', inventory, item, -1)
  return true
end

local state = redis.call('GET', receipt)
if step == 'offer' and not state then
  -- The seller's item is now in no inventory, so it cannot be spent or offered again.
  state = take_item(terms.offered_item) and 'offered' or 'declined'
  redis.call('SET', receipt, state)
  redis.call('HSET', escrows, trade_id, terms_text)
elseif (step == 'accept' or step == 'cancel') and not state then
  -- The first of these in the buyer's slot decides the trade.
  state = step == 'accept' and take_item(terms.requested_item) and 'accepted' or 'declined'
  if state == 'accepted' then redis.call('HINCRBY', inventory, terms.offered_item, 1) end
  redis.call('SET', receipt, state)
elseif step == 'settle' and state == 'offered' then
  state = ARGV[4]
  redis.call('HINCRBY', inventory, state == 'accepted' and terms.requested_item or terms.offered_item, 1)
  redis.call('SET', receipt, state)
elseif step == 'close' then
  -- Until the seller has settled, no receipt may expire.
  redis.call('HDEL', escrows, trade_id)
  redis.call('EXPIRE', receipt, RECEIPT_TTL_SECONDS, 'NX')
end
return state
