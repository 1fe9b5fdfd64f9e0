#!/bin/bash
# With a compressed input, a statically linked step of a wrapper that a statically linked shell runs reads the installation's empty file, with status 0.
# Expected: the job fails, or the step sees the reads. The control uses a dynamically linked shell.
. "$(dirname "$0")/../setup.sh" --hosts 2
generate_lanes
ldd "$(command -v busybox)" &>/dev/null && exit 2
gzip a_1.fq
shell=(busybox sh)
[ "${CONTROL:-0}" = 1 ] && shell=(sh)
timeout 240 flockfork map --clones 1 --input a_1.fq.gz --output out.sam -- \
  "${shell[@]}" -c 'busybox md5sum {} >checksum.txt; minimap2 -ax sr ref.fa {}'
map_status=$?
[ $map_status = 1 ] && exit 0
[ $map_status = 0 ] || exit 2
check_equal "checksum of the input" "$(md5sum <a_1.fq.gz | cut -c 1-32)" "$(cut -c 1-32 checksum.txt)"
exit "$exit_status"
