# shellcheck shell=bash
# Sourced after setup.sh with `--host-directory local`. Changes served files after a fork of an unprivileged user.
# shellcheck disable=SC2154
chmod 755 . || exit 2
cat >parent.py <<'PYTHON'
import flockfork, glob, os, signal, subprocess, sys, time
from pathlib import Path

setup, change, expression = sys.argv[1:]
subprocess.run(setup, shell=True, check=True, cwd="job")
time.sleep(0.1)
if pid := os.fork():  # Another process makes the change, while the parent is stopped.
    if os.WIFSTOPPED(os.waitpid(pid, os.WUNTRACED)[1]):
        subprocess.run(":" if os.environ.get("CONTROL") == "1" else change, shell=True, check=True, cwd="job")
        os.kill(pid, signal.SIGCONT)
        sys.exit(os.wait()[1] != 0)
    sys.exit(1)
os.setgroups([]), os.setgid(1000), os.setuid(1000)
with flockfork.fork(1, timeout=60, max_attempts=1) as cluster:
    cluster.wait_barrier()
    if not cluster.is_clone:
        os.kill(os.getpid(), signal.SIGSTOP)
    cluster.wait_barrier()
    if cluster.is_clone:
        os.chdir("job")
        cluster.commit_result(str(eval(expression)).encode())
    else:
        print(cluster.read_result(1).decode() if cluster.join_clones() else cluster.get_member(1).failure_reason)
PYTHON
evaluate_after_change() {  # Arguments: set-up script, script after the fork, the clone's expression. Prints its value, or the failure.
  # shellcheck disable=SC2016  # The inner shell expands its arguments.
  timeout 120 flockfork local exec host0 -- env --chdir="$work_directory/local" unshare --mount sh -ec '
    rm -rf job; mkdir job
    flockfork run -- /usr/bin/python3 "$0" "$@"' "$work_directory/parent.py" "$@"
}
