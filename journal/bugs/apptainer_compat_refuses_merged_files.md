# Merged files were refused under `apptainer --compat`

Found by a tester (a model), area `clients`.

**Symptom.** A program with a merged file, such as hisat2 with `--summary-file`, was refused although its directory was bound at the same path.

**Cause.** The command reached a container's files through `/proc/PID/root`, here a FUSE mount that it cannot search.

**Fix.** It then translates the paths of bind mounts with the two mount tables.

**Test.** `test_files_are_merged_below_a_fuse_root`, seen to fail on the old code.
