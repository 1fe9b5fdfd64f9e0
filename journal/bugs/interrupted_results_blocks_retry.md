# An interrupted download blocked its retry

Found by a tester (a model), area `administration`. Scripts: `interrupted_results_blocks_retry`.

**Symptom.** In a container every retry of `results` failed with `File exists`.

**Cause.** The partial file was named by the PID, and survived a signal.

**Fix.** It is an `O_TMPFILE`, or has a random name on a file system without those.

**Test.** `test_download_avoids_standard_descriptors_and_leaves_no_file_if_killed`. It fails on 0.4.0 (seen).
