# A job deleted its input, and then failed

Found by a tester (a model) of the clients.

**Symptom.** The output's disk was too small. The program, or its wrapper script with `set -e`, deletes its input at the end. A plain run fails first. `map` deleted the reads, and then failed with `ENOSPC`.

**Cause.** The parent applied its tasks' deletions, and the wrapper continued, while the output's last part was only in memory.

**Fix.** A program without a wrapper exits, and thereby deletes, only after the commit. Before a wrapper continues, all bytes so far of an output file are durable.

The first version also deferred the exit beside a child that had the standard output. A reviewer (a model) showed that the wait for that child then ignored signals, and its late output was missed.
A search among its children then missed orphans. Such a program now counts as having a wrapper (`test_program_that_deletes_a_file_keeps_the_late_output_of_its_child`).

**A failure after the wrapper's deletion.** The commit must follow the wrapper, which can add output or fail the job. So a later step of the script, a `kill`, the last part in S3, the index or the commit
could still fail a job whose input was gone. `map` now copies such an input back from the descriptor that it has held since the start. The cleanup process has a duplicate of it, for SIGKILL.

A reviewer (a model) then showed these:

| Find | Fix |
|---|---|
| A program that bypasses the shim has no fork point, so the wrapper ran to its end unguarded | The inputs are also retained from the program's start to its fork point, at first with `O_PATH` |
| After a refusal, the wrapper continued until the cleanup reached it | It is killed before the refused process gets its reply |
| A step under `timeout` outlived the job, and deleted the input later | The groups of the command's descendants in its session are killed too, except after SIGKILL of `map` |
| A killed `rm` finished its slow deletion after the check | The check first takes the directory's lock. Only the reviewer's script tests this |
| The cleanup process checked 100 ms after SIGKILL, and restored what the caller had deleted by then | It checks first, and at once, and copies last, when the partial output has freed its space. A caller that is faster still gets the file back. Only the reviewer's script tests this |
| After the loss of the parent process, a script without `set -e` continued while the tasks ran | The files stay retained during that wait, and count if the parent is lost |
| The check of an input on a hung mount kept SIGTERM from ending `map` | Until the script continues, the descriptor's link decides. Later, the check is left to the cleanup process after 3 s, although a FUSE server that has taken the request still delays the exit. Only the reviewer's script tests this |
| The submitter of a detached job runs the program unguarded | It has the guard too |
| A copy that could not get the group had mode 0600 | It keeps what group and others shared |

| Rejected | Why |
|---|---|
| Linking the descriptor | Linux links no file without a name |
| A hard link before the wrapper continues | It moves the change time, which fails other jobs that read the file. `gzip` refuses a file with two links, and `rm -r` deletes both |
| Publishing first | A failed job would have an output |
| Restoring what was deleted while the tasks ran | A user who deletes a directory and then kills its job would get the reads back |

**What restoration cannot cover.** [The results are kept](failed_wrapper_loses_overwritten_input.md) in most of these cases. No descriptor keeps bytes that the script overwrites or truncates, an object in S3, or a file that another client of a file server deletes. None outlives its host, or a SIGKILL of
the cleanup process too, or one of `map` before the fork point. A step with its own process group can delete the input later if it is an orphan, or after SIGKILL of `map`. The copy needs room beside the deleted file or in `TMPDIR`.

**Cost.** With a wrapper, the last part is written twice. Such a failed job exits only after the copy.

**Test.** `test_input_is_deleted_only_if_the_output_fits`, `test_failed_job_restores_the_input_that_its_wrapper_has_deleted`, and those that follow it in `tests/map/test_map_side_effects.py`.

**A detached submission.** A reviewer found that it restored nothing after SIGTERM, or if the program deleted the input and then reached its fork point. It now schedules the restoration,
and checks after the load whatever its outcome. The tests are `test_killed_submission_restores_…` and `test_submission_keeps_the_input_…`. The message says that the job has failed even if it is then accepted.
The first version also copied an input that the user had replaced during the load, as a further reviewer found: `test_submission_copies_no_input_that_is_replaced_while_loading`.

**Slow deletions.** The shortcut through the descriptor's link missed an `unlink` that a file server had not yet answered. After the loss of the parent process, the full check now runs. Only the
reviewer's script, with a slow FUSE server, tests that. Before the fork point the shortcut stays, and so does that loss, which has no test: without it, a hung input mount keeps SIGTERM from ending any job that is loading.
