# Clones shared the files that were named after the process ID

Found by a tester (a model), area `clients`.

**Symptom.** After `import numpy`, the clones of `flockfork.fork` committed each other's `scratch.PID`.

**Cause.** OpenBLAS starts its workers when it is loaded, and any other thread made the clones keep the parent's ID.

**Fix.** If the start routine of every other thread is in OpenBLAS, the main thread gets a new ID and the workers keep theirs.
`flockfork.fork` ends numexpr's workers, which `import pandas` starts, for the duration of the call. See [the design](../fork-detection.md).

**Cost.** With numexpr, the parent and each clone start its workers again. After `import pandas`, a fork of two clones took 162, 154 and 155 ms before the change,
and 175, 143 and 149 ms after it, on a loaded machine. Daemons of earlier releases reject such a descriptor.

**Test.** `tests/python/test_clone_model.py`, which failed on the old code.

## Other threads

A program can both compare the ID with a stored one, as a thread pool does, and name a file after it. No value of `getpid` is right for both uses, so only the collision itself can be refused.

**Fix for Python's `open`.** In a clone that keeps the ID, a truncating `open` of a file whose own name contains the ID first sets an extended attribute with the IDs of the fork and the clone. Another clone of that fork gets
`FileExistsError` before it has truncated the file. Lock files, which clones share on purpose, are exempt by name. Files of one clone, of a restarted attempt or of an earlier fork, and appends, are unaffected. A lock instead of the attribute would need an open descriptor,
which keeps a deleted file's space, and on NFS its directory.

The first version replaced `builtins.open`. A tester (a model) showed that a reference from before the fork was then no longer `open`, and could not be pickled. An audit hook does the check now.
It must create the file in order to mark it, so it leaves out `os.open`, whose permissions it is not told. Nor does it see an `opener`, and that tester got a file with mode 644 instead of 600.
So the hook removes its file again if the same call goes on to an `os.open` of that path. An opener that opens another path leaves an empty file.

**Cost.** Such a file keeps the attribute, and each audited event of those clones calls the hook: `id` took 83 ns instead of 17 ns. A job whose clones all truncate one log or other file that is named after the ID now fails.

**Test.** `test_clones_with_one_process_id_do_not_share_a_file_named_after_it`, which failed on the old code.

**Open** (`threaded_clones_mix_scratch_files.sh`, an expected failure): files that native code, `os.open`, an opener or a child process creates, a directory that is named after the ID, which the parent may have made for all clones, a collision with the parent, an ID below 300, and file systems without user attributes.


| Option | Verdict |
|---|---|
| A new ID beside any thread | Release 0.5.0 did that, and numexpr [computed wrong values](thread_pool_computes_wrong_values_in_clones.md). Any pool can test the ID |
| Give `os.getpid` an alias | Not built. `os.kill(os.getpid())`, `/proc/PID` and the assertions of `multiprocessing` would fail |
| Fail the creation of a file whose name contains the ID | Not built. It fails `part7` in a container whose process is 7, and shared logs that are appended to |
| Set the attribute for every program, from the seccomp listener of `map`'s tasks | Not built. A process can have only one listener, so such a clone could not use its own, and each `open` would wait for the daemon |

**No fix is left while the clones keep the parent's threads,** since only a guess tells which use of the ID a call serves. `FF_FORK_CALLING_THREAD` is the other design: a `fork(2)` child with a new ID and no other threads. Making the caller choose the model
would end the silent case, and break programs that work today. A private view of shared scratch directories would help too, and end the sharing of files through them.
