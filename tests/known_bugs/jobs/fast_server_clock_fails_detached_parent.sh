#!/bin/bash
# Defect: a shared file server's clock is 5 s ahead. A file is written, and a parent whose tasks open it is then
#   detached, as in `makeblastdb && flockfork serve --detach`. Its jobs fail, although the file precedes the capture.
#   Only the program's source names the file, so the capture does not record its version.
# Expected: the job succeeds, as at 3e673cad.
# CONTROL=1 gives the server the hosts' time.
# Symptom: status of the job: expected 0, actual 1
# shellcheck source=/dev/null disable=SC2154,SC2016
mount_point=$(mktemp -d) || exit 2
. "$(dirname "$0")/../setup.sh" --hosts 3 --set "files.host_paths=[\"$mount_point\"]"
generate_lanes
mkdir export || exit 2
cat >server.py <<'PYTHON'
import fusepy, os, sys
class Mirror(fusepy.Operations):
    def getattr(self, path, handle=None):
        status = os.lstat(sys.argv[1] + path)
        times = {name: getattr(status, name) + int(sys.argv[3]) for name in ("st_mtime", "st_ctime")}
        return {name: getattr(status, name) for name in ("st_mode", "st_nlink", "st_size")} | times
    def read(self, path, size, offset, handle):
        with open(sys.argv[1] + path, "rb") as file:
            return os.pread(file.fileno(), size, offset)
fusepy.FUSE(Mirror(), sys.argv[2], allow_other=True)
PYTHON
for host in host{0..2}; do
  flockfork local fault "$host" kill-daemon >/dev/null || exit 2
  setsid --fork flockfork local exec "$host" -- unshare --mount sh -ec '
    /usr/bin/python3 server.py "$PWD/export" "$1" "$2"
    echo $$ >"$0.pid"; exec flockforkd --config "$FLOCKFORK_POOL/$0/flockforkd.toml"' \
    "$host" "$mount_point" $((${CONTROL:-0} ? 0 : 5)) &>>"pool/$host/log" </dev/null
  until (($(grep -c ' is ready at ' "pool/$host/log") > 1)); do ((SECONDS < 120)) || exit 2; sleep 0.1; done
done
cat >program.py <<PYTHON
import sys
with open(sys.argv[1]) as reads:
    print(open("$mount_point/label").read() * (sum(1 for _ in reads) // 4), end="")
PYTHON
echo label >export/label
timeout 60 flockfork local exec host0 -- nsenter -t "$(<host0.pid)" -m env --chdir="$PWD" \
  flockfork serve labels --detach -- /usr/bin/python3 program.py {} || exit 2
sleep 6
timeout 60 flockfork map --parent labels --clones 1 --input - --output - <a_1.fq >labels.txt
check_equal "status of the job" 0 $?
for host in host{0..2}; do nsenter -t "$(<"$host.pid")" -m umount -l "$mount_point"; done
rmdir "$mount_point"
exit "$exit_status"
