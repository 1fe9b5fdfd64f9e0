# A collision of temporary names failed the job

**Found by** a tester (a model), area `review_map`, with the script `temporary_name_collision_fails_job`.

**How it showed.** Perl's tasks drew equal names, and a job failed now and then. 0.4.0 did not.

**Cause.** The fix of `private_output_directory_counts_as_temporary` passed `mkdir` of an existing entry to the kernel
without recording it. If another task deleted the entry in between, the call succeeded.

**Fix.** The guard answers `EEXIST` itself.

**Test.** `FileOutputPolicyTest.AnswersCreationOfExistingTemporaryEntryItself`, which needs the new decision to compile.
The script was seen to fail before the fix.
