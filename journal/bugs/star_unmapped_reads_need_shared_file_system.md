# STAR's unmapped reads needed a shared file system

**Found by** a tester (a model), area `connectors`, with the script `star_unmapped_reads_need_shared_file_system`.

**How it showed.** On hosts without the working directory, STAR could not delete its own temporary files.

**Cause.** Files that were open at the fork point were recreated under their absolute paths, but relative paths were
resolved from the deleted directory that replaces a missing working directory.

**Fix.** The guard resolves them from the working directory of the fork instant.

**Test.** `test_files_of_tasks_need_no_working_directory` in `tests/pool/test_map.py`. Seen to fail with 0.4.0.
