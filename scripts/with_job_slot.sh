#!/bin/bash
# Usage: with_job_slot.sh [--all] COMMAND...
# The job server of all of this user's checkouts: runs the command while it holds one of the machine's
# job slots, or all of them. A slot is a file lock, so a killed job releases it.
set -euo pipefail
slot_directory=${XDG_CACHE_HOME:-$HOME/.cache}/nimbara/job_slots
slot_count=$("$(dirname "$0")/count_jobs.sh" --machine)
mkdir -p "$slot_directory"

# Only the first waiting job polls the slots.
exec {queue}> "$slot_directory/queue"
flock "$queue"
held_slots=()
if [[ $1 == --all ]]; then
  shift
  for ((index = 0; index < slot_count; ++index)); do
    exec {slot}> "$slot_directory/$index"
    flock "$slot"
    held_slots+=("$slot")
  done
else
  for ((index = RANDOM; ; ++index)); do
    exec {slot}> "$slot_directory/$((index % slot_count))"
    flock --nonblock "$slot" && break
    exec {slot}>&-
    ((index % slot_count > 0)) || sleep 0.1
  done
  held_slots=("$slot")
fi
exec {queue}>&-

# A process that the command leaves behind must not keep a slot.
(
  for slot in "${held_slots[@]}"; do exec {slot}>&-; done
  exec "$@"
)
