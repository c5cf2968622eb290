#!/bin/bash
# Usage: run_ctest.sh BUILD_DIRECTORY [CTEST_OPTION...]. Also fails if any process of the tests has
# reported a data race, since a test may expect the end of a server, or may not notice it.
set -euo pipefail
report_directory=$(realpath "$1")/race_reports
suppressions=$(realpath "$(dirname "$0")/../tests/support/tsan_suppressions.txt")
rm -rf "$report_directory"
mkdir "$report_directory"
export TSAN_OPTIONS="halt_on_error=1:log_path='$report_directory/process':suppressions='$suppressions'"

exit_code=0
ctest --output-on-failure --test-dir "$@" || exit_code=$?
if [[ -n $(ls "$report_directory") ]]; then
  tail --verbose --lines=+1 "$report_directory"/*
  exit 1
fi
exit $exit_code
