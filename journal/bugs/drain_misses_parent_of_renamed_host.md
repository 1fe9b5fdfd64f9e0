# `drain` missed the parents of a renamed host

Found by a tester (a model) of the operator's tools.

**Symptom.** A host with a new `host_name` still served a detached parent's files. Its drain did not name that parent, whose jobs failed after the shutdown. Nor did it wait for the jobs of a removed parent.

**Cause.** Clones find that host by its address too, but `drain` compared only names.

**Fix.** It compares the address too. `StoredImageRecord` has the new field `origin_address` for that, so it waits by address only for images that this release has stored.

**Test.** `test_drain_names_the_parent_and_waits_for_the_jobs_of_a_renamed_host`, which failed on the old code.
