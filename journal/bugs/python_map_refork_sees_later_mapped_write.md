# A repeated fork saw another process's mapped writes

Found by a tester (a model), area `review_final`: `python_map_refork_sees_later_mapped_write`.

**Symptom.** The parent maps a file on disk for reading, another process writes it through a mapping, and the daemon restarts. `map`
returned values of two instants.

**Cause.** Such a file was compared by size and modification time, which a write to a dirty page leaves unchanged.

**Fix.** Unless a read lease shows that a file has no writer, its dirty pages are written back, so that the next write sets the time.
Writing back every file could exceed the capture's timeout after an index was built, and a lease alone needs the file's owner. No mapped
write sets the time on tmpfs, so data files there are hashed; above 256 MiB the job cannot fork again.

**Test.** `test_mapped_write_of_another_process_fails_the_job` in `tests/pool/test_python_map_recovery.py`. Both cases failed on the old
code.
