#!/bin/bash
# Defect: after the fork, a served script that has an extension and no `#!` loses its execute permission.
#   The clone's shell runs the next program of PATH, and it commits.
# Expected: the program of the fork instant, or a failed attempt.
# Symptom: expected first, actual second
. "$(dirname "$0")/../setup.sh" --hosts 2 --set files.serve_all_mounts=true
for name in first second; do
  mkdir $name && echo "echo $name" >$name/tool.sh && chmod +x $name/tool.sh || exit 2
done
cat >parent.py <<'PYTHON'
import flockfork, os, subprocess

with flockfork.fork(1, timeout=120, max_attempts=1) as cluster:
    if not cluster.is_clone and os.environ.get("CONTROL") != "1":
        os.chmod("first/tool.sh", 0o644)
    cluster.wait_barrier()
    if cluster.is_clone:
        cluster.commit_result(subprocess.getoutput("PATH=first:second tool.sh").encode())
    else:
        print(cluster.read_result(1).decode() if cluster.join_clones() else cluster.get_member(1).failure_reason)
PYTHON
actual=$(timeout 200 flockfork run -- /usr/bin/python3 parent.py) || exit 2
[[ $actual != *"has changed on the parent's host"* ]] || exit 0
check_equal "program" first "$actual"
exit "$exit_status"
