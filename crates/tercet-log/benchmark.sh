#!/usr/bin/env bash
# Measures what large records, overload and a lagging replica cost other writes.
# Usage: benchmark.sh CASE...
# The cases are healthy, rename, large-set, overload, catch-up and second-failure.
# Needs tercet, tercet-bench and jq on PATH. Data is written to
# $TMPDIR, and ports start at $PORT.
set -euo pipefail
port=${PORT:-7000}
directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -r "$directory"' EXIT
cd "$directory"

run_load() {
  tercet-bench run --addresses "127.0.0.1:$port" --timeout 300s "$@"
}
run_small_load() {
  run_load --command '80 GET {<tag>}<key>' --command '20 SET {<tag>}<key> <value>' --tag-slots 1000 \
    --rate 20000 --connections 300 --threads 2 --warmup 0s "$@"
}
# Sends an inline command to each compute node, and prints the reply that is no redirection.
call_owner() {
  for index in 0 1 2; do
    exec 3<>"/dev/tcp/127.0.0.1/$((port + index))"
    echo "$1" >&3
    head -n 1 <&3 | grep -v '^-MOVED' || true
  done
}
signal_storage_node() {
  kill "-$1" "$(jq "[.processes[] | select(.role == \"storage\")][$2].pid" tercet-data/cluster.json)"
}

measure_healthy() {
  run_small_load --duration 10s
}
measure_rename() {
  tercet-bench preload --addresses "127.0.0.1:$port" --keys 1 --members "${MEMBERS:-10000000}" \
    --setup 'ZADD {board}:old [ <integer> user<member> ]' --command 'ZCARD {board}:old' >/dev/null
  sleep 10
  (sleep 1 && TIMEFORMAT='RENAME took %R s' && time call_owner 'RENAME {board}:old {board}:new') &
  run_small_load --duration 15s
  wait $!
}
measure_large_set() {
  (for _ in 1 2 3; do sleep 3 && call_owner 'COPY {large}:source {large}:copy REPLACE'; done) &
  call_owner 'SETRANGE {large}:source 100000000 x'
  run_small_load --duration 12s
  wait $!
}
measure_overload() {
  local load=(--command 'SET key:<key> <random>' --keys 20000 --value-size 10000 --pipeline 16 --threads 4
    --warmup 1s)
  run_load "${load[@]}" --connections 48 --duration 8s | tee maximum.txt
  run_load "${load[@]}" --duration 8s --rate "$(awk -F'|' 'END { print int(3000 * $3) }' maximum.txt)"
}
# Makes one replica miss $GAP_MB.
create_gap() {
  signal_storage_node STOP 0
  tercet-bench preload --addresses "127.0.0.1:$port" --keys "$((${GAP_MB:-250} * 1000))" --value-size 1000 \
    --setup 'SET key:<key> <random>' --command 'GET key:<key>' >/dev/null
  sleep 5
  signal_storage_node CONT 0
}
measure_catch_up() {
  create_gap
  run_small_load --duration 10s
}
measure_second_failure() {
  create_gap
  signal_storage_node KILL 1
  run_small_load --duration "${DURATION:-25s}"
}

for name in "$@"; do
  echo "== $name"
  tercet dev --port "$port" --threads 2 &>tercet.log &
  supervisor_pid=$!
  until [[ -s tercet-data/cluster.json ]]; do
    kill -0 "$supervisor_pid"
    sleep 0.1
  done
  "measure_${name//-/_}" 2>&1 || true
  kill "$supervisor_pid"
  wait "$supervisor_pid"
  rm -r tercet-data
done
