#!/bin/bash
# Usage: check_alerts.sh TOOL_DIRECTORY. Runs alerts_test.yml with promtool.
set -euo pipefail
test_file=$(realpath "$(dirname "$0")/alerts_test.yml")
mkdir -p "$1"
cd "$1"
PATH=$PATH:$PWD/usr/bin

# Installing Debian's package would also start a Prometheus server, so it is only unpacked.
if ! command -v promtool > /dev/null; then
  # Private package lists need no root, and don't wait for another test's installation.
  mkdir -p lists/partial
  apt_get=(apt-get -qq -o Dir::State::Lists="$PWD/lists" -o Dir::Cache="$PWD")
  "${apt_get[@]}" update
  "${apt_get[@]}" download prometheus
  dpkg-deb --extract prometheus_*.deb .
fi
promtool test rules "$test_file"
