#!/usr/bin/env bash
# Runs a range of simulator seeds on several cores, 300 per process, and prints the failures.
set -euo pipefail
if (($# < 3)); then
  echo "usage: $0 SIMULATOR_TESTS FIRST_SEED SEED_COUNT [PROCESS_COUNT]" >&2
  exit 2
fi
# Each process requires that its seeds exercise every kind of event.
export NIMBARA_SEED_COUNT=${NIMBARA_SEED_COUNT:-300}
seq "$2" "$NIMBARA_SEED_COUNT" $(($2 + $3 - 1)) |
  xargs -P "${4:-$(nproc)}" -I @ sh -c '
    output=$(NIMBARA_FIRST_SEED=@ "$0" --gtest_brief=1 --gtest_filter="*RandomFaults*" 2>&1) &&
      echo "$NIMBARA_SEED_COUNT seeds from @ passed" || { echo "$output"; echo "$NIMBARA_SEED_COUNT seeds from @ failed"; exit 1; }
  ' "$1"
