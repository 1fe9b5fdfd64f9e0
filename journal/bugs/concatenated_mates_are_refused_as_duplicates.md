# Concatenated mates were refused as duplicates

Found by a reviewer (a model), as a regression from the check of repeated names in `split_dependence_beyond_sample.md`.

**Symptom.** For `cat r1.fq r2.fq` with headers such as `@name 1:N:0` and `@name 2:N:0`, a program that keeps its reads by the whole header, or by name
and sequence, was refused, although its output was that of a plain run.

**Cause.** The sample showed that the program reacts to a repeated record, and the job then compared only the names.

**Fix.** The sample is repeated twice more: with another first character in the header's second field, and with another last base. A part whose change
ends the reaction is compared together with the name. If the program rejects or filters out the changed records, that part is not
compared, so doubt still leads to a refusal. So do headers that differ only in a later field.

Cost: six more small tasks, only for a program that reacts.

**Test.** `test_concatenated_mates_are_no_duplicates_if_the_program_tells_them_apart`, seen to fail on the old code.
