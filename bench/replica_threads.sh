#!/bin/bash
# Usage: bench/replica_threads.sh [SCENARIO]
# Prints the CPU time per slot of the apply threads of a one-shard scenario, in ms. It shrinks the
# views and omits the players' TLS and the check, so that 10,000 players fit on 32 cores.
set -eu
directory=$(mktemp -d)
sed 's/^deployment = { /&player_tls = false, /
  s/^city = /view = { near_radius_m = 10, near_object_count = 4, mid_radius_m = 11, far_radius_m = 12 }\n&/' \
  "${1:-scenarios/one_shard_10x.toml}" >"$directory/scenario.toml"
build/release/nimbara-bench --executable build/release/nimbara bench "$directory/scenario.toml" \
  --output-directory "$directory/run" >"$directory/output" 2>&1 &
bench=$!
trap 'pgrep -P $bench | xargs kill -9 $bench; wait; rm -rf "$directory"' EXIT
until grep -qs 's\] load' "$directory/output"; do
  kill -0 $bench || { cat "$directory/output"; exit 1; }
  sleep 0.5
done
read_times() {
  for id in $(pgrep -P $bench -f 'nimbara log '); do cut -d ' ' -f 1 "/proc/$id/task/$id/schedstat"; done
}
sleep 5
start_times=$(read_times)
sleep 25 # 500 slots, with two checkpoints at 10,000 players.
paste <(echo "$start_times") <(read_times) | awk '{ print ($2 - $1) / 500e6 }' | sort -n |
  awk '{ t[NR] = $1 } END { printf "follower %.2f ms, leader %.2f ms\n", t[1], t[NR] }'
echo "leadership transfers: $(cat "$directory"/run/cluster/logs/replica-*.log | grep -c 'is slow.*transfer to')"
