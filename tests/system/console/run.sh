#!/bin/bash
# Runs one test file. Installs Chromium first if the file needs it and it is missing.
set -euo pipefail

if [[ $1 == *browser_test.js ]] && ! command -v chromium > /dev/null; then
  "$(dirname "$0")/../../../scripts/install_packages.sh" chromium
fi
exec node "$1"
