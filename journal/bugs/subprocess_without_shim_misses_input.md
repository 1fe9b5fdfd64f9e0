# A wrapper's Go helper did not find a compressed input

Found by a tester (a model), area `limits`.

## Symptom

A wrapper with `set -e` selected minimap2's preset with a pipeline of seqkit. For a `.gz` input, seqkit got `ENOENT`,
and the job exited 0 with the other preset. 0.5.0 had refused it.

## Cause

Since the substitute became a missing entry of `/proc`, nothing noticed that a program without the shim had failed to
open it. The script had to check that itself.

## Fix

If an input has a substitute, every program that bypasses the shim runs under `flockfork-trace`, also the command's
first. When a call on the substitute gives `ENOENT`, the tracer completes a `stat`, `access` or `readlink` as the shim
does, and fails the job at an open. Unlike in 0.5.0, the path need not be among the arguments, and may be a mere label.

## Rejected

0.5.0 also refused by the arguments alone, which refused `env -i date "+$1"`. Failing at the `stat` would refuse a
static shell's `test -f`. Ignoring it would let Go programs, which call `stat` first, exit without an open.

## Cost

In such a job, each system call of those programs stops twice, and no debugger can attach to them. A dynamically linked
Go program that opens a substitute through libc is traced, and so cannot be the forked process. A helper still gets only
`ENOENT` if `ptrace` is forbidden, or if it loads the shim and has its own `syscall` instruction.

## Test

`test_program_without_shim_is_refused`, `test_static_shell_can_only_pass_the_path_on`, `test_variadic_exec_is_checked`,
`test_program_that_would_read_only_the_first_lane_is_refused`.
