# Mate files that were out of step gave another output than a plain run

Found by a tester (a model).

## Symptom

With one record missing from the start of the second file, `map` exited 0, and records at the cuts differed from those of minimap2 alone.

## Cause

minimap2 interleaves the files and pairs adjacent records of one name. A cut separated those. Names were compared only at the start of a lane.

## Fix

Each task compares the names of all its pairs before the program starts, and fails the job on evidence that the files are out of step: a name in another pair of the other file, or
equal names beside unequal ones. The second rule finds a swap across a cut.
A last character that all names of an input share, as in `.1` and `.2`, is omitted, since it hid every shift of such files.

## Rejected

- Requiring equal names refuses mates with unrelated names, which bowtie2 accepts.
- A hash of each name in the scan's summaries would not compress, and all of them pass through the controller.
- Reading the names at each cut makes the controller decode a block for each task.

## Limits

A task of one pair has no evidence. So a shift passes if every task has one pair, which needs a few reads of more than 5,000 bases each.
A shift from the first record on by more than the largest task passes too, and gives the output of a plain run.

## Test

`test_mates_that_are_out_of_step_are_refused`, `MateNameCheckTest`.
