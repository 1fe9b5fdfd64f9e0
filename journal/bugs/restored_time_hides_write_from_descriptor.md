# A restored modification time hid a write from an inherited descriptor

Found by a model that read the code, and then shown by the test.

**Symptom.** A clone overwrote a served file with `cp -p`, from one of the same size and modification time. It then read the old bytes through its parent's descriptor, and was not failed.

**Cause.** `SecondCopies` recognized a write by name only by the size and the modification time.

**Fix.** An inotify watch for `IN_MODIFY` counts too. The change time would not do, since an open for writing and a `chmod` also move it.

**Test.** `test_descriptor_never_misses_a_write_that_keeps_the_size_and_time`, seen to fail on the old code. `test_descriptor_survives_an_open_for_writing_and_a_new_mode` covers ordinary work.

**Cost.** One inotify watch for each served file that a clone or task inherits.

By reading, only the timestamps decide if the host has no watch left, or if the write goes through a new shared mapping.
