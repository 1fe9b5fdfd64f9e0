# A stale last part was published

Found by reading the code, and reproduced by a tester (a model) of storage.

**Symptom.** On a bucket that announces encryption, a job with task files exited 0 without the wrapper's last line, if its first write of the last part arrived late.

**Cause.** The job wrote that part before and after the trailer, and the commit adopted whichever ETag the server listed.

**Fix.** An upload's last part is written once, after the trailer. The commit adopts an ETag only with the expected size.

**Test.** `test_part_has_one_content_beside_task_files`.

**Cost.** None.
