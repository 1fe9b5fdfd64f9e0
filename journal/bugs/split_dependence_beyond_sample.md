# Open: dependence on the cuts beyond the sample

Found by a tester (a model), area `documented`. Scripts: `split_dependence_beyond_sample`.

## Symptom

An awk script that removes repeated names, or stops printing after 40,000 lines, passes the check, and the job has
20,000 lines for 10,000.

## Cause

The check runs the first records only.

## Fix

None is possible for an unknown program, short of refusing all of them. `NR <= N` behaves like a correct filter in each
run of fewer than N lines, and N can be anything below the input's size. Only a run over the whole input shows it, which
is the plain run that `map` exists to avoid.

| Partial measure | Verdict |
|---|---|
| A larger sample, or the numbers in script files as its size | Passes this script, and moves the limit only |
| Duplicates with unchanged names in the sample | Finds deduplication by name, but refuses each script that keeps reads in a dictionary, which is right for unique names; `test_split_independent_program_needs_no_option` has one |

## Test

The script remains as an expected failure.

Two parts were closed later. The sample grows beyond the numbers that a script file compares a value with, as it does
for an inline script, and profiles know the limits and whole-input modes of `head`, fastp and vsearch.
`test_late_read_limit_is_refused` failed before. Deduplication by name, and limits above 400,000, remain.
