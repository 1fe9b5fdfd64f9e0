#!/bin/busybox sh
# shellcheck shell=dash
# The init process of the emulated machine; see run.sh. If it exits, the kernel panics.
set -eu
echo "init has started"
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

cp /command /modprobe /run-command.sh run
echo /run/modprobe >proc/sys/kernel/modprobe
hostname localhost
ip link set lo up
ulimit -H -n 524288 # As under systemd.

# Under chroot the kernel would refuse to create user namespaces. The variable comes from the
# kernel's command line.
[ "${service_manager-}" = systemd ] || exec /bin/switch_root . /run/run-command.sh

# systemd sees none of the machine's units and generators, so it starts only the command.
mkdir -p run/systemd/system
for name in sysinit basic network-online; do echo '[Unit]' >"run/systemd/system/$name.target"; done
printf '[Service]\nExecStart=/run/run-command.sh\n' >run/systemd/system/command.service
export SYSTEMD_UNIT_PATH=/run/systemd/transient:/run/systemd/system
export SYSTEMD_GENERATOR_PATH=/run/none SYSTEMD_ENVIRONMENT_GENERATOR_PATH=/run/none
exec /bin/switch_root . /lib/systemd/systemd --unit=command.service
