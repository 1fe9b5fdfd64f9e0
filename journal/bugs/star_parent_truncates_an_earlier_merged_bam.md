# STAR's parent emptied an earlier job's BAM file

**Found by** a tester (a model), area `map_programs`, with the script `star_parent_truncates_an_earlier_merged_bam`.

**How it showed.** A job with `--file-prefix`, or a restart of `serve`, left `Aligned.out.bam` with 0 bytes.

**Cause.** STAR opens its outputs with `O_TRUNC` before its fork point.

**Fix.** The parent's policy lists the merged paths. Where one exists, the shim answers such an open with a file in
memory, which tasks continue like any file that is open at the fork point. Renaming the file to `NAME.stale` was
rejected, since the job does not name it; so was moving it aside during the load, which a kill would not undo.

**Test.** `test_parent_of_star_keeps_earlier_merged_files` in `tests/pool/test_map_mergers.py`. Seen to fail with 0.4.0.
