#!/bin/bash
# Defect: the disk of data_directory is full between two of the daemon's samples, while a task writes a collected file
#   without the shim's write(2), as a static helper does, and ignores the short count.
#   The job succeeds with a short file. A run has the defect only by chance.
# Expected: the whole file, or a failure that names the full disk.
# Symptom: size: expected 262144, actual \d+
# Race: the fill must fall between two samples.
. "$(dirname "$0")/../setup.sh" --hosts 2 --disk-mib 32 --set min_free_disk_mib=1
cat >program.py <<'PYTHON'
import contextlib, ctypes, os, sys, time

open(sys.argv[1]).read()
output_fd, filler_fd = (os.open(name, os.O_WRONLY | os.O_CREAT) for name in ("output", "filler"))
space = os.fstatvfs(filler_fd)
free_bytes = space.f_bavail * space.f_frsize
if os.environ.get("CONTROL") != "1":
    os.posix_fallocate(filler_fd, 0, free_bytes - (3 << 20))
    time.sleep(0.1)
    with contextlib.suppress(OSError):
        os.posix_fallocate(filler_fd, 0, free_bytes - (64 << 10))
ctypes.CDLL(None).syscall(1, output_fd, bytes(256 << 10), 256 << 10)  # SYS_write
os.ftruncate(filler_fd, max(os.fstat(filler_fd).st_size - (3 << 20), 0))
os.ftruncate(filler_fd, 0)
PYTHON
printf '>read\nA\n' >reads.fa
for round in {1..8}; do
  if timeout 120 flockfork map --clones 1 --max-attempts 1 --allow-split-dependence --input reads.fa --output /dev/null \
    --collect-directory "parts$round" -- /usr/bin/python3 program.py {} 2>errors; then
    check_equal "size" 262144 "$(find "parts$round" -name output -exec cat {} + | wc -c)"
    break
  fi
  grep "has been full" errors || fail_setup "$(cat errors)"
done
exit "$exit_status"
