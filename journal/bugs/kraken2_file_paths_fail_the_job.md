# Valid paths of kraken2's files failed the job

**Found by** a tester (a model), area `map_programs`, with the script `kraken2_file_paths_fail_the_job`.

**How it showed.** Two files with one base name, a link to a new file, a FIFO, and a name with `.gz` each gave status 1.

**Cause.** Merged files had the limits of collected files, and the format check of `--output`.

**Fix.** Only the collection directory checks base names. Dangling links are resolved. A task gets a private regular
file in place of a merged FIFO, which the command writes. Extensions of merged files are not checked.

**Test.** `test_merged_files_can_have_any_path` in `tests/pool/test_map_mergers.py`. Seen to fail with 0.4.0.
