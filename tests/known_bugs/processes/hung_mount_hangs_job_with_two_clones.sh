#!/bin/bash
# Defect: the tasks of a job open a file on a mount that hangs on the hosts of both of its clones. The job waits forever beside an idle host.
# Expected: hung mounts only delay the job. CONTROL=1 gives it a third clone.
# Symptom: status of map: expected 0, actual 143
. "$(dirname "$0")/../setup.sh" --hosts 4
cat >program.py <<'PYTHON'
import ctypes, os, subprocess, sys
text = open(sys.argv[1]).read()
if os.environ["HEALTHY_ADDRESS"] not in subprocess.check_output(["hostname", "-I"], text=True).split():  # The server of this mount never answers.
    os.makedirs("mount", exist_ok=True)
    libc, fd = ctypes.CDLL(None), os.open("/dev/fuse", os.O_RDWR)
    assert libc.unshare(0x20000) == 0
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    assert libc.mount(b"hung", b"mount", b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0" % fd) == 0
    open("mount/table")
print(text, end="")
PYTHON
printf '>read\nACGT\n' >input.fa
HEALTHY_ADDRESS=$(flockfork hosts | awk '$1 == "host3" {print $5}')
export HEALTHY_ADDRESS
has_two_clones() { [ "$(flockfork hosts | awk '$3 == 1' | wc -l)" = 2 ]; }
flockfork drain host3 --no-wait || exit 2
flockfork map --clones $((2 + ${CONTROL:-0})) --input input.fa --output output.fa -- /usr/bin/python3 program.py {} &
map_pid=$!
has_ended() { ! kill -0 "$map_pid" 2>/dev/null; }
wait_until 120 has_two_clones || fail_setup "the job has no second clone"
flockfork drain host3 --cancel || exit 2
wait_until 25 has_ended || kill $map_pid
wait $map_pid
check_equal "status of map" 0 $?
exit "$exit_status"
