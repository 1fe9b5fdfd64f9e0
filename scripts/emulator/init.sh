#!/bin/busybox sh
# shellcheck shell=dash
# The init process of the emulated machine; see run.sh. If it exits, the kernel panics.
set -eu
/bin/busybox --install -s /bin
for module_path in /modules/*; do insmod "$module_path"; done

mkdir -p /machine /root
mount -t 9p -o ro,trans=virtio,version=9p2000.L,cache=loose,msize=512000 machine /machine
mount --bind /machine /root
cd /root
mount -t proc proc proc
mount -t sysfs sysfs sys
mount -t cgroup2 cgroup2 sys/fs/cgroup
mount -t tmpfs -o mode=755 tmpfs run
mount -t devtmpfs devtmpfs dev
mkdir dev/pts dev/shm
mount -t devpts devpts dev/pts
mount -t tmpfs tmpfs dev/shm
ln -s /proc/self/fd dev/fd
ln -s fd/0 dev/stdin
ln -s fd/1 dev/stdout
ln -s fd/2 dev/stderr

mount -t ext4 -o noinit_itable dev/vda tmp
chmod 1777 tmp
mkswap dev/vdb >dev/null
swapon dev/vdb

# The mounts above hide a directory that is under /tmp, for example.
while read -r directory; do
  [ ! -d ".$directory" ] || continue
  mkdir -p ".$directory"
  mount --bind "/machine$directory" ".$directory"
done </visible-directories

cp /command /modprobe run
echo /run/modprobe >proc/sys/kernel/modprobe
hostname localhost
ip link set lo up
ulimit -H -n 524288 # As under systemd.

# Under chroot the kernel would refuse to create user namespaces.
export PATH=/usr/local/bin:/usr/sbin:/usr/bin HOME=/tmp LANG=C.UTF-8 FLOCKFORK_EMULATED=1
# shellcheck disable=SC2016  # bash expands the variables.
exec /bin/switch_root . /bin/bash -c '
  /run/modprobe fuse
  : >/run/output
  setsid env --default-signal bash /run/command </dev/null &>>/run/output &
  tail --follow --bytes=+1 --sleep-interval=0.2 --pid=$! /run/output >/dev/vport*p1
  wait $!
  printf %d $? >/dev/ttyS1
  echo b >/proc/sysrq-trigger'
