#!/usr/bin/env bash
# Measures the latency of `game` alone, and while `tercet export` writes a file, copies to one Valkey
# and follows the log.
# Usage: [PLAYERS=1000000] [RATE=100000] [REPEAT=3] benchmark.sh
# Needs 24 cores, and tercet, tercet-bench, valkey-server, valkey-cli and jq on PATH. Data is written
# to $TMPDIR, and ports start at $PORT.
set -euo pipefail
port=${PORT:-7000}
valkey_port=$((port + 100))
workload=(--addresses "127.0.0.1:$port" --seed 1 --players "${PLAYERS:-1000000}" --leaderboard-members 1000000)
export TERCET_CONTROLLERS=127.0.0.1:$((port + 20))
directory=$(mktemp -d)
trap 'jobs -pr | xargs -r kill; wait; rm -r "$directory"' EXIT
cd "$directory"
# The load, the exporter with its target, and the cluster would have separate machines.
load_cores=0-3 cluster_cores=12-$(($(nproc) - 1))
taskset -pc 4-11 $$ >/dev/null

# Polls a command for as long as the last background job runs.
wait_until() {
  until "$@" &>/dev/null; do
    kill -0 $!
    sleep 0.1
  done
}
call_valkey() { valkey-cli -e -p $valkey_port "$@"; }
measure_latency() {
  taskset -c $load_cores tercet-bench run "${workload[@]}" --skip-preload --threads 4 \
    --rate "${RATE:-100000}" --warmup 1s --duration 6s 2>/dev/null | tail -1 |
    awk -F'|' -v name="$1" '{ print name ": read " $4 " write " $5 " failed " $6 " steal " $9 }' | tr -s ' '
}

taskset -c "$cluster_cores" tercet dev --port "$port" --compute-nodes 6 --storage-nodes 6 --threads 2 &>tercet.log &
wait_until test -f tercet-data/cluster.json
tercet-bench preload "${workload[@]}" &>/dev/null
valkey-server --bind 127.0.0.1 --port $valkey_port --cluster-port $((valkey_port + 1)) \
  --cluster-enabled yes --cluster-announce-ip 127.0.0.1 --save '' >valkey.log &
wait_until call_valkey CLUSTER ADDSLOTSRANGE 0 16383
wait_until call_valkey DEL key
measure_latency warm-up >/dev/null

for _ in $(seq "${REPEAT:-3}"); do
  measure_latency alone

  touch is-measuring
  # Replacing a large file would stall the disk, which the cluster shares.
  while [[ -e is-measuring ]]; do tercet export --rdb "$(date +%s%N).rdb" --format valkey >/dev/null; done &
  measure_latency file
  rm is-measuring
  wait $!
  rm ./*.rdb

  call_valkey FLUSHALL >/dev/null
  tercet export --target 127.0.0.1:$valkey_port >export.log &
  measure_latency copying
  tail -1 export.log
  wait_until grep Following export.log
  measure_latency following
  kill -USR1 $!
  wait $!
  grep -o 'Cut-over complete in [0-9]* ms' export.log
done
