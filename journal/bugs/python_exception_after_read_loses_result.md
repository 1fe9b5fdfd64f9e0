# Python's finalizer marked unsaved results as collected

Found by a tester (a model), area `review_storage`. Scripts: `python_exception_after_read_loses_result`,
`python_function_exit_after_read_loses_result`.

**Symptom.** A parent read a result, failed to save it and exited 1, and retention deleted the result.

**Cause.** `Cluster.__del__` closed the handle, which means success.

**Fix.** It leaves the handle open at the interpreter's exit, and keeps those of the last eight dropped
clusters whose results were read, so the exit status decides. Keeping all would leak a daemon thread for each
fork of a long-running program.

**Test.** `test_results_are_collected_only_if_the_python_parent_succeeds`. It fails on 0.4.0 (seen).

**Second find**, by a tester (a model) of area `operator`: `python_dropped_cluster_lets_unsaved_results_expire`. The first fix applied only after a
join, so a function that read each result at its clone's message still lost them. Now every dropped cluster that has read a result is kept.
Its clones, if they still run, see the parent's end only at its exit or eight such clusters later; `close()` ends it at once. The same test has
that case, and failed on the old code.
