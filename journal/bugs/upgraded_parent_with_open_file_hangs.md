# A parent that `3e673cad` had stored hung after the upgrade

Found by a tester (a model) of the operator's tools. It was a regression of the check for a file's second copy.

**Symptom.** The parent had a file of its first host open, as bowtie2 has its index, and that host was retired. Its jobs succeeded before the upgrade, and stayed queued after it.

**Cause.** Each restore looks up the paths of the open files. Only a new capture stores those answers, so the restore waited for the absent host.

**Fix.** The daemon marks the descriptor of such an image when it opens it, and the restore omits those lookups. Its clones lack that check, as they did before.

**Test.** `DescriptionMigrationTest` covers only the mark. The tester's two scripts ran a real upgrade, and pass. The stored fixture has no open file.
