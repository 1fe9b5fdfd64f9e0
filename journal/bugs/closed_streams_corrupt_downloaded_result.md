# An error message entered a downloaded result

Found by a tester (a model), area `administration`. Scripts: `closed_streams_corrupt_downloaded_result`.

**Symptom.** With descriptors 1 and 2 closed, a result's file received another clone's error.

**Cause.** The file got descriptor 2.

**Fix.** The command reserves descriptors 0 to 2 at its start, as for `closed_stderr_corrupts_output`.

**Test.** `test_download_avoids_standard_descriptors_and_leaves_no_file_if_killed`. It fails on 0.4.0
(seen).
