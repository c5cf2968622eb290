#!/bin/bash
# Usage: lint.sh format|includes|shell|typescript, or lint.sh tidy JOB_COUNT all|FILE...
# Runs one linter, and fails if it has a finding. `make lint` installs and runs all of them.
set -euo pipefail
cd "$(dirname "$0")/.."

# Prints the project's files whose names match the pattern in the argument, separated by NUL.
list_files() {
  find . \( -path ./build -o -path ./run -o -name .git -o -name node_modules \) -prune -o \
    -type f -name "$1" -print0
}

case $1 in
  format)
    { list_files '*.cpp' && list_files '*.h'; } | xargs -0 clang-format --dry-run --Werror
    ;;
  includes)
    node scripts/check_includes.js src sdk tools bench
    ;;
  shell)
    list_files '*.sh' | xargs -0 shellcheck --severity=warning .ci/run
    ;;
  typescript) # tsc on the sources of the client and the play page, and ESLint on all scripts.
    flock sdk/typescript npm run --silent lint
    ;;
  tidy)
    files=("${@:3}")
    [[ ${3:-} != all ]] || mapfile -d '' files < <(list_files '*.cpp')
    node scripts/run_clang_tidy.js build/lint "$2" "${files[@]}"
    ;;
  *)
    echo "lint.sh: unknown linter '$1'" >&2
    exit 2
    ;;
esac
