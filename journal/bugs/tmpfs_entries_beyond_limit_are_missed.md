# Entries of a container's tmpfs beyond the 256th were missed

Found by a model that read the code.

**Symptom.** A privileged clone, or code that ignores errors, took the omitted files for absent.

**Cause.** Only the permissions of their directory marked the omission.

**Fix.** Up to 65,536 entries of a mount are copied, and a larger one is refused by name. The cost is a longer capture
and restore for such mounts, and that refusal.

**Test.** `test_files_beyond_the_limits_of_a_tmpfs_copy_give_errors` and `test_tmpfs_with_too_many_entries_is_refused`.
Both failed on the old code.
