# A clone worked in the mount that covered its parent's directory

Found by a tester (a model), area `access`: `covered_working_directory`.

**Symptom.** After a mount onto the parent's working directory, a relative path named one file in the parent and another in the clone. It
was a lead without a script.

**Cause.** The clone enters the directory by its path.

**Fix.** The capture resolves that path, and treats the directory as deleted if it leads to another one. Relative paths then fail with
`ENOENT`. A refusal would have stopped programs that use none. The lookup uses only the kernel's cache, so that a stalled file server cannot
block it. It therefore misses a mount above the working directory whose subdirectory of the same name nobody has looked up.

**Test.** `test_working_directory_is_not_the_mount_that_covers_it` in `tests/pool/test_confinement.py`. It failed before the fix.
