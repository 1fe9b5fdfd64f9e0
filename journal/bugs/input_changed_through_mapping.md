# A later lane changed through a mapping unnoticed

Found by a tester (a model) of the stated limits.

**Symptom.** A program changed the second lane through a dirty shared mapping while the job ran. The job succeeded with the later bytes.

**Cause.** The writeback that makes the next such write set a timestamp came at the lane's first read, long after its timestamps were
recorded.

**Fix.** A lane that may have a writer is written back, or on tmpfs checksummed, when it is opened.

**Test.** `CheckedFileReaderTest`. A first test with a whole job passed on the old code too, probably since the job read ahead.

**Cost.** That work now precedes the job for such lanes, which include those of other users.
