# A task's output at a temporary path is lost (open)

**Found by** the review of the documents of 0.4.0.

**How it showed.** A file that a task leaves at a `mktemp` path stays on its host, or ends with a container's tmpfs, and
the job exits 0. Any other path in such a tmpfs already counts as output.

**Cause.** Nothing tells a forgotten temporary file from an output.

**Fix.** None. Failing on leftovers would end programs that the documents allow, which do not delete their temporary
files; `test_child_processes_can_write_temporary_files_devices_and_logs` is one. Collecting them would send scratch data
under random names, against the limit of 1 GiB for a task. Neither was built. Fixed names that only look temporary are
refused where they can be recognized: see `private_output_directory_counts_as_temporary.md`.

**Test.** The script `task_output_in_temporary_path_is_lost` shows it.
