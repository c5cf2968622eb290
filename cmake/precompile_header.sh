#!/bin/bash
# Usage: precompile_header.sh COMPILE_COMMAND...
# Removes an outdated precompiled header before the command replaces it. The header's own compilation
# includes it, so ccache would hash it, and miss the result of another checkout.
set -euo pipefail
for argument in "$@"; do
  [[ $argument != *.gch && $argument != *.pch ]] || rm -f "$argument"
done
exec "$@"
