# A killed job replaced its merged files

The README listed that they could remain. A tester (a model) of commits showed that earlier files were also replaced.

**Symptom.** After `kill` during the commit, the output was the earlier one, and the merged files were the killed job's.

**Cause.** Merged and collected files were renamed before the output.

**Fix.** They are staged and recorded like the report, and follow the output's commit. Whoever fences the output then publishes or deletes them. A wrapper
that continues needs the merged files earlier. For it, the earlier file stays under a hidden hard link until the commit, and a failure restores it.
The scripts `bowtie2` and `hisat2` need no merged file, so theirs follow the commit.

The backups were first kept beside the merged files, with an empty directory for an absent one. A tester (a model) of this change found that a wrapper's
`rmdir` of that directory then failed, and that its `mv` or `tar` kept the earlier run's files. They are now beside the output, which has a hidden entry anyway.
The same tester found that a restored file kept the index that the failed wrapper had made, which is now deleted.
If the output was a stream, in S3 or on another file system, there was then no backup. The earlier file is now copied in that case, beside the output or into `TMPDIR`,
which costs its size. A link there would be cheaper, but would open it to users who cannot enter its directory. Without space, the link is beside the file after all.
`test_failed_wrapper_restores_a_merged_file_far_from_the_output` shows it.

The first version sent the record of such a file only after the previous update was stored, so a stopped `map` could leave it unknown to `kill`.
A hard link to the *new* file would have pinned its inode more simply, but `gzip` refuses a file with two links.

The old indexes of the output had the same weakness: a controller that was stopped between hiding them and the rename left the earlier output without
them, and a resumed one could hide its successor's. They now move into the staging directory, whose removal fences that, and a successor moves them back.

**Cost.** A wrapper's failure no longer leaves the new content in a merged file that existed before. Indexes of such a file are not restored.
An attached job with further files waits for one write to etcd before its commit, for at most 1 s.

**Tests.** `tests/jobs/test_file_publication.py` stops a job before each of its calls that change a directory, and applies `kill`, `remove`, a crash
or a pause. `test_failed_wrapper_restores_the_earlier_merged_files`, `test_wrapper_finds_only_the_merged_file`.
