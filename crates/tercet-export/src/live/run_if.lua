#!lua flags=allow-cross-slot-keys,allow-oom
-- Executes the command that starts at ARGV[3] if the run key ARGV[1] has the value ARGV[2], or is absent
-- and that value is empty. The result is an array of the command's reply, or else 0.
if (redis.call('GET', ARGV[1]) or '') ~= ARGV[2] then return 0 end
return { redis.call(unpack(ARGV, 3)) }
