#!/bin/bash
# Usage: count_jobs.sh [--machine]
# Prints how many compilers fit: one per core and per 1.5 GiB of memory. It counts the cores of this
# process and the available memory, or with --machine all of both.
set -euo pipefail

core_count=$(nproc)
memory_field=MemAvailable:
if [[ ${1:-} == --machine ]]; then
  core_count=$(nproc --all)
  memory_field=MemTotal:
fi

memory_mib=$(awk -v field=$memory_field '$1 == field { print int($2 / 1024) }' /proc/meminfo)
for limit_file in /sys/fs/cgroup/memory.max /sys/fs/cgroup/memory/memory.limit_in_bytes; do
  if [[ -r $limit_file && $(<"$limit_file") =~ ^[0-9]+$ ]]; then
    limit_mib=$(($(<"$limit_file") >> 20))
    memory_mib=$((limit_mib < memory_mib ? limit_mib : memory_mib))
  fi
done

job_count=$((memory_mib / 1536 < core_count ? memory_mib / 1536 : core_count))
echo $((job_count > 1 ? job_count : 1))
