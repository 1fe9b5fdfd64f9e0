# The replacement of a slow connection uses up the retry timeout

Found by a tester (a model), area `storage`.

**Symptom.** An upload that takes over 2 minutes fails at its first broken connection, or with "the connection is too slow".

**Cause.** A replacement counted as a failure. On a link below 1 MB/s, a process's first upload is replaced after 3 s, which started the retry timeout.

**Fix.** A replacement neither starts nor checks that timeout. The budget of repeated bytes limits replacements.

**Test.** `SlowUploadIsRepeatedRegardlessOfTheRetryTimeout`.
