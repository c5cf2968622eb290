#!/bin/bash
# Usage: run_stage.sh DIRECTORY NAME COMMAND...
# Runs one stage of stages.mk, and prefixes its output with NAME. It writes that output to
# DIRECTORY/NAME.log, and "START_TIME END_TIME EXIT_CODE" to NAME.status. It succeeds even if the
# command fails, so that the later stages run; summarize_stages.js reports the failure.
set -euo pipefail
prefix=$1/$2
name=$2
shift 2

start_time=$EPOCHSECONDS
echo "$start_time" > "$prefix.status"
exit_code=0
"$@" < /dev/null 2>&1 | tee "$prefix.log" | sed --unbuffered "s/^/[$name] /" || exit_code=$?
echo "$start_time $EPOCHSECONDS $exit_code" > "$prefix.status"
((exit_code != 0)) || touch "$prefix.passed"
echo "[$name] exit code $exit_code after $((EPOCHSECONDS - start_time)) s"
