# A deleted overlay layer made a container's files absent

Found by a tester (a model) of files, containers and users.

**Symptom.** After a container's writable layer was deleted, a clone got `ENOENT` for a file of the image, and succeeded.

**Cause.** `getdents` fails with `ENOENT` there, which `readdir` reports as the end of the directory.

**Fix.** The reader calls `getdents64` itself, and the error fails the attempt.

**Test.** `test_deleted_layer_of_a_container_makes_no_file_absent`.
