#!/bin/bash
# Usage: record_fixture.sh NIMBARA_BINARY SHARD_COUNT OUTPUT.tar.gz
# Runs a small city with that release, kills it under load, and packs its files together with what
# the same release reads from them. See ../README.md. Listens on 127.0.0.1:27100 to 27110.
set -euo pipefail
nimbara=$(realpath "$1")
shard_count=$2
output_file=$(realpath "$3")
source_directory=$(realpath "$(dirname "$0")")
last_shard=$((shard_count - 1))
replica_addresses=$(seq --separator , --format 127.0.0.1:2710%g 0 "$last_shard")
cd "$(mktemp -d)"

kill_processes() {
  jobs -p | xargs --no-run-if-empty kill -KILL || true
  wait 2> /dev/null
}
trap 'kill_processes; rm -rf "$PWD"' EXIT

# Usage: start_replica SHARD DATA_DIRECTORY CHECKPOINT_INTERVAL
start_replica() {
  "$nimbara" log --address "127.0.0.1:2710$1" --data-directory "$2" --checkpoint-interval "$3" \
    --segment-size 32KiB --retained-log-size 32KiB --credentials city/credentials/replica &
}

write_scenario() {
  if ((shard_count > 1)); then
    echo "world_directory = \"$source_directory/world\""
    echo "offline = { character_count = 10, items_per_character = 3 }"
    sed -e "s/^deployment = {/& shard_count = $shard_count,/" \
      -e "s/^city = {/& level_triangle_count = 1000,/" "$source_directory/scenario.toml"
  else
    cat "$source_directory/scenario.toml"
  fi > scenario.toml
}

record_operations() {
  local console_pid
  printf '[history]\ncheckpoint_interval = "64KiB"\n' >> city/cluster.toml
  "$nimbara" console city &
  console_pid=$!
  "$nimbara" join-token lost-machine city > /dev/null
  "$nimbara" revoke lost-machine city
  "$nimbara" import city "$source_directory/characters.csv"
  sleep 3
  "$nimbara" staff erase erased city
  sleep 3
  "$nimbara" backup city -o fixture/city.backup
  kill -TERM "$console_pid"
}

# The last pause leaves messages undelivered: in an outbox, or for a node that doesn't answer.
run_city() {
  local shard paused_pid
  "$nimbara" rehearse prepare scenario.toml city --replicas "$replica_addresses" \
    --gateways ws://127.0.0.1:27110
  for shard in 0 1; do
    "$nimbara" simulate --replicas 127.0.0.1:27100 --credentials city/credentials/simulation &
    paused_pid=$!
  done
  for shard in $(seq 0 "$last_shard"); do
    start_replica "$shard" "city/data/replica-$shard" 96KiB
    ((shard == 0)) || paused_pid=$!
  done
  "$nimbara" gateway --listen ws://127.0.0.1:27110 --replicas 127.0.0.1:27100 \
    --credentials city/credentials/gateway &
  "$nimbara" rehearse bots scenario.toml city --history history.bin &
  if ((shard_count > 1)); then record_operations; fi
  sleep 5
  kill -STOP "$paused_pid"
  if ((shard_count > 1)); then sleep 10; else sleep 0.2; fi
  kill_processes
}

# Usage: record_shard SHARD
record_shard() {
  cp -R "city/data/replica-$1" "fixture/replica-$1"
  "$nimbara" dump "fixture/replica-$1" --format binary > "fixture/replica-$1.dump"
  start_replica "$1" "city/data/replica-$1" 1
  sleep 3
  kill_processes
  "$nimbara" dump "city/data/replica-$1" --format binary > "fixture/replica-$1.recovered.dump"
}

record_history_and_backup() {
  cp -R city/history fixture/history
  "$nimbara" history id:1 city --json > fixture/history.json
  "$nimbara" restore fixture/city.backup restored --replica-count 1
  "$nimbara" history id:1 restored --json > fixture/restored-history.json
  for shard in $(seq 0 "$last_shard"); do
    "$nimbara" dump "restored/data/replica-$shard" --format binary > "fixture/restored-$shard.dump"
  done
}

mkdir fixture
write_scenario
run_city
for shard in $(seq 0 "$last_shard"); do record_shard "$shard"; done
if ((shard_count > 1)); then record_history_and_backup; fi
tar --create --gzip --owner=0 --group=0 --directory fixture --file "$output_file" .
