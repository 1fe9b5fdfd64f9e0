# A reused inode made an interrupted job succeed

Found by a tester (a model), area `history`.

**Symptom.** On a file system without birth times, a job was interrupted while its daemon was down. Another job's output got the freed inode, and the pool recorded the first as `succeeded`.

**Cause.** The record of a job that has not reported the end of its output has only the inode.

**Fix.** With the staging directory gone, an inode alone counts only if the job's report says that it has succeeded. Otherwise the job is `unknown`.

**Cost.** On NFS, a job without `--report` that commits while its daemon is down is `unknown` instead of `succeeded`.

**Test.** `test_inode_alone_does_not_prove_the_commit`.
