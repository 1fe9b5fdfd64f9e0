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

## Deduplication by name

This part is fixed. Refusing each program that reacts to a repeated name was too strict, so two facts are now combined.
The check runs the first task's records twice in one task, and compares the line count with that of two tasks. Only if
it differs, the command hashes the names of the whole input, and fails at one that two tasks share.

Cost: two more small tasks for an unknown program. For one that reacts, the submitting host decodes the input a second time, and
keeps up to 3 million hashes. Beyond that it keeps those below a threshold, which finds a lane that is given twice, but can
miss a few repeated names. Test: `test_deduplication_by_name_needs_unique_names`, seen to fail on the old code.

The script now takes its limit from the environment. A compiled constant has the same effect: on each input below the
limit, the program equals `cat` in everything that can be observed.

No fix is left to try.
