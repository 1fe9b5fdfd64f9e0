# Every fork of a JVM was refused

Found by `tests/python/test_threaded_libraries.py`, which also tests the fix.

**Symptom.** "The mapping (/tmp/hsperfdata_root/PID) is shared and writable".

**Cause.** A JVM keeps its performance counters in a shared mapping of that file, which counted as an output.

**Fix.** The file is copied like one in `/dev/shm`. Requiring `-XX:-UsePerfData` would have burdened every Java user.
