# The snapshot died with its parent's PID namespace

- Found by: a tester (a model), area `access`, scripts `sandbox_exit_kills_page_source` and
  `stopping_sandboxed_serve_fails_running_job`.
- Symptom: after a normal exit under `bwrap --unshare-all`, or SIGTERM to a sandboxed `serve`, clones failed with `page
  source lost`.
- Cause: the snapshot is a `fork(2)` child of the guest. It cannot leave the namespace, whose end kills it.
- Fix: `SnapshotExitHold` traces such a snapshot with `PTRACE_O_TRACEEXIT`. The exit stop also follows SIGKILL, and
  precedes the release of the memory. The daemon then copies the image and lets the process end. ptrace(2) says that
  this stop may change; it works on Linux 6.1 and later.
- Rejected: an open `/proc/PID/mem` alone keeps no pages. A copy at the fork would double every sandboxed parent's
  memory.
- First attempt: holding the process until the fork's end, without a copy. A reviewer (a model) showed with
  `cancelled_sandbox_drains_slurm_node` that Slurm then drains the node, because a cancelled job step cannot end.
- A new risk: the OOM killer or `process_mrelease` can discard the memory of a killed process, and a written page of a
  private file mapping could then read as the file's bytes. The copy, and each read of a stopped snapshot, is therefore
  followed by a check.
- Remaining: the source is lost as before if the copy takes over 20 s, or if all copies exceed half of the available
  memory.
- Cost: a thread for each such fork, one `waitid` for each read, and the copy's time at the container's end.
- Tests: `tests/pool/test_sandbox_exit.py`. I did not run them on the old code.

## Slurm steps and systemd units

The end of the parent's cgroup killed the snapshot in the same way. The hold now also applies if that cgroup does not
contain the daemon, which is the case in every deployment. Moving the snapshot to another cgroup was rejected: a guest
controls its code, and would escape its allocation. `test_clone_fetches_pages_after_the_cgroup_has_ended` failed on the old code.

The two limits above cannot be removed. The scheduler needs the process to end, and the pages need memory. Beyond them this is the loss
of the only source, and the clones are reported as failed.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed (four cases of five).
