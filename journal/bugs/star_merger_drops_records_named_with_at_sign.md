# The merger of STAR's SAM file dropped reads whose names start with `@`

Found by a tester (a model).

**Symptom.** `Aligned.out.sam` had 2,013 of 2,018 records, with status 0.

**Cause.** A header line had three definitions: any `@`, `@` with a tab as the fourth byte, and the five tags of the specification. The merger used the first, and removed each task's leading records with its header.

**Fix.** All code uses the five tags, so such records are kept as in a plain run. The parser refuses the five names that would remain ambiguous.

**Test.** `test_merged_sam_file_keeps_reads_whose_names_start_with_an_at_sign`, and `RefusesReadWithTheNameOfASamHeaderTag`.
