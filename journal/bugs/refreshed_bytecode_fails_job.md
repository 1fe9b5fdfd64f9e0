# Refreshed bytecode fails job

Found by a tester (a model), area `clients`.

**Symptom.** A module on a served path has outdated bytecode from before its last edit. One item imports another module of that directory. The parent then imports the first module, and Python rewrites its .pyc file. The next item that imports it fails every attempt. No source file has changed.

**Cause.** By reading, in `files/source/file_source.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/refreshed_bytecode_fails_job.sh`, an expected failure.
