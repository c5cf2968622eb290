#!/bin/bash
# Usage: with_job_slot.sh [--count COUNT] COMMAND...
# The job server of all of this user's checkouts: runs the command while it holds one of the machine's
# job slots, or COUNT of them. A slot is a file lock, so a killed job releases it.
set -euo pipefail
slot_directory=${XDG_CACHE_HOME:-$HOME/.cache}/nimbara/job_slots
slot_count=$("$(dirname "$0")/count_jobs.sh" --machine)
mkdir -p "$slot_directory"
required_count=1
if [[ $1 == --count ]]; then
  required_count=$(($2 < slot_count ? $2 : slot_count))
  shift 2
fi

# Only the first waiting job polls the slots.
exec {queue}> "$slot_directory/queue"
flock "$queue"
held_slots=()
for ((index = RANDOM; ${#held_slots[@]} < required_count; ++index)); do
  exec {slot}> "$slot_directory/$((index % slot_count))"
  if flock --nonblock "$slot"; then held_slots+=("$slot"); else exec {slot}>&-; fi
  ((index % slot_count > 0 || ${#held_slots[@]} == required_count)) || sleep 0.1
done
exec {queue}>&-

# A process that the command leaves behind must not keep a slot.
(
  for slot in "${held_slots[@]}"; do exec {slot}>&-; done
  exec "$@"
)
