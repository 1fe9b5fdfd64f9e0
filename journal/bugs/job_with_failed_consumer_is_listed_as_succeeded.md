# A job that failed after its last output was listed as succeeded

**Found by** the list of known bugs of 0.4.0, without a script.

**How it showed.** `map` could not write or merge its last outputs and exited with status 1, while `flockfork wait` gave
0.

**Cause.** The queue was complete as soon as the command had taken the outputs.

**Fix.** The queue of `map` also awaits a confirmation, which follows the output's `fsync` and the commit of the merged
files. Cost: the clones stay for that time, unless other forks wait. A wrapper script that fails later still leaves a
succeeded fork. Covering it would hold a host and the snapshot for as long as the script runs, and deadlock a script
that starts another job; changing the state afterwards would break FORK-9.

**Test.** `test_fork_fails_if_the_last_output_cannot_be_written` in `tests/pool/test_map.py`. Seen to fail with 0.4.0.
