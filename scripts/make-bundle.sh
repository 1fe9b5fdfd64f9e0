#!/usr/bin/env bash
# Makes a directory that runs Flockfork on any Debian 12 machine without installing packages. It
# holds the build's programs, etcd, minimap2, their libraries, start-host.sh and a certificate
# authority. Every host gets the authority's key, so use a bundle only for test pools.
#
# Usage: scripts/make-bundle.sh OUTPUT_DIRECTORY [PROGRAM...]
#
# Each PROGRAM is a further name or path to include. The build is FLOCKFORK_BUILD_DIRECTORY
# (default: build). A second run updates the programs and keeps the authority.
set -euo pipefail

bundle=${1:?usage: $0 OUTPUT_DIRECTORY [PROGRAM...]}
shift
repository=$(realpath "$(dirname "$0")/..")
build_directory=${FLOCKFORK_BUILD_DIRECTORY:-$repository/build}

# Prints the libraries that the given files load, except those of glibc and of the build.
list_libraries() {
  { ldd "$@" 2>/dev/null || true; } | awk '$2 == "=>" && $3 ~ /^\/(usr\/)?lib/ { print $3 }' |
    sort --unique | grep -Ev '/lib(c|dl|m|mvec|pthread|resolv|rt)\.so'
}

programs=("$build_directory"/bin/*)
for name in etcd etcdctl minimap2 "$@"; do
  path=$(command -v "$name") || { echo "$0: program \"$name\" not found" >&2 && exit 1; }
  programs+=("$path")
done
curl_path=/usr/lib/x86_64-linux-gnu/libcurl.so.4 # It is loaded with dlopen.
mapfile -t libraries < <(list_libraries "${programs[@]}" "$curl_path")

rm -rf "${bundle:?}/bin" "${bundle:?}/lib"
mkdir -p "$bundle/bin" "$bundle/lib"
cp "${programs[@]}" "$repository/scripts/start-host.sh" "$bundle/bin"
cp "${libraries[@]}" "$bundle/lib"
cp "$curl_path" "$bundle/lib"
patchelf --force-rpath --set-rpath "\$ORIGIN" "$bundle/lib/${curl_path##*/}"
cp --archive "$build_directory"/lib/* "$bundle/lib"

# Unlike DT_RUNPATH, DT_RPATH also applies to the libraries' own dependencies. Go programs need
# only glibc, and do not survive patchelf.
for program in "$bundle"/bin/*; do
  if list_libraries "$program" >/dev/null; then
    patchelf --force-rpath --set-rpath "\$ORIGIN/../lib" "$program"
  fi
done

"$bundle/bin/flockfork" certificates --output-directory "$bundle/authority"
du --summarize --human-readable "$bundle"
