#!/usr/bin/env bash
# Compares `tercet import` with one Valkey that loads the same RDB file of the game workload.
# Needs tercet, tercet-bench, valkey-server and valkey-cli on PATH. Arguments go to
# `tercet-bench preload`. Data is written to $TMPDIR, and ports start at $PORT.
set -euo pipefail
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

start_valkey
call_valkey CLUSTER ADDSLOTSRANGE 0 16383 >/dev/null
wait_until call_valkey DEL key
tercet-bench preload --addresses 127.0.0.1:$valkey_port "$@"
call_valkey SAVE >/dev/null
stop_last_job
du -h dump.rdb

for _ in $(seq "${REPEAT:-3}"); do
  rm valkey.log
  start_valkey
  echo "Valkey: $(grep -o 'DB loaded from disk.*' valkey.log)"
  stop_last_job

  tercet dev --port "$port" --compute-nodes 6 --storage-nodes 6 --threads 2 &>tercet.log &
  wait_until test -f tercet-data/cluster.json
  tercet import --rdb dump.rdb
  tercet import --verify --rdb dump.rdb | tail -1
  stop_last_job
  rm -r tercet-data
done
