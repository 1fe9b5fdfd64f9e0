# A lost job left its collected files

Found by a tester (a model), area `history`.

**Symptom.** After the pool had ended an attached job, `DIR/.flockfork-map-files` stayed, and the same command was refused.

**Cause.** Only the local cleanup process knew that directory.

**Fix.** The record has its path and identity, and the pool deletes it with the partial output. A job writes through a descriptor of it, so that one that resumes cannot write into a later job's.

**Cost.** The files stay if the pool does not reach them, or if the job is `unknown`.

**Test.** `test_kill_deletes_the_collected_files_of_a_paused_map`.
