#!/usr/bin/env bash
# Captures tests/kernels/vdso_guest.cc on Debian's Linux 6.1, and runs its image on Debian's 6.12.
# Needs a finished build.
set -euo pipefail
cd "$(dirname "$0")/../.."

readonly TOOL_PATH=$PWD/build/tests/kernels/image_tool
# The emulated machine sees the checkout, and can write only to its standard output.
image_path=$(mktemp "$PWD/build/kernel-upgrade-XXXXXX")
trap 'rm -f "$image_path"' EXIT
scripts/emulator/run.sh --memory-mib 512 "$TOOL_PATH" capture "${TOOL_PATH%/*}/vdso_guest" \
  >"$image_path" || { tail --bytes=4000 "$image_path" >&2 && exit 1; }
scripts/emulator/run.sh --memory-mib 512 --kernel 6.12 "$TOOL_PATH" run "$image_path" |
  awk '{ print } /^ran from 6\.1\..* on 6\.12\./ { has_run = 1 } END { exit !has_run }'
