#!/bin/bash
# Defect: under rootless `apptainer exec --compat`, the root directory is a FUSE mount that the daemon cannot search, and the fork is refused.
# Expected: the records of a plain run. The control omits --compat.
. "$(dirname "$0")/../setup.sh" --hosts 2
PATH=$PATH:/usr/local/lib/flockfork-apptainer/bin
generate_lanes
mkdir -p image/{usr/bin,usr/lib,dev,etc,proc,sys,tmp,var/tmp}
ln -s usr/bin image/bin && ln -s usr/lib image/lib && ln -s usr/lib image/lib64
ln -s lib image/usr/lib64
for program_path in /bin/sh "$(command -v minimap2)"; do
  cp "$program_path" image/usr/bin || exit 2
  ldd "$program_path" | grep -o '/[^ ]*' | xargs cp -t image/usr/lib || exit 2
done
cp "$PREFIX/lib/flockfork/libgcc_s.so.1" image/usr/lib || exit 2  # pthread_exit loads it.
apptainer --silent build image.sif image || exit 2
aligner_command=(apptainer --silent exec --userns --bind "$PWD")
[ "${CONTROL:-0}" = 1 ] || aligner_command+=(--compat)
aligner_command+=(image.sif minimap2 -ax sr "$PWD/ref.fa")
"${aligner_command[@]}" "$PWD/b_1.fq" >expected.sam || exit 2
timeout 240 flockfork map --clones 1 --input "$PWD/b_1.fq" --output out.sam -- "${aligner_command[@]}" '{}'
check_equal "status of map" 0 $?
check_equal "checksum of the records" "$(grep -v '^@' expected.sam | cksum)" "$(grep -sv '^@' out.sam | cksum)"
exit "$exit_status"
