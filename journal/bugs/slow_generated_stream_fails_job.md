# A slow generated stream fails a job

Found by a tester (a model), area `storage`.

**Symptom.** A job fails on a stream below 1 MB/s that has a `Content-Length` and other bytes in each reply, such as the time in a gzip header.

**Cause.** The slow connection was replaced, and a new download must repeat the delivered bytes.

**Fix.** A stream without `ETag` and `Last-Modified` keeps its connection.

**Test.** `SlowStreamWithoutAVersionKeepsItsConnection`.
