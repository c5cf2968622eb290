#!/bin/bash
# Runs a command with Garage and MinIO on PATH, which it first installs from conda-forge.
# Without micromamba it exits with 77, so that ctest reports the test as skipped.
set -euo pipefail
prefix=${XDG_CACHE_HOME:-$HOME/.cache}/nimbara/s3-servers
mkdir -p "$(dirname "$prefix")"

{
  flock 9 # Tests may start at once.
  if [[ ! -e $prefix/installed ]]; then
    if ! command -v micromamba > /dev/null; then
      echo "micromamba is not on PATH; it is needed to install Garage and MinIO from conda-forge" >&2
      exit 77
    fi
    rm -rf "$prefix"
    micromamba create --quiet --yes --prefix "$prefix" --override-channels -c conda-forge garage=2 minio-server
    touch "$prefix/installed"
  fi
} 9> "$prefix.lock"
PATH=$PATH:$prefix/bin exec "$@"
