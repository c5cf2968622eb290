#!/bin/bash
# Usage: run.sh TEST_FILE. Installs Chromium if it is missing, and tests the page with it.
set -euo pipefail
directory=$(dirname "$0")

command -v chromium > /dev/null || "$directory/../../../scripts/install_packages.sh" chromium
exec node "$directory/$1"
