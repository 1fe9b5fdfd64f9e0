# Ctrl-C during `fork` ran the parent's code in clones

Found by a tester (a model), area `clients`: `python_clones_run_parent_code_after_ctrl_c`, `python_interrupted_fork_leaves_clones_running`.

**Symptom.** Four processes ran the code after the `with` block. An interrupted queued fork left its clone running without a handle.

**Cause.** The interpreter's pending signal is copied, and raised before any code guarded the clone or owned the handle.

**Fix.** One `try` covers the library call and what follows. On an exception a clone exits with status 1, and the parent kills the clones
and closes the handle.

**Test.** `test_interrupted_fork_raises_only_in_the_parent_and_leaves_no_clone` in `tests/pool/test_python_package.py`. It failed on 0.4.0.
