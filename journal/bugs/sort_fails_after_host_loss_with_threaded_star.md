# A host's loss failed `--sort` of a random aligner

**Found by** a tester (a model), area `followup_map`, with the script `sort_fails_after_host_loss_with_threaded_star`.

**How it showed.** The job failed with the advice to fix a seed that was fixed.

**Cause.** Recomputed records can cross the bounds of ranges that are already written.

**Fix.** The command truncates the temporary file, starts a new index, and merges all ranges again. A FIFO, which the
script uses to time its fault, cannot be rewound, so that job still fails and names this cause. Only a second copy of
every run could save it.

**Test.** `test_output_file_is_written_again_after_different_alignments` in `tests/pool/test_map_sort.py`. Seen to fail
with 0.4.0.

**Second fix.** If an option is known to make the aligner random, the output for a FIFO is completed in a temporary file
first. That costs the output's size on the submitting host, and the overlap with the reader, so other programs still
stream, and fail rather than mix two runs: `sort_fails_after_host_loss_with_random_program`. Test:
`test_stream_of_random_aligner_survives_loss_of_a_host`. Seen to fail on the old code.

**Third fix.** That script is fixed. The temporary file is also used if the split check has seen records vary between equal
runs, or was skipped for an unknown program. If its disk becomes full, the job streams the rest, so that no job needs more
space than before. Test: `test_stream_of_unknown_random_program_survives_loss_of_a_host`, seen to fail on the old code.
Randomness that the sample does not show remained.

**Fourth fix.** No sample proves that a program is deterministic, so the temporary file is used for every command that no profile vouches for. That costs those
programs the overlap with their reader, and the output's size in `TMPDIR`. Test: `test_stream_survives_loss_of_a_host_if_the_sample_shows_no_variation`.
The tests that time a fault in the merge by a FIFO now give `awk` a profile, so that their merge still streams.
