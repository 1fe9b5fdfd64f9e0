# bowtie2's `--un /dev/stdout` bypassed the output

Found by a tester (a model), area `clients`.

**Symptom.** The reads went to the standard output of `map` instead of `--output`, with status 0.

**Cause.** The command writes that file itself, and refused only `/dev/fd/N` and paths in `/proc`.

**Fix.** It refuses `/dev/stdout` too.

**Test.** `test_read_file_on_standard_output_is_refused`, seen to fail on the old code.

**Other names** (`bowtie2_reads_on_dash_miss_output`, found by a tester (a model), area `rmemory`). `--un -` and `--al -` created a file named `-`,
and `/dev/./stdout` or a link passed the comparison of the text. These are now refused too; the test's three new cases were seen to fail on the old code.
