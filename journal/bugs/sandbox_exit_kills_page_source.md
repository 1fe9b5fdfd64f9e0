# The snapshot died with its parent's PID namespace

- Found by: a tester (a model), area `access`, scripts `sandbox_exit_kills_page_source` and
  `stopping_sandboxed_serve_fails_running_job`.
- Symptom: after a normal exit under `bwrap --unshare-all`, or SIGTERM to a sandboxed `serve`, clones failed with `page
  source lost`.
- Cause: the snapshot is a `fork(2)` child of the guest. It cannot leave the namespace, whose end kills it.
- Fix: `SnapshotExitHold` traces such a snapshot with `PTRACE_O_TRACEEXIT`. The exit stop also follows SIGKILL, and
  precedes the release of the memory, so `/proc/PID/mem` still works. The hold ends with the fork. ptrace(2) says that
  this stop may change; it works on Linux 6.1 and later.
- Rejected: an open `/proc/PID/mem` alone keeps no pages. A copy into the daemon would double the image's memory.
- A new risk: the OOM killer or `process_mrelease` can discard the memory of a killed process, and a written page of a
  private file mapping could then read as the file's bytes. Each read of a stopped snapshot is therefore followed by a
  check.
- A new deadlock: the namespace's init process cannot finish its exit during the hold, so its pidfd reports nothing. A
  task queue now ends when all threads of its owner are exiting, and a parent that is PID 1 gets no hold.
- Cost: a thread for each such fork, one `waitid` for each read, and a runtime that waits for its init process returns
  only when the fork has ended.
- Tests: `tests/pool/test_sandbox_exit.py`. I ran only the scripts on the old code.
