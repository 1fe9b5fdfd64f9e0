# A repeated fork sees another process's mapped writes

Found by a tester (a model), area `review_final`: `python_map_refork_sees_later_mapped_write`.

**Symptom.** The parent maps a file on disk for reading, another process writes it through a mapping, and the daemon restarts. `map` returns
values of two instants.

**Cause.** Such a file is compared by size and modification time, which a write to a dirty page leaves unchanged.

**Fix.** None yet. A read lease would find the writer, but needs the file's owner. Writing the dirty pages back makes the next write set the
time, but can exceed the capture's timeout. The daemon knows from the first capture which files have writers, and could report that.

**Test.** `tests/known_bugs/scripts/python_map_refork_sees_later_mapped_write.sh`, an expected failure.
