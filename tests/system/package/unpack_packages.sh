#!/bin/bash
# Usage: unpack_packages.sh NIMBARA_BINARY DIRECTORY. Builds both packages, unpacks them to
# DIRECTORY/tarball and DIRECTORY/deb, and checks their libraries, licenses and systemd units.
set -euo pipefail
directory=$2
repository_root=$(realpath "$(dirname "$0")/../../..")
"$repository_root/packaging/build_packages.sh" "$1" "$directory"
cd "$directory"
mkdir tarball
tar --extract --strip-components=1 --directory tarball --file nimbara-*.tar.gz
dpkg-deb --extract nimbara_*.deb deb

fail() {
  echo "$1" >&2
  exit 1
}

check_libraries() {
  local libraries
  local bundle=$1/bin/../lib/nimbara
  libraries=$({ ldd "$1"/bin/nimbara{,-bench} && LD_LIBRARY_PATH=$bundle ldd "$bundle/libcurl.so.4"; } |
    awk '$2 == "=>"' | grep -vF "$bundle/")
  if grep -vE '^\s*lib(c|m|resolv|dl|pthread|rt)\.so' <<< "$libraries"; then
    fail "$1 depends on the libraries above, which are neither bundled nor glibc's"
  fi
}

# Prints the name of each npm package from which esbuild reads a source of the play page.
list_bundled_packages() (
  cd "$repository_root"
  flock sdk/typescript node_modules/.bin/esbuild web/play/main.ts --bundle --format=esm \
    --log-level=warning --outfile="$directory/play.js" --metafile="$directory/play.json"
  grep -oP 'node_modules/\K(@[^/]+/)?[^/]+' "$directory/play.json" | sort -u
)

check_npm_licenses() {
  local package
  for package in $bundled_packages; do
    grep -qE '^Copyright .*[0-9]{4}' "$1/share/doc/nimbara/licenses/npm/$package" ||
      fail "$1 lacks the license of the npm package $package, which the play page bundles"
  done
}

# With --help the subcommand and its options are parsed, and nothing runs.
check_units() {
  local command
  sed -n 's/^ExecStart=nimbara \([^$]*\).*/\1/p' "$1"/lib/systemd/system/*.service | while read -r command; do
    "$1/bin/nimbara" "${command%% *}" --help > help.txt
    grep -q "^Usage: .*nimbara ${command%% *} " help.txt || fail "no such subcommand: $command"
    for option in $command; do
      [[ $option != --* ]] || grep -q -- "$option " help.txt || fail "no such option: $option"
    done
  done
}

check_restart_policy() {
  local unit setting
  for unit in "$1"/lib/systemd/system/*.service; do
    for setting in StartLimitIntervalSec=0 RestartForceExitStatus=SIGHUP; do
      grep -q "^$setting" "$unit" || fail "$unit lacks $setting, so systemd may leave it stopped"
    done
  done
  grep -qx OOMPolicy=continue "$1/lib/systemd/system/nimbara.service" ||
    fail "nimbara.service lacks OOMPolicy=continue, so one OOM kill stops every process"
}

check_reload_commands() {
  local unit
  for unit in "$1"/lib/systemd/system/nimbara{,-gateway,-console,-login}.service; do
    grep -q '^ExecReload=kill -HUP' "$unit" || fail "$unit lacks ExecReload for its certificate"
  done
}

check_manual() {
  local page link
  while read -r page; do
    for link in $(grep -oP '\]\((?!\w+:|#)\K[^)#\s]+' "$page"); do
      [[ -e $(dirname "$page")/$link ]] || fail "$page links to $link, which the package lacks"
    done
  done < <(find "$1/share" -name '*.md')
  while read -r page; do
    [[ -e $1/$page ]] || fail "a unit's Documentation is $page, which $1 lacks"
  done < <(sed -n 's|^Documentation=file:///usr/||p' "$1"/lib/systemd/system/*.service)
  diff -r "$repository_root/examples/city/import" "$1/share/nimbara/examples/city/import" ||
    fail "$1 lacks the files that the example's README imports"
  diff -r "$repository_root/examples/city/client" "$1/share/nimbara/examples/city/client" ||
    fail "$1 lacks the example's client files"
  protoc --proto_path="$1/share/nimbara" --descriptor_set_out=/dev/null protocol/game.proto
}

bundled_packages=$(list_bundled_packages)
for prefix in "$directory/tarball" "$directory/deb/usr"; do
  check_libraries "$prefix"
  check_npm_licenses "$prefix"
  check_manual "$prefix"
  check_units "$prefix"
  check_restart_policy "$prefix"
  check_reload_commands "$prefix"
done
