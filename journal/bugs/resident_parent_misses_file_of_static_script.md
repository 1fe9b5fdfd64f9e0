# The files of programs without the shim went unseen

Found by a developer (a model), as the remainder of an earlier fix. Scripts:
`resident_parent_misses_file_of_static_script`, `static_shell_reads_empty_input`, and
`static_helper_reads_only_first_lane` and `go_helper_reads_empty_input` of area `pipelines`.

**Symptom.** A resident parent served an outdated reference. A helper read no reads, or one lane, with status 0.

**Cause.** Only the arguments of such a program were known. Go programs load the shim but bypass it.

**Fix.** The shim executes such a program through `flockfork-trace`, whose detached child follows it with `ptrace`. The
tracer detaches from a process that opens the shim, so a static launcher's program can still be forked, and before a
set-user-ID program. A seccomp listener cannot be removed, and a task has one already. A tracer forked by the shim would
copy the index and has no hook in `posix_spawn`. Go is recognized by its build ID note. A first version refused every
traced Go program, in the shim's early check of the sandbox.

Cost: two stops for each system call of such a helper. Still open: other dynamically linked programs with raw system
calls, such as the C substitute in `go_helper_reads_empty_input`. Only tracing every process would show them.

**Test.** `test_file_that_is_read_without_the_shim_counts`, `test_static_shell_can_only_pass_the_path_on`,
`test_program_that_would_read_only_the_first_lane_is_refused`. Seen to fail on the old code. The remainder is
`raw_open_reads_empty_input`.

## `syscall(2)`

The script `raw_open_reads_empty_input` is fixed, and so is the C substitute. The claim that only tracing shows them was
wrong: they call glibc's `syscall`, which the shim now replaces for `open`, `creat`, `openat`, `openat2` and the lookups.
Paths in `/proc`, `/sys` and `/dev` are exempt, because jemalloc opens them in this way before it can allocate. Test:
`test_open_by_system_call_number_gets_the_reads`, seen to fail on the old code.

Still open: `inline_open_reads_empty_input.md`, a dynamically linked program with its own `syscall` instruction.
