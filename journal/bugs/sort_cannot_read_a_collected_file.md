# GNU sort could not read a task's own file

**Found by** a tester (a model), area `map_programs`, with the script `sort_cannot_read_a_collected_file`.

**How it showed.** `sort FILE | uniq` gave empty collected files with status 0.

**Cause.** glibc's `euidaccess` calls an internal `stat`, which the shim does not see.

**Fix.** The shim replaces it with `faccessat`, which the daemon delegates. It also replaces the `__xstat` family, which
programs for a glibc before 2.33 call.

**Test.** Two cases of `test_files_of_each_task_are_collected` in `tests/pool/test_map_collection.py`. Seen to fail with
0.4.0.
