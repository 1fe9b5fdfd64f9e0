# Truncated bgzip input was accepted

**Found by** a tester (a model), area `map_data`, with the script `truncated_bgzip_long_read_fasta_succeeds`. The
documents admitted the case of FASTQ.

**How it showed.** 81 of 200 long reads gave status 0. So did FASTQ that was cut where a block and a record end
together.

**Cause.** A block counted as full from 65,000 bytes, which assumes lines of 280 bytes, and only FASTA was checked.

**Fix.** Without the end marker, the last block must have room for the longest FASTA line or FASTQ record so far. Some
complete files without the marker are refused too, with the command that converts them: about 1% for short reads.
`fasta_cut_at_frame_boundary_succeeds` has a valid archive as its input, and `docs/map.md` states that limit.

**Test.** `RecordParserTest.RejectsBgzfWithoutEndMarkerThatHasNoRoomForAnotherRecord`. Seen to fail with 0.4.0.
