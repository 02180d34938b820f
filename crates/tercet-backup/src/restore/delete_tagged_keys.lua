-- Deletes the keys of slot ARGV[1] whose hash tag is one of the other arguments. KEYS[1] only selects
-- the slot. Markers can have any hash tag, so it skips the names that can be one.
local selected_tags = {}
for index = 2, #ARGV do selected_tags[ARGV[index]] = true end
local cursor = '0'
repeat
  local page = redis.call('CLUSTERSCAN', cursor, 'SLOT', ARGV[1], 'COUNT', 256)
  for _, key in ipairs(page[2]) do
    local prefix = string.sub(key, 1, 14)
    local may_be_marker = prefix == 'tercet-import:' or prefix == 'tercet-export:'
    local tag = string.match(key, '^[^{]*{([^}]*)}')
    if tag and selected_tags[tag] and not may_be_marker then redis.call('UNLINK', key) end
  end
  cursor = page[1]
until cursor == '0'
