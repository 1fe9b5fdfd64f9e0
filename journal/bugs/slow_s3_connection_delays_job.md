# One slow connection delays a job

Found by a tester (a model), area `storage`.

**Symptom.** A connection of 50 kB/s is never replaced, although all others are fast.

**Cause.** Any byte counted as progress, and the newest idle handle was always used first.

**Fix.** A connection far below the server's usual rate is replaced, within a budget. Ranged reads resume. See [the design](../http-client.md).

**Test.** `SlowDownloadIsRepeatedOrLeftToTheCaller`, `SlowUploadIsRepeatedRegardlessOfTheRetryTimeout`, `ServerThatIsSlowOnAllConnectionsSucceeds`, `BrokenReplyIsResumedAtItsEnd`.
