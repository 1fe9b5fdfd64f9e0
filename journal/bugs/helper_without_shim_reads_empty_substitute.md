# A helper with its own system calls read a compressed input as empty

Found by a tester (a model).

**Symptom.** A wrapper's step that opened `{}` with a `syscall` instruction read no byte, and the job exited 0.

**Cause.** The substitute was an empty file of the installation. Helpers without the shim were recognized by their executable and then traced, which missed dynamically linked ones.

**Fix.** The substitute is a missing entry of `/proc`, and the shim answers `stat`, `access` and `realpath` for it. It also replaces the first of several lanes, unless the command is a known program.

| Option | Verdict |
|---|---|
| A socket, which gives `ENXIO` | A package cannot hold one. In a temporary directory, its path changes each `@PG` line, and containers lack it. `stat` needs the shim for it too |
| A temporary file with a lease, whose break fails the job | It also catches a script that ignores its helper's error, but has the same two faults |
| A missing file of the installation | `cmake --install` over an earlier release leaves the empty file, and root can create it |
| A missing entry of `/proc` | Chosen |

**Cost.** The helper's error no longer fails the job by itself: the script has to check it. In a statically linked shell, `test -f {}` is false.

**Test.** `test_inline_system_call_cannot_open_the_input`, `test_program_that_would_read_only_the_first_lane_is_refused`.
