# A malformed header line repeated among the records

Found by a tester (a model), area `clients`. Script: `unknown_header_line_repeats_in_output`.

**Symptom.** With `bwa mem -H '@CO lane 1'`, that line and the `@PG` line after it appeared once for each task.

**Cause.** The header ended at the first line without a known tag and a tab.

**Fix.** `OutputMerger` refuses to merge a task whose SAM header is followed by a line with `@`, which no valid record starts with.
Accepting further tags was rejected, since FASTQ output can start with any. A rule for `-H` in the profile would miss header files and other programs.

**Cost.** Reads whose names start with `@` can fail a job with SAM output, unless it has `--header-lines`.

**Test.** `RefusesHeaderWithMalformedLine`. It fails without the check (seen).

**The first line.** A reviewer found that the whole header still repeated if its first line was the malformed one. A known tag before a space is now refused there too.

**A first line with an unknown tag** looks like the start of FASTQ output, and the controller saw only 8 bytes of a task's body. But the second line of a FASTQ record never starts with `@`. So a body is refused too if its leading
lines with `@` include a valid header line within 64 KiB, and the worker sends the body's start up to that line. `test_header_whose_first_line_has_an_unknown_tag_is_not_repeated` failed on the old code.
