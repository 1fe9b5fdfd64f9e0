# A clone could not restart on a host that had a later fork's image

Found by a tester (a model), area `memory`.

**Symptom.** A parent with mostly shared memory and an open file forked twice. A restarted clone of the first fork failed with "mmap of the image failed".

**Cause.** The second image had taken over the first one's backing file. The host reopened the first all the same, because 15/16 of its pages were outside that file.

**Fix.** An image that needs a file and has none is replaced, not reopened.

**Test.** `ImageCacheTest.GenerationWhoseFileALaterOneHasTakenCanBeReopened`, which failed on the old code. Its first version passed there: without a page of an open
file, the second fork removes the first image.
