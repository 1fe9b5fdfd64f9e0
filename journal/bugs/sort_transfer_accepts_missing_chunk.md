# A transfer of `--sort` was complete with its last chunk

Found by a tester (a model), area `map_data`, by reading the code. No job was seen to lose a chunk.

**Cause.** Messages arrive at most once, but the receiver compared only the last chunk's end with the size. A gap stayed as
zeros, which only the merge's checksums could find.

**Fix.** A chunk must start where the previous one has ended. Otherwise the run file counts as lost, and its tasks run again.

**Test.** `RangeFetchTest.TransferWithMissingOrRepeatedChunkIsLost`. It was not run on the old code, where the class was private.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
