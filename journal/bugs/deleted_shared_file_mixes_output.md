# Tasks found two states of a shared file, and the job succeeded

Found by testers (models) of files and of clients: `deleted_shared_file_mixes_output`, `file_in_mid_copy_mixes_output`,
`edited_python_module_mixes_output`, `replaced_helper_library_mixes_output` and `retargeted_link_mixes_output`.

**Symptom.** The output mixed records of two states after an optional file was deleted, while a file was being copied, after a module with
bytecode was edited, after a helper's library was replaced, and after a link that blastn resolves itself got another target.

**Cause.** A task's list had only the files that it had opened through libc and that were unchanged at its end. A change during the task
counted as a private copy. Python's sources, resolved links and the dynamic linker's opens were logged only for a resident parent.

**Fix.** A task also logs whether each path that it looks up exists, the directories that it opens, the links that it resolves, the source of each `.pyc` file, and its
libraries: those of a helper at its start, and those from `dlopen` at the exit. The worker adds the hashes of each such directory's names. The
controller fails the job if one task has found a regular file that another has not, or that another's listing lacks. A version counts as
private only if it is later than the worker's.

To spare ordinary work, directories, locks and SQLite's side files do not count, nor does a path that its task has written or has found both
absent and present. A listing matters only for files that some task has read, so new logs are harmless.

A check by the controller alone was rejected: it may lack the mount, and it would fail a job for a deletion after the last use.

**Test.** `tests/files/test_shared_file_changes.py`.

**Cost.** About six system calls for the first lookup of each path in a task's process, a `stat` in the worker, and up to 16,384 lookups and
65,536 hashes in a result. A job now also fails if another process creates a file that later tasks read, in a directory that earlier ones have listed.

Not seen: lookups beyond those limits, the listings that `glob(3)` and `scandir(3)` make inside glibc, and a library from `dlopen` in a process that ends
with `_exit` or `execve`.

A reviewer (a model) found that the first version failed tasks that run Java, since each JVM opens the counter files of all others. Those and `__pycache__` are exempt.
