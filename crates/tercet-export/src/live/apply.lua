#!lua flags=allow-cross-slot-keys
-- Applies one batch to the slot of the marker KEYS[1].
--
-- ARGV has the expected and the new marker, a marker for an unknown state, the run key and its value,
-- a count and that many pairs of a key and its `Requirement`, and then each command as its length and
-- its words. The result is 1 if the marker has its new value, 0 if it has another, or else the keys
-- that must be written whole.
local run_key, run_id = ARGV[4], ARGV[5]
if redis.call('GET', run_key) ~= run_id then return 0 end
local marker = redis.call('GET', KEYS[1])
if marker == ARGV[2] then return 1 end
if marker ~= ARGV[1] then return 0 end

local function has_header(key, header)
  return redis.pcall('GETRANGE', key, 0, #header - 1) == header
end

local MAX_FETCH_DELAY_MS = 60000
local first_command_index = 7 + 2 * tonumber(ARGV[6])
local deadlines, missing_keys, expiring_keys = {}, {}, {}
for index = 7, first_command_index - 1, 2 do
  local key, requirement = ARGV[index], ARGV[index + 1]
  local deadline = redis.call('PEXPIRETIME', key)
  if deadline == -2 or requirement == 'Replacement' or requirement == 'NotSparse' and has_header(key, 'HYLL\1') then
    missing_keys[#missing_keys + 1] = key
  elseif deadline >= 0 and redis.call('PTTL', key) < MAX_FETCH_DELAY_MS then
    expiring_keys[#expiring_keys + 1] = key
  end
  if deadline >= 0 then deadlines[key] = deadline end
end
if #missing_keys > 0 then
  -- Otherwise each attempt could find keys that have expired since the previous one.
  for _, key in ipairs(expiring_keys) do missing_keys[#missing_keys + 1] = key end
  return missing_keys
end

-- What no single command does.
local operations = {}

function operations.clear(slot)
  repeat
    local keys = redis.call('CLUSTER', 'GETKEYSINSLOT', slot, 1000)
    for _, key in ipairs(keys) do
      if key ~= KEYS[1] and key ~= run_key then redis.call('UNLINK', key) end
    end
  until #keys < 1000
end

-- A key that was empty for a moment has lost its deadline.
function operations.restore_deadlines()
  for key, deadline in pairs(deadlines) do
    if redis.call('PEXPIRETIME', key) == -1 then
      redis.call('PEXPIREAT', key, string.format('%.0f', deadline))
    end
  end
end

function operations.remove_member(key, member)
  local name = ({ hash = 'HDEL', set = 'SREM', zset = 'ZREM' })[redis.call('TYPE', key).ok]
  if name then redis.call(name, key, member) end
end

-- Redis 8 deletes a document whose root loses its last item.
operations['JSON.DEL'] = function(key, path)
  local root_type = redis.call('JSON.TYPE', key, '.')
  redis.call('JSON.DEL', key, path)
  if redis.call('EXISTS', key) == 0 then
    redis.call('JSON.SET', key, '$', (root_type.ok or root_type) == 'array' and '[]' or '{}')
  end
end

function operations.pad(key, length)
  if redis.call('STRLEN', key) < tonumber(length) then redis.call('SETRANGE', key, length - 1, '\0') end
end

-- A PFCOUNT on the target can have cached a count that Tercet's copy of a HyperLogLog lacks.
function operations.invalidate_count(key)
  if has_header(key, 'HYLL\0') and redis.call('STRLEN', key) == 12304 then redis.call('SETBIT', key, 120, 1) end
end

-- These two use the unique marker as an element that no list has.
function operations.remove_indexes(key, ...)
  for _, index in ipairs({ ... }) do redis.call('LSET', key, index, ARGV[3]) end
  redis.call('LREM', key, 0, ARGV[3])
end

function operations.insert(key, index, element)
  local displaced = redis.call('LINDEX', key, index)
  if not displaced then return redis.call('RPUSH', key, element) end
  redis.call('LSET', key, index, ARGV[3])
  redis.call('LINSERT', key, 'BEFORE', ARGV[3], element)
  redis.call('LSET', key, index + 1, displaced)
end

function operations.trim(key, count)
  redis.call('XTRIM', key, 'MAXLEN', redis.call('XLEN', key) - count)
end

-- For the deduplication of XADD, which only Redis 8.6 or later has.
function operations.attempt(...)
  redis.pcall(...)
end

function operations.set_group(key, group, id, read_count)
  if redis.pcall('XGROUP', 'SETID', key, group, id, 'ENTRIESREAD', read_count).err then
    redis.call('XGROUP', 'CREATE', key, group, id, 'ENTRIESREAD', read_count)
  end
end

local is_exact = true

-- Redis keeps an expired message until a periodic task runs, and no command replaces it. The slot is then copied again.
function operations.record_message(...)
  local reply = redis.pcall('XIDMPRECORD', ...)
  if reply.err and reply.err:find('IID already exists', 1, true) then is_exact = false end
end

-- XCLAIM drops the ID of a deleted entry. The slot is then copied again.
function operations.claim(id_count, ...)
  if #redis.call('XCLAIM', ...) < tonumber(id_count) then is_exact = false end
end

-- Only XTRIM leaves the maximum deleted ID unchanged, and it can remove only the oldest entry.
function operations.trim_entry(key, id)
  local oldest = redis.call('XRANGE', key, '-', '+', 'COUNT', 1)[1]
  if oldest and oldest[1] == id then operations.trim(key, 1) else is_exact = false end
end

-- An error ends the script without undoing its writes. The slot is then copied again.
redis.call('SET', KEYS[1], ARGV[3])
local index = first_command_index
while is_exact and index <= #ARGV do
  local last_index = index + tonumber(ARGV[index])
  local operation = operations[ARGV[index + 1]]
  if operation then
    operation(unpack(ARGV, index + 2, last_index))
  else
    redis.call(unpack(ARGV, index + 1, last_index))
  end
  index = last_index + 1
end
if not is_exact then return 0 end
redis.call('SET', KEYS[1], ARGV[2])
return 1
