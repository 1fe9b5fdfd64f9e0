# The check of libraries' buffers failed harmless items

Found by a tester (a model), area `review_clients`: `python_map_reports_writes_that_no_item_made`,
`python_map_refuses_sqlite_temporary_table`.

**Symptom.** A temporary SQLite table, a counter in an object with a file, and `fflush(NULL)` each failed the task.

**Cause.** The [comparison](python_map_loses_writes_in_library_buffers.md) took every change for a write.

**Fix.** SQLite is asked whether the main database has a write transaction. Counters matter only beside a compressor. The parent's pending
bytes of a write-only C stream are dropped in the clone.

**Test.** `test_changes_beside_an_output_are_not_taken_for_writes` in `tests/pool/test_python_map_parents.py`. It failed before the fix.
