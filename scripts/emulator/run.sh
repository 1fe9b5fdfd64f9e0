#!/usr/bin/env bash
# Runs a command as root on Debian's own kernel, under QEMU's emulator, and exits with its status.
# Needs neither root nor a hypervisor.
#
# Usage: scripts/emulator/run.sh [OPTION VALUE]... COMMAND [ARGUMENT...]
#
#   --cores COUNT            Default: 1. With one core, each instruction takes 1 ns of the emulated
#                            clock, so timeouts hold however slow the emulator is. More cores run
#                            in parallel, and their clock at about an eighth of the real one
#   --kernel VERSION         6.1 (the default) or 6.12
#   --memory-mib SIZE        Default: 3072. The swap space has the same size
#   --huge-pages MODE        always (the default, as in Debian), madvise or never
#   --service-manager NAME   none (the default), or systemd, which has only the units in
#                            /run/systemd/system
#   --timeout-seconds COUNT  Default: 3000
#
# The command starts in the current directory and sees the machine's files read-only. /tmp is an
# empty ext4 file system, and /run and /dev/shm are empty too. There is no network device and no
# standard input, standard error goes to standard output, and only the FLOCKFORK_* variables are
# inherited. Status 125 means that the command did not finish; the kernel's log is then printed.
set -euo pipefail

script_directory=$(realpath "$(dirname "$0")")
checkout_directory=$(realpath "$script_directory/../..")
kernel_directory=$checkout_directory/.cache/debian-kernel
kernel_package=linux-image-amd64

core_count=1
memory_mib=3072
huge_page_mode=always
service_manager=none
timeout_seconds=3000

fail_usage() {
  echo "$0: $1; the usage is at the top of this script" >&2
  exit 2
}

while [[ ${1-} == --* ]]; do
  case $1=${2-} in
    --cores=[1-9]*) core_count=$2 ;;
    --kernel=6.1) ;;
    --kernel=6.12) kernel_directory+=-$2 kernel_package=linux-image-$2-amd64 ;;
    --memory-mib=[1-9]*) memory_mib=$2 ;;
    --huge-pages=always | --huge-pages=madvise | --huge-pages=never) huge_page_mode=$2 ;;
    --service-manager=none | --service-manager=systemd) service_manager=$2 ;;
    --timeout-seconds=[1-9]*) timeout_seconds=$2 ;;
    *) fail_usage "invalid option \"$1 ${2-}\"" ;;
  esac
  shift 2
done
(($# > 0)) || fail_usage "COMMAND is missing"

# Writes to standard output the initramfs that runs the command in the arguments.
create_initramfs() (
  mkdir -p "$work_directory"/initramfs/{bin,modules}
  {
    for name in "${!FLOCKFORK_@}"; do declare -p "$name"; done
    echo "cd ${PWD@Q} && exec ${*@Q}"
  } >"$work_directory/initramfs/command"
  printf '%s\n' "$checkout_directory" "$PWD" >"$work_directory/initramfs/visible-directories"
  cd "$work_directory/initramfs"
  cp "$script_directory/init.sh" init
  cp "$script_directory/run-command.sh" .
  cp "$kernel_directory/bin/busybox" bin
  printf '#!/bin/bash\nexec /sbin/modprobe --dirname %q "$@"\n' "$kernel_directory" >modprobe
  chmod +x modprobe
  /sbin/modprobe --config /dev/null --dirname "$kernel_directory" --set-version "$kernel_release" \
    --show-depends --all virtio_pci virtio_blk virtio_console 9pnet_virtio 9p crc32c_generic ext4 |
    awk '$1 == "insmod" && !seen[$0]++ { print 100 + NR, $0 }' |
    while read -r index _ module_path; do
      cp "$module_path" "modules/$index.ko${module_path##*.ko}"
      [[ $module_path != *.xz ]] || bin/busybox unxz "modules/$index.ko.xz"
    done
  find . | bin/busybox cpio -o -H newc 2>/dev/null
)

"$script_directory/fetch-kernel.sh" "$kernel_directory" "$kernel_package"
kernel_release=$(basename "$kernel_directory"/lib/modules/*)

work_directory=$(mktemp --directory --tmpdir flockfork-emulator-XXXXXX)
trap 'jobs -pr | xargs --no-run-if-empty kill; rm -rf "$work_directory"' EXIT
create_initramfs "$@" >"$work_directory/initramfs.cpio"
cd "$work_directory"

accelerator_options=(-accel tcg -icount shift=0)
clock_parameters=tsc=reliable
if ((core_count > 1)); then
  accelerator_options=(-accel "tcg,thread=multi")
  # An overstated TSC frequency slows the clock by about as much as emulation slows the cores.
  clock_parameters+=" tsc_early_khz=20000000"
fi

# QEMU opens its output by name, which would truncate a file and fails for a socket.
exec {output_fd}> >(cat)
output_pid=$!
start_emulator() {
  # Five-level page tables and byte-wise string instructions are slow to emulate. With SMAP, QEMU 7.2
  # raises a kernel fault for iretq in user mode. Its cmpxchg16b can corrupt the flags register.
  timeout --foreground --verbose "$timeout_seconds" qemu-system-x86_64 \
    -nodefaults -nic none -display none -no-reboot \
    "${accelerator_options[@]}" -cpu max,la57=off,erms=off,smap=off,cx16=off \
    -smp "$core_count" -m "$memory_mib" \
    -kernel "$kernel_directory/boot/vmlinuz-$kernel_release" -initrd initramfs.cpio \
    -append "console=ttyS0 loglevel=5 oops=panic panic=-1 mitigations=off no_timer_check \
      $clock_parameters cryptomgr.notests transparent_hugepage=$huge_page_mode \
      service_manager=$service_manager" \
    -virtfs local,path=/,mount_tag=machine,security_model=none,readonly=on,multidevs=remap \
    -drive file=tmp.img,format=raw,if=virtio,cache=unsafe \
    -drive file=swap.img,format=raw,if=virtio,cache=unsafe \
    -serial file:kernel.log -serial file:exit-status -device virtio-serial \
    -chardev "file,id=output,path=/dev/fd/$output_fd" -device virtserialport,chardev=output &
}

# On a busy host QEMU can enter a loop of timer expirations, in which the machine's clock all but
# stops. Such a machine is started again. One whose command fails or hangs keeps its heartbeat.
for boot_number in 1 2 3; do
  : >kernel.log
  rm -f tmp.img
  (umask 077 && truncate --size "${memory_mib}M" swap.img && truncate --size 64G tmp.img)
  /sbin/mkfs.ext4 -q -O sparse_super2 -E lazy_itable_init,lazy_journal_init,num_backup_sb=0 tmp.img
  start_emulator
  emulator_pid=$!
  while ((boot_number < 3)) && [[ -d /proc/$emulator_pid ]]; do
    if ((EPOCHSECONDS - $(stat --format=%Y kernel.log) > 180)); then
      echo "$0: the clock of boot $boot_number has not advanced by 0.5 s in 180 s" >&2
      kill "$emulator_pid"
      wait "$emulator_pid" || true
      continue 2
    fi
    sleep 1
  done
  break
done
wait "$emulator_pid" || true
exec {output_fd}>&-
wait "$output_pid"

if [[ ! -s exit-status ]]; then
  cat kernel.log >&2 || true
  echo "$0: the emulator ended before the command finished: $*" >&2
  exit 125
fi
exit "$(<exit-status)"
