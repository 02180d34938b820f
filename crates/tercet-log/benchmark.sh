#!/usr/bin/env bash
# Measures what long commands, long histories, overload and a lagging replica cost other requests.
# Usage: benchmark.sh CASE...
# The cases are long-commands, replay, overload, catch-up and second-failure. With
# TERCET_MAX_RETAINED_WAL=1MiB, the last two copy snapshots instead of records.
# Needs 16 cores, and tercet, tercet-bench, curl and jq on PATH. Data is written to $TMPDIR, or for the
# lagging replica to $LAGGING_TMPDIR. Ports start at $PORT.
set -euo pipefail
port=${PORT:-7000}
member_count=${MEMBERS:-10000000}
directory=$(mktemp -d)
lagging_directory=$(mktemp -d -p "${LAGGING_TMPDIR:-$directory}")
trap 'jobs -pr | xargs -r kill; wait; rm -r "$lagging_directory" "$directory"' EXIT
cd "$directory"
# Clients have their own machines, so the load, this script and the cluster have separate cores.
load_cores=0-3 cluster_cores=8-$(($(nproc) - 1))
taskset -pc 4-7 $$ >/dev/null

start_cluster() {
  mkdir tercet-data "$lagging_directory/data"
  ln -s "$lagging_directory/data" tercet-data/storage-0
  taskset -c "$cluster_cores" tercet dev --port "$port" --threads 2 &>tercet.log &
  supervisor_pid=$!
  until [[ -s tercet-data/cluster.json ]]; do
    kill -0 "$supervisor_pid"
    sleep 0.1
  done
}
stop_cluster() {
  kill "$supervisor_pid"
  wait "$supervisor_pid"
  rm -r tercet-data "$lagging_directory/data"
}
# Prints the field $3 of process $2 with the role $1.
get_process_field() {
  jq -r "[.processes[] | select(.role == \"$1\")][$2].$3" tercet-data/cluster.json
}
signal_storage_node() {
  kill "-$1" "$(get_process_field storage "$2" pid)"
}
# Prints the counter $1 of the lagging replica, divided by $2.
read_counter() {
  curl -s "http://$(get_process_field storage 0 'argv | .[index("--metrics-listen") + 1]')/metrics" |
    awk -v name="tercet_storage_$1_total" -v divisor="${2:-1}" '$1 == name { print int($2 / divisor) }'
}
get_copied_megabytes() {
  read_counter copied_bytes 1000000
}

# Sends the inline commands on standard input to compute node $1, and prints the replies.
send_commands() {
  exec 3<>"/dev/tcp/127.0.0.1/$((port + $1))"
  cat <&3 &
  cat - <(echo QUIT) >&3
  wait $!
}
# Prints the index of the compute node that owns the hash tag {b}, and with it the small load's slots.
find_owner() {
  send_commands 0 <<<'EXISTS {b}' | awk -F: -v port="$port" 'NR == 1 { print /^-MOVED/ ? $2 - port : 0 }'
}

# Reads replies, and prints the first error in their first $1 bytes. grep would buffer a long value.
print_first_error() {
  head -c "$1" | grep -a -m 1 -o -E '^-[A-Z]{3,} [ -~]{9,99}' || true
  cat >/dev/null
}

preload() {
  tercet-bench preload --addresses "127.0.0.1:$port" --threads 4 --command 'GET key:<key>' "$@" >/dev/null
}
run_load() {
  taskset -c "$load_cores" tercet-bench --json "${REPORT:-report.json}" run --addresses "127.0.0.1:$port" --timeout 300s "$@" >/dev/null
}
# Reads have their own connections, so that they do not wait in the client behind writes.
run_small_load() {
  local flags=(--tag-slots "$(seq -s, 0 "${last_slot:-16383}")" --connections 450 --threads 1 --warmup 0s "$@")
  REPORT=writes.json run_load --command 'SET {<tag>}<key> <value>' --rate 4000 "${flags[@]}" &
  REPORT=reads.json run_load --command 'GET {<tag>}<key>' --rate 16000 "${flags[@]}"
  wait $!
  tercet-bench --json report.json merge reads.json writes.json >/dev/null
}
# Prints one line for the summary at the jq path $2 of report.json, with the label $1.
print_summary() {
  jq -r --arg name "$1" ".[0] | (.steal_percent | round) as \$steal | ${2:-.summary} |
    \"\(\$name): p99 \(.read.p99_ms)/\(.write.p99_ms) max \(.read.max_ms | round)/\(.write.max_ms | round) \" +
    \"failed \(.failure_count) steal \(\$steal)\"" report.json
}

# Repeats the commands $2... on the owner of {b} beside the small load. $1 is the label.
measure_beside_commands() {
  rm -f stopped
  until [[ -e stopped ]]; do
    printf '%s\n' "${@:2}" | sed 's/@/{b}/g' | send_commands "$owner" | print_first_error 1000
  done &
  local loop_pid=$!
  run_small_load --duration "${DURATION:-4s}"
  touch stopped
  wait "$loop_pid"
  print_summary "$1"
}
measure_long_commands() {
  local last_slot=999
  owner=$(find_owner)
  preload --keys 1 --members "$member_count" --setup 'ZADD {b}z [ <index> <member> ]' \
    --setup 'HSET {b}h [ <member> 1 ]' --setup 'SADD {b}t [ <member> ]' --setup 'RPUSH {b}l [ <member> ]'
  send_commands "$owner" <<<"SETRANGE {b}s $((member_count * 20)) x" >/dev/null
  sleep 10
  run_small_load --duration 4s
  print_summary 'idle (read/write ms)'
  measure_beside_commands ZRANGE 'ZRANGE @z 0 -1 WITHSCORES'
  measure_beside_commands HGETALL 'HGETALL @h'
  measure_beside_commands SINTER 'SINTER @t @t'
  measure_beside_commands LREM 'LREM @l 0 absent'
  measure_beside_commands SORT 'SORT_RO @l ALPHA LIMIT 0 1'
  measure_beside_commands DUMP 'DUMP @z'
  measure_beside_commands GET 'GET @s'
  measure_beside_commands BITCOUNT 'BITCOUNT @s'
  measure_beside_commands 'Lua GET' "EVAL \"return #redis.call('GET', KEYS[1])\" 1 @s"
  measure_beside_commands 'Lua LRANGE' "EVAL \"return #redis.call('LRANGE', KEYS[1], 0, 999999)\" 1 @l"
  measure_beside_commands RENAME 'RENAME @z @y' 'RENAME @y @z'
  measure_beside_commands COPY 'COPY @s @d REPLACE'
  measure_beside_commands SUNIONSTORE 'SUNIONSTORE @d @t'
  measure_beside_commands ZREMRANGEBYRANK "ZREMRANGEBYRANK @z 0 $((member_count / 5))"
  measure_beside_commands SPOP "SPOP @t $((member_count / 5))"
  measure_beside_commands 'LTRIM, DEL' 'LTRIM @l 0 9' 'DEL @h'
}

# Prints the time at which a survivor of the compute node $owner first answers the command $1.
wait_for_answer() {
  exec 4<>"/dev/tcp/127.0.0.1/$((port + (owner + 1) % 3))" 5<>"/dev/tcp/127.0.0.1/$((port + (owner + 2) % 3))"
  for ((descriptor = 4; ; descriptor = 9 - descriptor)); do
    echo "$1" >&"$descriptor"
    read -r -u "$descriptor" reply
    [[ $reply == -* ]] || break
  done
  echo "$EPOCHREALTIME"
}
measure_replay() {
  owner=$(find_owner)
  # Each key has 4 to 8 MB, and its history is several times larger or visits all of it each time.
  awk 'BEGIN {
    value = sprintf("%0100d", 0)
    print "XGROUP CREATE {b}stream group 0 MKSTREAM"
    print "SETRANGE {b}string 8000000 x"
    for (count = 0; count < 400000; count++) {
      member = value (count * 7919 % 40000)
      if (count < 44000) print "RPUSH {b}list " member
      if (count >= 40000 && count < 44000) print "LREM {b}list -1 " value (count * 31 % 40000)
      print "HSETEX {b}hash EX 9999 FIELDS 1 " member " " count
      print "ZINCRBY {b}zset 1 " member
      print "SADD {b}set " value count "\nSREM {b}set " value (count - 40000)
      print "SETRANGE {b}string " (count * 7919 % 8000000) " " value
      print "XADD {b}stream MAXLEN 40000 " (count + 1) "-1 field " value
      print "XREADGROUP GROUP group consumer STREAMS {b}stream >\nXACK {b}stream group " (count - 99 > 0 ? count - 99 : 1) "-1"
    }
  }' | send_commands "$owner" | print_first_error 1G
  kill -KILL "$(get_process_field compute "$owner" pid)"
  # COPY and DUMP would add their own cost. These need the whole key, and return one line.
  local commands=('SET {b}slot 1' 'LPOS {b}list absent' 'MEMORY USAGE {b}hash' 'ZCOUNT {b}zset 0 1'
    'SINTERCARD 1 {b}set' 'BITCOUNT {b}string' 'XACK {b}stream group 1-1') pids=()
  for index in "${!commands[@]}"; do
    wait_for_answer "${commands[index]}" >"time-$index" &
    pids+=($!)
  done
  wait "${pids[@]}"
  printf 'seconds after the slot:'
  for ((index = 1; index < ${#commands[@]}; index++)); do
    cat time-0 "time-$index" | awk -v name="${commands[index]%% *}" 'NR == 2 { printf " %s %.3f", name, $1 - start } { start = $1 }'
  done
  echo
}

# Both loads start on an empty cluster. Goodput counts the replies while the load is offered.
measure_overload() {
  local load=(--command 'SET key:<key> <random>' --keys 20000 --value-size "${VALUE_SIZE:-10000}" --pipeline 16
    --threads 4 --warmup 1s --duration 8s)
  local goodput='[.[0].series[:7][].all.success_count] | add / 7 | round' maximum
  run_load "${load[@]}" --connections 48
  maximum=$(jq "$goodput" report.json)
  stop_cluster
  start_cluster
  run_load "${load[@]}" --rate "$((3 * maximum))"
  print_summary "maximum $maximum/s, goodput $(($(jq "$goodput" report.json) * 100 / maximum))%"
}

# Makes one replica miss $GAP_MB, and leaves it paused.
create_gap() {
  signal_storage_node STOP 0
  # The peers retain their WAL once the node is recorded as down.
  sleep 5
  preload --keys "$((${GAP_MB:-250} * 1000))" --value-size 1000 --setup 'SET key:<key> <random>'
  sleep 5
}
measure_catch_up() {
  run_small_load --duration 5s
  print_summary 'healthy (read/write ms)'
  create_gap
  # The flushes of the gap, and the release of its buffers, must not count.
  sleep 10
  run_small_load --duration 20s &
  sleep 3
  signal_storage_node CONT 0
  local end=3 copied_megabytes=0 previous_megabytes=-2
  while ((end < 20 && (copied_megabytes == 0 || copied_megabytes > previous_megabytes + 1))); do
    sleep 1
    previous_megabytes=$copied_megabytes copied_megabytes=$(get_copied_megabytes) end=$((end + 1))
  done
  wait $!
  tercet-bench --json report.json merge report.json --phase paused@0s --phase copy@3s --phase "after@$((end - 1))s" >/dev/null
  print_summary paused '.phases[0].all'
  print_summary "copy of $copied_megabytes MB, $(read_counter installed_snapshots) snapshots, in $((end - 4)) s" '.phases[1].all'
  print_summary after '.phases[2].all'
  jq -r '"write p99 by second: \([.[0].series[].all.write.p99_ms * 10 | round / 10] | join(" "))"' report.json
}
measure_second_failure() {
  create_gap
  signal_storage_node CONT 0
  signal_storage_node KILL 1
  run_small_load --duration "${DURATION:-5s}"
  print_summary "outage $(jq '.[0].max_unavailability_seconds * 1000 | round' report.json) ms, $(read_counter installed_snapshots) snapshots so far"
}

for name in "$@"; do
  echo "== $name"
  start_cluster
  "measure_${name//-/_}" 2>&1 || true
  stop_cluster
done
