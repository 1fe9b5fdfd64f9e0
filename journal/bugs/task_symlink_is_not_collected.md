# A task's symbolic link stayed on its host

Found by a tester (a model), area `map_programs`.

**Symptom.** The job exited 0 without the link.

**Cause.** The filter did not cover `symlink`.

**Fix.** It is refused outside temporary directories, like a hard link. Collecting it would need link resolution between
the private files and the host's. Creating it on the host lets tasks replace each other's links. Tests that used links
as markers now use FIFOs, which hold no data.

**Test.** `test_failed_job_leaves_no_files`. Seen to fail on the old code.
