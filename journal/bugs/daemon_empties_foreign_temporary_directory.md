# The daemon emptied a directory that it had not created

**Found by.** A tester (a model), area `administration`, as a lead.

**Symptom.** With an existing directory as `data_directory`, the first start deleted the files in its `temporary`.

**Cause.** That directory was emptied at every start.

**Fix.** The daemon refuses to start if the directory has such files, but neither a format version nor `forks`.

**Test.** `test_daemon_deletes_no_file_of_an_existing_directory`. It failed on the old code.
