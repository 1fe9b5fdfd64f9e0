#!/bin/bash
# Defect: all hosts follow the documented upgrade: they install the Flockfork package and restart their daemons. The package
#   versions then differ from those of a detached parent's capture, so its tasks get /usr from its first host. A subprocess of a
#   task preloads the shim, which the upgrade has replaced there, so each job fails for good, although one succeeded before.
# Expected: the stored image runs under the later daemons (IMG-22, UPG-2, OPS-28).
# The control only restarts the daemons. Both package versions contain the files of PREFIX, unchanged.
# Each host has overlays on /usr and /var/lib/dpkg in its own mount namespace.
. "$(dirname "$0")/../setup.sh" --hosts 3

wait_until() {  # Arguments: timeout in seconds, command.
  local deadline=$((SECONDS + $1))
  until "${@:2}"; do ((SECONDS < deadline)) || return 1; sleep 0.1; done
}

# shellcheck disable=SC2317  # Called through wait_until.
has_ready_hosts() { [ "$(flockfork hosts 2>/dev/null | grep -c ' ready ')" = "$1" ]; }

# Gives the host a mount namespace with its own boot ID, /usr and dpkg database, as on a separate machine.
create_machine() {  # Argument: host.
  mkdir -p "$1"/{usr,dpkg}/{upper,work} && cat /proc/sys/kernel/random/uuid >"$1/boot_id" || exit 2
  flockfork local fault "$1" kill-daemon || exit 2
  setsid --fork flockfork local exec "$1" -- unshare --mount --propagation slave sh -ec '
    mount --bind "$0/boot_id" /proc/sys/kernel/random/boot_id
    for path in /usr /var/lib/dpkg; do
      mount -t overlay -o "lowerdir=$path,upperdir=$0/${path##*/}/upper,workdir=$0/${path##*/}/work" overlay "$path"
    done
    echo $$ >"$0/pid" && exec sleep 300' "$work_directory/$1" &>/dev/null </dev/null
  wait_until 10 test -s "$1/pid" || exit 2
}

run_on_machine() {  # Arguments: host, command.
  timeout 200 flockfork local exec "$1" -- nsenter -t "$(cat "$1/pid")" -m env --chdir="$work_directory" "${@:2}"
}

start_daemon() {  # Argument: host.
  run_on_machine "$1" setsid --fork sh -c 'echo $$ >"$0/daemon.pid" && exec flockforkd --config "$1"' \
    "$1" "$FLOCKFORK_POOL/$1/flockforkd.toml" &>>"$FLOCKFORK_POOL/$1/log" </dev/null
}

build_package() {  # Arguments: name, version. Packs the directory `package` into NAME-VERSION.deb.
  mkdir -p package/DEBIAN
  printf 'Package: %s\nVersion: %s\nArchitecture: all\nMaintainer: Test <test@example.org>\nDescription: test\n' \
    "$1" "$2" >package/DEBIAN/control
  dpkg-deb -Znone --build package "$1-$2.deb" >/dev/null || exit 2
}

install_package() {  # Arguments: host, package file. Changes only that host's overlays.
  run_on_machine "$1" dpkg --log=/dev/null --no-triggers --force-unsafe-io --install "$2" >/dev/null || exit 2
}

mkdir -p package/usr/lib/flockfork-test && cp -a "$PREFIX/bin" "$PREFIX/lib" package/usr/lib/flockfork-test || exit 2
build_package flockfork-test 1
build_package flockfork-test 2
export PATH=/usr/lib/flockfork-test/bin:$PATH  # Exists only in the hosts' overlays.
for host in host0 host1 host2; do
  create_machine "$host"
  install_package "$host" flockfork-test-1.deb
  start_daemon "$host"
done
sleep 4  # The leases of the killed daemons expire.
wait_until 30 has_ready_hosts 3 || exit 2

cat >convert_names.py <<'PYTHON'
import subprocess, sys
names = [line[1:] for line in open(sys.argv[1]) if line.startswith(">")]
subprocess.run(["/usr/bin/tr", "a-z", "A-Z"], input="".join(names), text=True, check=True)
PYTHON
printf '>read1\nACGT\n' >reads.fa
run_job() {
  run_on_machine host0 flockfork map --parent names --clones 1 --clone-hosts host2 --input reads.fa --output - 2>map.log
}
run_on_machine host0 flockfork serve names --detach -- /usr/bin/python3 convert_names.py {} >/dev/null || exit 2
[ "$(run_job)" = READ1 ] || { cat map.log; exit 2; }
sleep 2  # The image stores the files that the task has read.

for host in host0 host1 host2; do
  [ "${CONTROL:-0}" = 1 ] || install_package "$host" flockfork-test-2.deb
  kill "$(cat "$host/daemon.pid")" || exit 2
  sleep 1
  start_daemon "$host"
done
sleep 4
wait_until 30 has_ready_hosts 3 || exit 2

output=$(run_job) || { tail -n 3 map.log; grep -q "has changed" map.log || exit 2; }
check_equal "output after the upgrade" READ1 "$output"
exit "$exit_status"
