#!/usr/bin/env bash
# Compares a storage node's fetches from disk with the disk's random reads.
# Needs tercet, tercet-bench, the example fetch_benchmark, fio and jq on PATH, and root to empty the
# page cache. Data is written to $TMPDIR, and ports start at $PORT.
set -euo pipefail
port=${PORT:-7000}
key_count=${KEY_COUNT:-12000000}
directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -r "$directory"' EXIT
cd "$directory"
tercet dev --port "$port" --compute-nodes 1 &>tercet.log &
until [[ -s tercet-data/cluster.json ]]; do
  kill -0 $!
  sleep 0.1
done
tercet-bench preload --addresses "127.0.0.1:$port" --keys "$key_count" --value-size 256 \
  --setup 'SET key:<key> <random>' --command 'GET key:<key>' >/dev/null
sleep 15 # Compaction finishes.
query_cluster() {
  jq -r "[.processes[] | select(.role == \"$1\")] | $2" tercet-data/cluster.json
}
pid=$(query_cluster storage '.[0].pid')
read_usage() {
  echo "$(awk '{ print $14 + $15 }' "/proc/$pid/stat")" \
    "$(awk '/^read_bytes/ { print $2 }' "/proc/$pid/io")"
}

for depth in 1 32 256; do
  sync
  echo 3 >/proc/sys/vm/drop_caches
  read -r start_ticks start_bytes < <(read_usage)
  result=$(fetch_benchmark --controllers "$(query_cluster controller 'map(.address) | join(",")')" \
    --node "$(query_cluster storage '.[0].address')" --keys "$key_count" --depth "$depth")
  read -r end_ticks end_bytes < <(read_usage)
  count=${result%% *}
  cpu_ns=$(((end_ticks - start_ticks) * 1000000000 / $(getconf CLK_TCK) / count))
  echo "depth $depth: $result, $cpu_ns ns and $(((end_bytes - start_bytes) / count)) B each"
done

files=$(find tercet-data/storage-0 -name 'run-*' -size +4M | paste -sd :)
for engine in 'libaio 1 1' 'libaio 32 1' 'libaio 128 1' 'io_uring 128 1' 'psync 1 8'; do
  read -r name depth thread_count <<<"$engine"
  fio --name=reads --filename="$files" --file_service_type=random --readonly --direct=1 --bs=4k \
    --rw=randread --ioengine="$name" --iodepth="$depth" --numjobs="$thread_count" --norandommap \
    --iodepth_batch_submit="$depth" --iodepth_batch_complete_max="$depth" --group_reporting \
    --runtime=3 --time_based --output-format=json |
    jq -r --arg engine "$engine" '.jobs[0] | "fio \($engine): \(.read.iops | round) per second, " +
      "\((.usr_cpu + .sys_cpu) * .job_runtime * 1e4 / .read.total_ios | round) ns each"'
done
