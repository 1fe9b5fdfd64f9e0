# Two replicas with different damage were combined only by whole chunks

Found by testers of the store and of memory (models).

**Symptom.** One replica of a result or image lacked its last byte, and the other had one wrong bit. It was lost. So it was with a
wrong header or hash, or two wrong blocks in one chunk.

**Cause.** The reader finds the hashes and the table from the file's end, and rejected the whole file or chunk.

**Fix.** Replicas have equal bytes, so a host reads both files raw and takes each block whose checksum is right. A compressed
chunk's size comes from its zstd frame, and the digest verifies the whole. This replaces the combination of formats 1 and 2.

**Attempts.** A more tolerant reader was rejected: without the table, one damaged compressed chunk hides the offsets of all later
ones.

**Cost.** The first read waits for the whole copy. Damage to the same block of 64 KiB in both files is still a loss.

**Test.** `CombinesACorruptReplicaWithOneThatHasAnyOtherDamage`.
