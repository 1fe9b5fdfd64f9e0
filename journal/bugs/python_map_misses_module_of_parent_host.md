# A module of the parent's host silently selected a fallback

Found by a tester (a model), area `pipelines`: `python_map_misses_module_of_parent_host`.

**Symptom.** An item's `except ImportError` ran, and `map` returned other values than a plain run.

**Cause.** The import guard raised only if the whole directory was missing.

**Fix.** It raises if the clone does not find a module that the parent has listed. The listing now has only modules and directories, and
includes the current directory.

**Test.** `test_module_that_only_the_parent_has_found_is_no_import_error` in `tests/pool/test_python_map_parents.py`. It failed on the old
code.

**Review.** `python_map_refuses_import_named_like_data_directory` (area `review_jobs`): a missing directory `csv` blocked the standard module. A
directory without `__init__.py` now counts only if nothing else has that name, and changed directories are listed again.
