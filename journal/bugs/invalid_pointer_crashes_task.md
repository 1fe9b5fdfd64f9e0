# An invalid pointer crashed a program under `map`

Found by a reviewer (a model), for `syscall(SYS_openat, ...)`, as a regression from the shim's replacement of `syscall`.

**Symptom.** A call that gives `EFAULT` in a plain run ended the process with `SIGSEGV`.

**Cause.** The shim read the path before the kernel had checked it, and tested only for a null pointer. `open`, `mkdir`, `rename`,
`unlink`, `chdir`, the `exec` functions and `shmctl` had the same mistake.

**Fix.** The shim probes each page of a path, an `open_how` or an argument list, and leaves the call to the kernel if one is unreadable. The probe
is an `rt_sigprocmask` with an invalid operation, which needs no signal handler and which the file guard does not see.

Cost: one system call for each path, and two or three for each argument and variable of an `exec`.

**Test.** `test_invalid_pointer_gives_efault`, seen to fail on the old code.
