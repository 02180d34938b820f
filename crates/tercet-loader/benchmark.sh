#!/usr/bin/env bash
# Preloads a cluster, backs it up, and restores that into a new cluster.
# Usage: benchmark.sh PART_COUNT PRELOAD_FLAG...
# The restore has PART_COUNT processes. Each step prints its time, the CPU time of each role for a logged GB,
# and the bytes that the first storage node has written for each logged byte.
# Needs tercet, tercet-bench, curl and jq on PATH. Data is written to $TMPDIR. Ports start at $PORT.
set -euo pipefail
port=${PORT:-7000} part_count=$1
shift
directory=$(mktemp -d)
trap 'jobs -pr | xargs -r kill; wait; rm -r "$directory"' EXIT
cd "$directory"

start_cluster() {
  : >tercet.log
  tercet dev --port "$port" --threads 4 &>tercet.log &
  supervisor_pid=$!
  until grep -q ready: tercet.log; do
    kill -0 "$supervisor_pid"
    sleep 0.1
  done
  TERCET_CONTROLLERS=$(get_flag controller --controllers)
  export TERCET_CONTROLLERS
}
stop_cluster() {
  kill "$supervisor_pid"
  wait "$supervisor_pid"
  rm -r tercet-data
}
# Prints the value of the flag $2 of the first process with the role $1.
get_flag() {
  jq -r "first(.processes[] | select(.role == \"$1\")).argv | .[index(\"$2\") + 1]" tercet-data/cluster.json
}
# Prints the CPU seconds of all processes with the role $1.
sum_cpu_seconds() {
  jq -r ".processes[] | select(.role == \"$1\") | \"/proc/\(.pid)/stat\"" tercet-data/cluster.json |
    xargs cat | awk -v tick_rate="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { print sum / tick_rate }'
}
# Runs a command on a new cluster, and prints its figures.
measure_step() {
  TIMEFORMAT='%R %U %S'
  { time "$@" >&3 2>&3; } 2>time.txt 3>step.log || { cat step.log; exit 1; }
  read -r seconds user_seconds system_seconds <time.txt
  curl -s "http://$(get_flag storage --metrics-listen)/metrics" | awk -v step="$1" -v seconds="$seconds" \
    -v user="$user_seconds" -v kernel="$system_seconds" \
    -v compute="$(sum_cpu_seconds compute)" -v storage="$(sum_cpu_seconds storage)" \
    -v drops="$(cat tercet-data/logs/compute-*.log | grep -c 'the replica lags')" '
    { sub(/^tercet_storage_/, "", $1); value[$1] = $2 }
    END {
      gigabytes = value["appended_bytes_total"] / 1e9
      printf "%s: %.1f GB in %.1f s; CPU s/GB: client %.1f, compute %.1f, a replica %.1f; ", step, gigabytes,
        seconds, (user + kernel) / gigabytes, compute / gigabytes, storage / 3 / gigabytes
      printf "written/logged: WAL %.2f, runs %.2f; dropped replicas %d\n",
        value["wal_written_bytes_total"] / 1e9 / gigabytes, value["run_written_bytes_total"] / 1e9 / gigabytes, drops
    }'
}
preload() {
  tercet-bench preload --addresses "127.0.0.1:$port" --threads 4 "$@"
}
restore() {
  if ((part_count == 1)); then
    tercet restore backups
    return
  fi
  for ((index = 0; index < part_count; index++)); do
    echo "$((index * 16384 / part_count))-$(((index + 1) * 16384 / part_count - 1))"
  done | xargs -n 1 -P "$part_count" tercet restore backups --slots
  tercet restore backups --finish
}

start_cluster
measure_step preload "$@"
tercet backup backups &>backup.log
stop_cluster
start_cluster
measure_step restore
stop_cluster
