# Edited script hides item exception

Found by a tester (a model), area `clients`.

**Symptom.** The user saves the running script, which is on a served path. An item then raises ValueError. The package's own traceback formatting opens the script, which fails the attempt, so the parent gets CloneFailedError instead. The item opens no file.

**Cause.** `traceback` and `warnings` open the source of each frame.

**Fix.** A clone formats its traceback without sources, and the parent adds the lines. `map` also loads the main script into `linecache` before it forks, for warnings.

**Test.** `test_saved_script_hides_neither_an_exception_nor_a_warning`.

**Cost.** The traceback has no carets. A warning from another module that was saved during the job still opens it, and fails the attempt.
