#!/usr/bin/env bash
# Compares `tercet import` with one Valkey that loads the same RDB file. With RESTORE=1, it also
# restores a backup of the same keys.
# Usage: benchmark.sh game [PRELOAD_FLAGS] | strings | hashes | sorted-sets | large-strings
# Needs tercet, tercet-bench, valkey-server, valkey-cli and jq on PATH. Data is written to $TMPDIR,
# and ports start at $PORT.
set -euo pipefail
case ${1:-} in
  game) flags=() ;;
  strings) flags=(--keys 3000000 --value-size 32 --setup 'SET key:<key> <value>') ;;
  hashes) flags=(--keys 5000 --members 1000 --setup 'HSET key:<key> [ <member> <integer> ]') ;;
  sorted-sets) flags=(--keys 5000 --members 1000 --setup 'ZADD key:<key> [ <integer> <member> ]') ;;
  large-strings) flags=(--keys 24000 --value-size 20000 --setup 'SET key:<key> <value>') ;;
  *) sed -n 's/^# Usage/usage/p' "$0" >&2 && exit 2 ;;
esac
[[ $1 == game ]] || flags+=(--command 'EXISTS key:<key>')
port=${PORT:-7000}
valkey_port=$((port + 100))
export TERCET_CONTROLLERS=127.0.0.1:$((port + 20))
directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -r "$directory"' EXIT
cd "$directory"

# Polls a command for as long as the last background job runs.
wait_until() {
  until "$@" &>/dev/null; do
    kill -0 $!
    sleep 0.1
  done
}
call_valkey() { valkey-cli -e -p $valkey_port "$@"; }
stop_last_job() {
  kill $!
  wait $!
}
start_valkey() {
  valkey-server --bind 127.0.0.1 --port $valkey_port --cluster-port $((valkey_port + 1)) \
    --cluster-enabled yes --cluster-announce-ip 127.0.0.1 --save '' >valkey.log &
  wait_until grep 'Ready to accept' valkey.log
}
start_tercet() {
  rm -rf tercet-data
  tercet dev --port "$port" --compute-nodes 6 --storage-nodes 6 --threads 2 &>tercet.log &
  wait_until test -f tercet-data/cluster.json
}
time_tercet() {
  local TIMEFORMAT="$1: %1R s, %1U + %1S CPU-seconds."
  time tercet --log-level warn "$@" >/dev/null
  print_server_usage
}
# Includes the start of the cluster.
print_server_usage() {
  for pid in $(jq '.processes[].pid' tercet-data/cluster.json); do cat "/proc/$pid"/{stat,io}; done |
    awk -v hertz="$(getconf CLK_TCK)" '{ ticks += $14 + $15 } /^write_bytes/ { bytes += $2 }
      END { printf "Servers: %.1f CPU-seconds, %.2f GB written.\n", ticks / hertz, bytes / 1e9 }'
}

start_valkey
call_valkey CLUSTER ADDSLOTSRANGE 0 16383 >/dev/null
wait_until call_valkey DEL key
tercet-bench preload --addresses 127.0.0.1:$valkey_port "${flags[@]}" "${@:2}"
call_valkey SAVE >/dev/null
stop_last_job
du -h dump.rdb

for run in $(seq "${REPEAT:-3}"); do
  rm valkey.log
  start_valkey
  echo "Valkey: $(grep -o 'DB loaded from disk.*' valkey.log)"
  stop_last_job

  start_tercet
  time_tercet import --rdb dump.rdb
  ((run > 1)) || tercet import --verify --rdb dump.rdb | tail -1
  if [[ -n ${RESTORE:-} ]]; then
    [[ -d backup ]] || tercet --log-level warn backup backup >/dev/null
    stop_last_job
    start_tercet
    time_tercet restore backup
  fi
  stop_last_job
done
