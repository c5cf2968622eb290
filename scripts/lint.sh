#!/bin/bash
# Usage: lint.sh BUILD_DIRECTORY JOB_COUNT. Runs every linter, and fails if any has a finding.
set -euo pipefail
cd "$(dirname "$0")/.."
build_directory=$1
job_count=$2

# Prints the project's files whose names match the pattern in the argument, separated by NUL.
list_files() {
  find . \( -path ./build -o -path ./run -o -name .git -o -name node_modules \) -prune -o \
    -type f -name "$1" -print0
}

scripts/install_packages.sh clang-format clang-tidy-22 shellcheck
scripts/install_node_modules.sh .
exit_code=0

echo "clang-format"
{ list_files '*.cpp' && list_files '*.h'; } | xargs -0 clang-format --dry-run --Werror || exit_code=1

echo "TypeScript and ESLint"
npm run --silent lint || exit_code=1

echo "Include cycles"
node scripts/check_includes.js src sdk tools bench || exit_code=1

echo "ShellCheck"
list_files '*.sh' | xargs -0 shellcheck --severity=warning .ci/run || exit_code=1

echo "clang-tidy"
# Clang can't read GCC's precompiled headers. Without them it also finds missing includes.
mkdir -p "$build_directory/lint"
sed -E 's/ -include [^ ]+cmake_pch\.hxx//; s/ -fpch-preprocess//' "$build_directory/compile_commands.json" \
  > "$build_directory/lint/compile_commands.json"
list_files '*.cpp' | xargs -0 -n 1 -P "$job_count" clang-tidy-22 --quiet -p "$build_directory/lint" 2>&1 |
  sed --unbuffered -E '/^[0-9]+ warnings? generated\.$/d' || exit_code=1

exit $exit_code
