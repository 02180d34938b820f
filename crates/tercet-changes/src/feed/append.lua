#!lua
-- Appends lines to the stream KEYS[1], and sets fields of the feed's state KEYS[2].
--
-- ARGV has the expected and the new token, the number of lines, the lines, and pairs of a field and its
-- value. The result is 1 if the state has the new token, and otherwise 0.
local token = redis.call('HGET', KEYS[2], 'token') or ''
if token == ARGV[2] then return 1 end
if token ~= ARGV[1] then return 0 end

-- An error does not undo a script's writes, so a refusal of HSET must come before the first entry.
local first_field_index = 4 + tonumber(ARGV[3])
redis.call('HSET', KEYS[2], 'token', token)
for index = 4, first_field_index - 1 do
  redis.call('XADD', KEYS[1], '*', 'change', ARGV[index])
end
for index = first_field_index, #ARGV, 2000 do
  redis.call('HSET', KEYS[2], unpack(ARGV, index, math.min(index + 1999, #ARGV)))
end
redis.call('HSET', KEYS[2], 'token', ARGV[2])
return 1
