# A task finds `nonexistent/..` in a missing working directory (open)

Found by a tester (a model), area `rmemory`.

**Symptom.** On a host without the working directory, a task's `test -d nonexistent/..` succeeds, unlike in a plain run, and `map` exits 0.

**Cause.** The shim redirects each path that names the working directory after lexical normalization. It cannot know which subdirectories the parent's host has.

**Fix.** None was built. Refusing such paths would make `test -d subdirectory/..` wrong, which is right now. An exact fix needs a new kind of entry in the task's
file log and in the comparison with the parent, for a directory that the parent's host must have.

**Test.** `tests/known_bugs/scripts/path_through_nonexistent_directory_is_found.sh` exits 1, and its control 0.
