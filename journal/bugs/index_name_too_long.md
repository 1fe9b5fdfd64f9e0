# A sorted job whose index could have no name published its output

Found by a tester (a model) of the clients.

**Symptom.** With an output name of 255 bytes, a detached job published the BAM without an index, and never ended.

**Cause.** The index's rename follows the commit, and each successor repeated it.

**Fix.** The job fails at its start if a lookup of the index's path gives `ENAMETOOLONG`.

**Test.** `test_sorted_output_whose_index_can_have_no_name_is_refused`.
