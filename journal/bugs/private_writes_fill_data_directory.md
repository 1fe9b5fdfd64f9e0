# Private writes fill data directory

Found by a tester (a model), area `limits`.

**Symptom.** One unprivileged user's clone writes a scratch file on a served path until the disk of data_directory is full, through min_free_disk_mib. Another user's clone on that host, which has written 5 bytes, then fails.

**Cause.** By reading, in `files/view/private_layers.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/private_writes_fill_data_directory.sh`, an expected failure.
