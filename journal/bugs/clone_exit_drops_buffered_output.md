# A clone's exit dropped buffered output

Found by a tester (a model), area `clients`: `clone_exit_drops_buffered_output`.

**Symptom.** A clone left a file open, and succeeded with 647 of 1,000 rows.

**Cause.** The end of the `with` block calls `os._exit`, and flushed only the standard streams.

**Fix.** If a regular file is open for writing, the clone flushes its `io` buffers and C streams, and closes compressors, archives, pysam and h5py files. An error fails the attempt. `Py_FinalizeEx` was rejected: it would run the finalizers of the parent's objects, which delete the parent's temporary files. Such a clone fetches the containers that it has not frozen.

**Test.** `test_clone_completes_the_files_that_it_leaves_open` and `test_clone_fails_if_an_open_file_cannot_be_completed`.

Buffers of other native code stay unwritten, as after `multiprocessing.Process`.

A tester (a model), area `python`, found that the first version missed xopen, `pysam.BGZFile` and zstandard, and that the clones of `map` completed their files after the call had returned, over later contents.
Any object with `write` and `close` that holds such a descriptor is now closed, and `map` completes nothing, like `multiprocessing.Pool` (`test_clone_writes_no_buffer_after_the_call`).

A tester (a model), area `clients`, found two more gaps. `tests/python/test_clone_output_files.py` has their tests.

- A commit makes a clone final, so the parent read 1,122 of 2,000 rows before the clone's exit had flushed them, and a failed flush went unnoticed. A commit now flushes first. It cannot close the files,
  which the clone may still use, so a compressed file lacks its end until the exit. Making the parent wait for the exit was rejected: a clone may keep running after its commit.
- The search missed an HDF5 file of which only a dataset was held, a subprocess's standard input, and shelves. It also closed the descriptor of a tar stream twice. Wrappers are now closed before what they wrap.
  A `dbm.dumb` database holds no descriptor, so a clone can inherit one. It is left to the parent, whose index the clone would overwrite.

A tester (a model) then showed four regressions of that version. Treating pipes like files hung the commit and the exit behind a thread that was blocked in a write, and closed asyncio's transports, which raised.
Pipes are now only flushed, only at the exit, and not behind another thread's lock. A file that another thread closed during the commit raised, and an inherited read-only shelf was written.

The next tester showed that this had lost a gzip file's and a C stream's data on a pipe again. Both are now completed in the same way (`test_compressor_and_c_stream_on_pipes`).

That tester also noted that a clone failed if it opened a shelf with `"r"` and `writeback=True`, read an entry and left it open. An explicit `close` raises too, but a plain run's exit ignores that.
Such a shelf is now left alone. A `dbm` object shows its mode only by its error for the deletion of an absent key, so the clone tries one. Ignoring every error of a shelf would hide a full disk.
`test_own_read_only_shelf_fails_no_commit_or_exit` failed on the old code. It has `dbm.ndbm` and `dbm.dumb`; the error texts of `dbm.gnu` and `dbm.sqlite3` were not run.
