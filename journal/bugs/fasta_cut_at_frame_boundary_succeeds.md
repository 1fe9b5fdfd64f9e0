# FASTA that was cut at a frame boundary was accepted

Found by a tester (a model), area `followup_map`.

**Symptom.** Part of the reads gave status 0.

**Cause.** The truncated archive is valid.

**Fix.** Compressed FASTA is refused if it ends inside a line after a multiple of 128 KiB or 100,000 bytes. That also
refuses one in about 57,000 complete files without a final newline. A cut at a line end has the very bytes of a complete
file, so no fix is possible for it.

**Test.** `RecordParserTest.RejectsCompressedFastaThatEndsInsideALineAtAFrameSize`, which was not run on the old code.
The remainder is `fasta_cut_at_line_end_succeeds`.

That script shows with `cmp` that its truncated input equals another, complete input, which `map` has to accept.

No fix is left to try.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
