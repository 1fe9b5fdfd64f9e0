# Open: a helper with its own `syscall` instruction reads an empty input

Found by a developer (a model), as the remainder of `resident_parent_misses_file_of_static_script.md`.

**Symptom.** A dynamically linked step of a wrapper gets no reads from a compressed `{}`, and `map` exits 0.

**Cause.** `{}` names the installation's empty file, and only an open through glibc reaches the shim.

**Fix.** None.

| Attempt | Result |
|---|---|
| Make the substitute a link to `/proc/self/mem`, an empty regular file whose `read` fails | Run. The helper gets `EIO`, but `cat $(realpath {})` and `ln -s {} x; cat x` fail too, and pipelines use both |
| Trace each program that contains the instruction's two bytes | Counted. `bash`, `python3` and `samtools` contain them, a traced program cannot be forked, and the script's are in a library that is loaded later |
| Watch the substitute with inotify, and fail the job if it is opened | Built. Every job failed, because `map` itself opens the file, and an event names no process |
| Watch it with fanotify, and ignore the command's own events | Built. The script passed, and so did a correct job by itself. That job failed if another one started meanwhile, or if `cp -r` copied the installation. All jobs share the file, and an unprivileged watcher gets no other process's ID |

One fix is left to try: trace every process that gets the substitute, and detach at its fork point. It would put `ptrace` into
each job with a wrapper and a compressed input.

**Test.** The script of this name, an expected failure.
