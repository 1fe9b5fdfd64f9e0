#!/bin/bash
# Defect: the first host of a detached parent returns with an old copy of a local disk. A task reads a version of a
#   file from before the capture, which lies below neither an argument nor the working directory, and the job succeeds.
# Expected: the task reads the file of the capture, or the job fails and names the path.
# Symptom: expected GRCh38, actual GRCh37
[ -n "$IS_IN_MOUNT_NAMESPACE" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
mount --make-rshared / || exit 2
. "$(dirname "$0")/../setup.sh" --hosts 4 --host-directory local
disk_path=$FLOCKFORK_POOL/host0/directory0
trap 'flockfork local fault host0 kill; umount --lazy "$disk_path"; flockfork local down >/dev/null; rm -rf "$work_directory"' EXIT

boot_with_disk() {  # Argument: the image of host0's local disk.
  flockfork local fault host0 kill || exit 2
  umount --lazy "$disk_path" 2>/dev/null
  mount -o loop "$1" "$disk_path" && flockfork local fault host0 reboot || exit 2
}

write_and_copy() {  # Arguments: the file's contents, the path of the disk's copy.
  echo "$1" >"$disk_path/tables/build" && fsfreeze -f "$disk_path" && cp disk.img "$2" && fsfreeze -u "$disk_path" || exit 2
}

truncate -s 16M disk.img && mkfs.ext4 -q disk.img || exit 2
boot_with_disk disk.img
mkdir "$disk_path/tables" || exit 2
write_and_copy GRCh37 old.img
write_and_copy GRCh38 current.img
sleep 2  # This disk's timestamps can have whole seconds.
program="import sys; open(sys.argv[1]).read(); print(open('$PWD' + '/local/tables/build').read(), end='')"
mkdir job && echo "$program" >job/program.py || exit 2
timeout 240 flockfork local exec host0 -- env --chdir=job flockfork serve files --detach -- /usr/bin/python3 program.py {} >/dev/null || exit 2
boot_with_disk "$([ "${CONTROL:-0}" = 1 ] && echo current || echo old).img"

printf '>read\nA\n' >reads.fa
if ! actual=$(timeout 240 flockfork map --host host2 --parent files --clones 1 --clone-hosts host3 --fork-timeout-ms 120000 \
  --input reads.fa --output - 2>errors); then
  grep tables errors && exit 0
  exit 2
fi
check_equal "output" GRCh38 "$actual"
exit "$exit_status"
