#!/bin/bash
# Defect: another process updates a disk file through mmap during map, and the daemon restarts; later items read the new bytes.
# Expected: all values are of the call's instant, or map raises ESTALE.
. "$(dirname "$0")/../setup.sh" --hosts 3
cat >writer.py <<'PYTHON'
import mmap, os, time

table = mmap.mmap(os.open("table", os.O_RDWR), 0)
table[0] = 1
open("written", "w").close()
while not os.path.exists("forked"):
    time.sleep(0.05)
table[0] = 2  # The page is dirty already, so the modification time stays.
PYTHON
cat >program.py <<'PYTHON'
import io, mmap, os, sys, time
import flockfork


class ForkMarker(io.StringIO):
    def write(self, text):
        open("forked", "w").close()


def read_table(item):
    time.sleep(0.3)
    print(item)
    return table[0]


table = mmap.mmap(os.open("table", os.O_RDONLY), 0, access=mmap.ACCESS_READ)
sys.stdout = ForkMarker()
try:
    values = flockfork.map(read_table, range(30), 2)
except OSError as error:
    print(error, file=sys.stderr)
    values = [1]
print(sorted(set(values)), file=sys.__stdout__)
PYTHON
truncate -s 4096 table
timeout 200 python3 writer.py &
writer_pid=$!
until [ -e written ]; do sleep 0.05; done
timeout 200 flockfork run -- /usr/bin/python3 program.py >values &
wait "$writer_pid" || exit 2
[ "$CONTROL" = 1 ] || flockfork local fault host0 restart || exit 2
wait $! || exit 2
check_equal "distinct values" "[1]" "$(cat values)"
exit "$exit_status"
