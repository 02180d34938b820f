#!/usr/bin/env bash
# Measures the change feed's lag, rate and CPU time, and the servers' latency and CPU time with and without it.
# Usage: [RATE=300000] [REPEAT=3] [DURATION=10] [NODES_PER_ROLE=6] benchmark.sh [WORKLOAD_FLAG...]
# Needs tercet, tercet-bench and the example measure_lag on PATH. Data is written to $TMPDIR, and
# ports start at $PORT.
set -euo pipefail
port=${PORT:-7000}
duration=${DURATION:-10}
workload=(--addresses "127.0.0.1:$port" --seed 1 "$@")
directory=$(mktemp -d)
trap 'jobs -pr | xargs -r kill; wait; rm -r "$directory"' EXIT
cd "$directory"

tercet dev --port "$port" --compute-nodes "${NODES_PER_ROLE:-6}" --storage-nodes "${NODES_PER_ROLE:-6}" --threads 2 &>tercet.log &
cluster_pid=$!
until [[ -f tercet-data/cluster.json ]]; do
  kill -0 $cluster_pid
  sleep 0.1
done
tercet-bench preload "${workload[@]}" &>/dev/null

# In hundredths of a second.
read_storage_cpu_time() {
  for pid in $(pgrep -P $cluster_pid -f 'tercet storage'); do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'
}
measure_latency() {
  local start_time
  start_time=$(read_storage_cpu_time)
  tercet-bench run "${workload[@]}" --skip-preload --threads 4 --rate "${RATE:-300000}" --warmup 2s --duration "${duration}s" 2>/dev/null |
    tail -1 | awk -F'|' -v name="$1" '{ printf "%s: rate %s read %s write %s failed %s steal %s", name, $3, $4, $5, $6, $9 }' | tr -s ' '
  echo "storage CPU $((($(read_storage_cpu_time) - start_time) * 10)) ms"
}

# The feed ends with an error when its reader exits.
follow_changes() {
  { tercet changes --controllers "127.0.0.1:$((port + 20))" --position-file position 2>changes.log || true; } |
    measure_lag --warmup 3s --duration "$((duration - 2))s"
}

measure_latency warm-up >/dev/null
TIMEFORMAT='  CPU of the feed and its reader %U + %S s'
for _ in $(seq "${REPEAT:-3}"); do
  measure_latency alone
  rm -f position
  (time follow_changes) &>feed.log &
  measure_latency followed
  wait $!
  cat feed.log
done
