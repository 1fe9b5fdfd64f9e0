# A result held a byte that was written after the fork

Found by a tester (a model).

**Symptom.** A clone exited, and its child then copied a byte of an inherited file to standard output. The parent had rewritten the file meanwhile, and the result had the new byte.

**Cause.** Reopened files were checked at the clone's exit. Standard output is committed later, once its last writer has closed it.

**Fix.** The files are checked again between the end of the output and the write of the ledger. A task process had the same gap, by reading: its outcome waits for its
background processes. It is now checked after them. `ff_commit_result`, task outputs, task failures and messages were already checked after their last byte.

**Test.** The case `late_output` of `test_later_write_to_a_reopened_file_never_counts` fails on 0.5.0.
