# A task could empty a file of its host

**Found by** a tester (a model), area `followup_map`, with the script `task_truncates_host_file`.

**How it showed.** `truncate(2)` emptied the file, and the job succeeded.

**Cause.** Only the filter of `--collect-directory` had that call.

**Fix.** Both filters have it. The same mistake let `open` with `O_RDONLY | O_TRUNC` pass, and a rename of a host's file
into a temporary directory, which now fails with `EXDEV`. Truncating a log file has no effect. `creat` was decoded
without `O_CREAT`.

**Test.** `test_existing_file_of_the_host_stays_intact` in `tests/pool/test_map_file_output.py`. Seen to fail with
0.4.0.
