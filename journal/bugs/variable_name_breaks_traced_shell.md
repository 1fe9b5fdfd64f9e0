# A variable such as `LD_X.Y` broke `system` under `map`

Suspected by a tester (a model), and then shown by the test.

**Symptom.** In a program that had removed the shim from `LD_PRELOAD`, `system` and `popen` did not run their command.

**Cause.** The script that starts `flockfork-trace` passed each name with the prefix `LD_` to `unset` and `export`. The shell exits at one that is no identifier.

**Fix.** The script leaves such variables alone. The dynamic linker reads none of them.

**Test.** `test_shell_of_libc_is_checked_without_the_shim`, which now sets one.
