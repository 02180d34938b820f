#!/usr/bin/env bash
# Measures the cost of TLS: operations per second, and server CPU microseconds per operation.
# Needs tercet, valkey-server, valkey-benchmark, openssl and jq on PATH. Data is written to $TMPDIR,
# and ports start at $PORT.
set -euo pipefail
port=${PORT:-7000}
directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -r "$directory"' EXIT
cd "$directory"
tercet create-credentials credentials >/dev/null
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=localhost \
  -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out certificate.pem 2>/dev/null

wait_for_file() {
  until [[ -s $1 ]]; do
    kill -0 $!
    sleep 0.1
  done
}
start_valkey() {
  valkey-server --bind 127.0.0.1 --save '' --pidfile valkey.pid "$@" >valkey.log &
  wait_for_file valkey.pid
  server_pids=$!
}
start_tercet() {
  env "$@" tercet dev --port "$port" --compute-nodes 1 --threads 1 &>tercet.log &
  wait_for_file tercet-data/cluster.json
  server_pids=$(jq '.processes[].pid' tercet-data/cluster.json)
}
read_cpu_ticks() {
  for pid in $server_pids; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'
}

# Runs each case with the client arguments after the configuration's name, and stops the server.
run_cases() {
  while read -r name request_count case_arguments; do
    start_ticks=$(read_cpu_ticks)
    # shellcheck disable=SC2086
    rate=$(valkey-benchmark -p "$port" "${@:2}" -n "$request_count" -r 1000 $case_arguments --csv |
      tail -1 | cut -d'"' -f4)
    cpu_us=$(jq -n "($(read_cpu_ticks) - $start_ticks) * 1e6 / $(getconf CLK_TCK) / $request_count")
    printf '%-20s %-12s %8.0f ops/s %8.2f us\n' "$1" "$name" "$rate" "$cpu_us"
  done <<END
set-depth-16 200000 -t set -d 256 -P 16
get-depth-1 50000 -t get -d 256
get-depth-16 500000 -t get -d 256 -P 16
set-10kb 5000 -t set -d 10000
get-10kb 30000 -t get -d 10000
connect 1000 -t ping_mbulk -k 0
END
  kill $!
  wait $!
  rm -rf tercet-data
}

for _ in $(seq "${REPEAT:-3}"); do
  start_valkey --port "$port"
  run_cases valkey
  start_valkey --port 0 --tls-port "$port" --tls-cert-file certificate.pem --tls-key-file key.pem \
    --tls-auth-clients no
  run_cases valkey-client-tls --tls --cacert certificate.pem
  start_tercet
  run_cases tercet
  start_tercet TERCET_TLS_CERTIFICATE=certificate.pem TERCET_TLS_KEY=key.pem
  run_cases tercet-client-tls --tls --cacert certificate.pem
  start_tercet TERCET_CREDENTIALS=credentials
  run_cases tercet-internal-tls -a "$(cat credentials/password)"
done
