# A detached parent needs its first host for a file that no task has read

Found by a model that read the documents, and seen for STAR.

**Symptom.** The first host is lost before the first job. A task's open of a local file blocks for `files.origin_timeout_seconds`, and the job fails.

**Cause.** The image stores listings, and the bytes of a file only once a task has read it.

**What the aligners need.** I ran first jobs of minimap2, bwa, bowtie2 (also with `--mm`) and STAR with sorted BAM output, a served root directory and a killed first host, and logged each query to that host.
No task, worker or encoder needed a file's bytes, and the first three aligners never failed. CRAM output was not tried. STAR creates `SJ.out.tab` and files in `_STARtmp` after its fork point,
and each creation first looks its name up. That needed the first host in a directory that exceeds an `INDEX` (256 KiB of names), and in one that the capture's walk of 4,096 entries had not reached.

**Fixed for names.** The capture stores the whole listing of each data directory, and `StoredFiles` answers the lookup of an absent name from it. It does the same for the directories in which
the file log shows a write, and for their subdirectories that are younger than the program. Those are not walked, so a write to `/tmp` takes nothing from the walk's limit.
My first version had only the logged directories, and failed at `_STARtmp`, in which STAR had written no file yet.

**Open.** The bytes of a file that no task has read, and the attributes of an existing file beyond the walk's limit, such as an earlier run's `SJ.out.tab` in a large directory.
The capture cannot know which files tasks will open, and a volume does not fit into the image. Storing all small files near the arguments would copy unrelated ones to two other hosts for each detached job,
and still miss the rest.

**Tests.** `test_first_job_of_star_in_large_directories_needs_no_origin_host` and `test_large_directory_has_the_names_of_the_capture` in `tests/files/test_stored_image_files.py`.
`tests/known_bugs/jobs/detached_parent_needs_its_origin_host.sh` is the expected failure for what is open.
