# The digest did not determine the bytes

Found by a tester (a model), area `cluster` and area `operations`. Scripts:
`superseded_attempt_overwrites_result`, `range_read_returns_blocks_of_another_replica`.

**Symptom.** A superseded attempt replaced a confirmed replica with other bytes. A range read returned blocks
of another file.

**Cause.** The digest hashed only CRCs, which are equal for all records that end in their own CRC. No read
checked it.

**Fix.** Replica format 3 stores the SHA-256 of each chunk, and the digest covers those. Every read checks
both. A file of format 1 or 2 is checked whole at its first read, and its hashes are then cached; repair keeps
its format. Hashing the compressed bytes would save the server's decompression, but would tie the digest to
the compressor. Cost, not measured: each write and read hashes every byte, and the serving host also
decompresses. The data directory gets version 3 with its first such replica, and 0.4.0 then refuses it.

**Test.** `ResultsThatEndInTheirOwnChecksumHaveDifferentDigests` and
`RangeReadDetectsIntactBlocksOfAnotherResultInEveryFormat`. The second fails with the fix disabled (seen).
`test_results_of_an_earlier_release_are_moved_and_restored` covers the old formats.
