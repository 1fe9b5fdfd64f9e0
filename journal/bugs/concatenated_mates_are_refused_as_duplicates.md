# Open: concatenated mates are refused as duplicates

Found by a reviewer (a model), as a regression from the check of repeated names in `split_dependence_beyond_sample.md`.

**Symptom.** For `cat r1.fq r2.fq` with headers such as `@name 1:N:0` and `@name 2:N:0`, a program that keeps its reads by the whole header, or by name
and sequence, is refused, although its output would be that of a plain run.

**Cause.** The sample shows that the program reacts to a repeated record, and the job then compares only the names.

**Attempt, reverted.** The sample was repeated twice more: with another first character in the header's second field, and with another last base. If
such a change ended the reaction, that whole field or sequence was compared together with the name.

A reviewer (a model) found that this gave a wrong answer: `dedup_by_mate_number_keeps_duplicates`. A program that deduplicates by name and mate number
reacts to the first character, but takes `1:N:0:A` and `1:N:0:C` for duplicates. The job took them for different records, and exited 0 with both.
One changed byte does not show which other bytes the program compares. The old bug is only a refusal, so the attempt was reverted.

**Tests.** The script of this name is an expected failure. `test_deduplication_by_name_and_mate_number_is_refused` fails with the attempt.
