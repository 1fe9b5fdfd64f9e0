# A nested clone lost a file that the outer fork had served

**Found by.** A developer (a model), by reading an earlier fix. Script: `nested_clone_loses_file_of_outer_fork.sh`.

**Symptom.** A clone forked, failed and was restarted, and the outer fork ended. The nested clone then failed with `page source lost`
when it read an inherited file.

**Cause.** Before it records the failure, the host fetches the outer image's memory. Pages of served files are evictable, so it omitted them.

**Fix.** It also copies the files that this attempt did not reopen to the data directory, and serves them from there. The ranges can
overlap those of a standby's incomplete copy on the same host, so `StoredFilePages` now prefers a complete source. Copying all of the
image's file extents was rejected, because they include large inputs on shared file systems.

**Cost.** The restart waits for that copy. As for a standby, the copy may take a quarter of the available disk space. Beyond that, the
daemon logs a warning and the nested clone fails as before.

**Test.** `test_nested_clone_reads_a_file_of_the_ended_outer_fork`. It failed on the old code.
