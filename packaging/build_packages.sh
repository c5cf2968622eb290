#!/bin/bash
# Usage: build_packages.sh NIMBARA_BINARY OUTPUT_DIRECTORY. Writes a tarball and a .deb.
# nimbara-bench must be beside NIMBARA_BINARY.
set -euo pipefail
umask 022
binary=$(realpath "$1")
bench_binary=$(dirname "$binary")/nimbara-bench
mkdir -p "$2"
output_directory=$(realpath "$2")
cd "$(dirname "$0")/.."
version=$("$binary" --version | cut -d ' ' -f 2)
architecture=$(dpkg --print-architecture)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

# The binary loads libcurl at run time, so ldd omits it.
list_libraries() {
  local curl_library
  curl_library=$(c++ -print-file-name=libcurl.so.4)
  echo "$curl_library"
  ldd "$binary" "$bench_binary" "$curl_library" | awk '$2 == "=>" { print $3 }' | sort -u
}

# The binary's RPATH finds them. glibc belongs to the system's loader, so it stays out.
bundle_libraries() {
  local prefix=$1 library path package
  list_libraries | while read -r library; do
    # A library for another architecture may have the same file name. dpkg may know it without /usr.
    path=$(realpath "$library")
    package=$(dpkg --search "*${path#/usr}" | head -n 1 | cut -d : -f 1)
    [[ $package != libc6 ]] || continue
    install -D -m 644 "$library" -t "$prefix/lib/nimbara"
    install -D -m 644 "/usr/share/doc/$package/copyright" "$prefix/share/doc/nimbara/licenses/$package"
  done
}

# The binary embeds the play page, which bundles these npm packages.
stage_npm_licenses() {
  local license_directory=$1/share/doc/nimbara/licenses/npm package
  for package in preact three three-mesh-bvh; do
    install -D -m 644 "node_modules/$package/LICENSE" "$license_directory/$package"
  done
  # This package has no license file: its two notices are the header comments of its sources.
  mkdir "$license_directory/@bufbuild"
  awk 'FNR == 1 { is_header = 1 } is_header { is_header = sub(/^\/\/ ?/, ""); print is_header ? $0 : "" }' \
    node_modules/@bufbuild/protobuf/dist/esm/{wire/varint,index}.js |
    cat - /usr/share/common-licenses/Apache-2.0 > "$license_directory/@bufbuild/protobuf"
}

stage_files() {
  local prefix=$1
  install -D --strip "$binary" "$prefix/bin/nimbara"
  install --strip "$bench_binary" "$prefix/bin/nimbara-bench"
  install packaging/reclaim_hook.sh "$prefix/bin/nimbara-reclaim-hook"
  bundle_libraries "$prefix"
  stage_npm_licenses "$prefix"
  install -D -m 644 packaging/systemd/* -t "$prefix/lib/systemd/system"
  install -D -m 644 packaging/sysusers.conf "$prefix/lib/sysusers.d/nimbara.conf"
  install -D -m 644 packaging/environment/* -t "$prefix/share/nimbara/environment"
  cp packaging/alerts.yml "$prefix/share/nimbara"
  # An example that was run in place also holds secrets and saved data.
  find scenarios examples \( -name node_modules -o -name credentials \) -prune -o ! -name cluster.toml \
    \( -name '*.toml' -o -name '*.lua' -o -name '*.js' -o -name '*.md' -o -name .luarc.json \
    -o -path 'examples/city/import/*' -o -type f -path 'examples/city/client/*' \) \
    -exec cp --parents -t "$prefix/share/nimbara" {} +
  # Building the binary has built the client.
  flock sdk/typescript npm pack --silent --ignore-scripts --workspaces \
    --pack-destination "$prefix/share/nimbara" > /dev/null
  install -D -m 644 src/protocol/*.proto -t "$prefix/share/nimbara/protocol"
  install -D -m 644 sdk/lua/*.lua -t "$prefix/share/nimbara/sdk/lua"
  cp -R docs/* CHANGELOG.md README.md "$prefix/share/doc/nimbara"
  node packaging/relocate_links.js "$prefix"
}

build_tarball() {
  install packaging/install.sh "$staging_directory/nimbara-$version"
  tar --create --gzip --owner=0 --group=0 --directory "$staging_directory" \
    --file "$output_directory/nimbara-$version-$architecture.tar.gz" "nimbara-$version"
}

build_deb() {
  local root=$staging_directory/deb
  mkdir -p "$root/usr"
  cp -R "$staging_directory/nimbara-$version"/{bin,lib,share} "$root/usr"
  install -D -m 600 packaging/environment/* -t "$root/etc/nimbara"
  install -D packaging/postinst.sh "$root/DEBIAN/postinst"
  find "$root/etc" -type f -printf '/etc/%P\n' | sort > "$root/DEBIAN/conffiles"
  cat > "$root/DEBIAN/control" << END
Package: nimbara
Version: $version
Architecture: $architecture
Maintainer: Nimbara maintainers
Section: games
Priority: optional
Depends: libc6 (>= $(getconf GNU_LIBC_VERSION | cut -d ' ' -f 2)), ca-certificates, procps, systemd | systemd-sysusers
Recommends: curl, jq
Description: crash-safe backbone of a roleplay city
 Log replicas, simulation nodes, gateways, voice servers and the operator's console in one binary.
END
  dpkg-deb --build --root-owner-group -Zgzip "$root" \
    "$output_directory/nimbara_${version}_$architecture.deb" > /dev/null
}

stage_files "$staging_directory/nimbara-$version"
build_tarball
build_deb
ls "$output_directory"/nimbara[-_]"$version"*
