#!/bin/bash
# Usage: compile_in_job_slot.sh COMPILE_COMMAND...
# ccache's prefix command, which it runs after it has hashed the inputs and missed. It fails if an input
# is edited meanwhile, because ccache would give the new object to every checkout with the old source.
set -euo pipefail
start_marker=$(mktemp)
trap 'rm -f "$start_marker"' EXIT

"$(dirname "$0")/with_job_slot.sh" "$@"

while (($# > 1)) && [[ $1 != -o ]]; do shift; done
[[ -e ${2:-}.d ]] || exit 0
for input in $(<"$2.d"); do
  if [[ $input -nt $start_marker ]]; then
    echo "error: $input was edited during its compilation; build again" >&2
    exit 1
  fi
done
