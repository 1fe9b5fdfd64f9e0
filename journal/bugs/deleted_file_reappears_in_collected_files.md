# A deleted file reappeared in collected files

**Found by** a tester (a model), area `map_programs`, with the script `deleted_file_reappears_in_collected_files`.

**How it showed.** A task deleted an earlier run's file and appended to that path. Every collected file started with the
earlier records.

**Cause.** The deletion is deferred for the sake of other tasks, and the deleting task still saw the file.

**Fix.** After deferring, the shim makes the call with a flag that the kernel rejects and the task's file system takes
as a request to hide the host's entry. A rename hides its source too. A listing of the host's directory still has the
name.

**Test.** `test_deleted_file_of_an_earlier_run_is_not_continued` in `tests/pool/test_map_collection.py`. Three of its four cases were seen to fail
with 0.4.0.
