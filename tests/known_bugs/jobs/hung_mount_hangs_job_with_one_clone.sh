#!/bin/bash
# Defect: the only clone of a job with --clones 1 runs on a host whose mount hangs. The job waits forever beside an idle, healthy host.
# Expected: one host's hung mount only delays the job. The control has --clones 2.
# Symptom: status of map: expected 0, actual 124
# Race: the clone must start on the host with the hung mount.
root_directory=$(mktemp -d) && shared=$root_directory/shared || exit 2
. "$(dirname "$0")/../setup.sh" --hosts 3 --host-directory "$shared" --set "files.host_paths=[\"$shared\"]"
trap 'flockfork local down >/dev/null; rm -rf "$work_directory" "$root_directory"' EXIT
printf '>r\nACGT\n' >reads.fa || exit 2
for host in host0 host1 host2; do flockfork local exec "$host" -- sh -c "mkdir $shared/data && echo names >$shared/data/table" || exit 2; done
daemon_pid=$(flockfork local status --json | /usr/bin/python3 -c 'import json, sys; print(*(row["pid"] for row in json.load(sys.stdin) if row["host"] == "host2"))')

# A FUSE mount whose server never answers. It ends with the pool.
cat >mount_without_server.py <<'PYTHON'
import ctypes, os, sys, time
options = b"fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other" % os.open("/dev/fuse", os.O_RDWR)
assert ctypes.CDLL(None).mount(b"hung", sys.argv[1].encode(), b"fuse", 0, options) == 0
open(sys.argv[2], "w").close()
time.sleep(120)
PYTHON
flockfork local exec host2 -- nsenter --target "$daemon_pid" --mount /usr/bin/python3 "$PWD/mount_without_server.py" "$shared/data" "$PWD/is_mounted" &
disown
for _ in $(seq 100); do [ -e is_mounted ] || sleep 0.1; done
[ -e is_mounted ] || exit 2

cat >annotate_reads.py <<'PYTHON'
import sys
text = open(sys.argv[1]).read()
open(sys.argv[2]).read()
sys.stdout.write(text)
PYTHON
clone_count=1
[ "${CONTROL:-0}" != 1 ] || clone_count=2
flockfork drain host1 >/dev/null || exit 2  # The first clone starts on host2.
timeout "${TIMEOUT_SECONDS:-40}" flockfork map --clones "$clone_count" --input reads.fa --output out.fa -- /usr/bin/python3 annotate_reads.py {} "$shared/data/table" &
map_pid=$!
for _ in $(seq 100); do
  [ -z "$(flockfork jobs --state running | awk '/^j/')" ] || break
  sleep 0.1
done
flockfork jobs | grep -q running && flockfork drain host1 --cancel >/dev/null || exit 2
wait "$map_pid"
check_equal "status of map" 0 $?
exit "$exit_status"
