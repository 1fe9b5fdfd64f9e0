#!/bin/bash
# Defect: in a container without a PID namespace, a background script forks, and the container's first process then exits.
# The script now counts as another container, and may not use its own fork.
# Expected: `wait` succeeds. In the control, the first process waits for the script.
# Symptom: does not belong to this container
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork
with flockfork.fork(1, timeout=120) as cluster:
    pass
print(cluster.fork_id)
PYTHON
cat >background.sh <<'SHELL'
/usr/bin/python3 parent.py >fork_id
touch has_forked
until [ -n "$CONTROL" ] || [ -e is_orphan ]; do sleep 0.1; done
flockfork wait "$(cat fork_id)"
echo $? >wait_status
SHELL
cat >first.sh <<'SHELL'
timeout 200 sh background.sh &
until [ -e has_forked ]; do sleep 0.1; done
[ -z "$CONTROL" ] || wait
SHELL
timeout 200 flockfork run -- unshare --user --map-root-user sh first.sh || fail_setup "the container has failed"
[ -s fork_id ] || fail_setup "the fork has failed"
touch is_orphan
wait_until 120 test -s wait_status || fail_setup "wait has not returned"
check_equal "exit status of wait" 0 "$(<wait_status)"
exit "$exit_status"
