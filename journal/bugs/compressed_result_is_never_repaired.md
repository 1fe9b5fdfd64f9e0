# Repair needed room for the uncompressed result

Found by a tester (a model), area `operations`. Scripts: `compressed_result_is_never_repaired`.

**Symptom.** Every repair failed with `No space left`.

**Cause.** The writer checked the result's size in advance.

**Fix.** It checks each chunk as stored, as a commit does. A disk without room now fails later in the copy.

**Test.** `test_compressed_result_is_restored_on_a_disk_that_is_smaller_than_the_result`. It fails on 0.4.0
(seen).
