# `doctor` passed a certificate that etcd refuses

**Found by.** Testers (models), areas `administration` and `operator`. Script: `leaked_key_works_after_files_are_replaced.sh`.

**Symptom.** After all files had been replaced by those of a new authority, etcd still accepted the leaked key, and `doctor` reported nothing.

**Cause.** etcd and the daemon load `ca.crt` only at their start, the documented steps named no restart, and `doctor` only opened a TCP connection.

**Fix.** `doctor` sends each member a request with the host's certificate. Its remedy and the documented steps name the restart.

**Test.** The end of `test_doctor_names_each_failure_and_its_remedy`. It failed on the old code.
