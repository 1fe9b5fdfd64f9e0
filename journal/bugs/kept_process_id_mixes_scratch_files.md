# Kept process id mixes scratch files

Found by a tester (a model), area `clients`.

**Symptom.** Importing NumPy starts OpenBLAS threads, so the clones of flockfork.fork keep the process ID. A scratch file that is named after it is shared, and clones commit each other's data.

**Cause.** By reading, in `guest/clone_model.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/kept_process_id_mixes_scratch_files.sh`, an expected failure.
