# bwa mem equal to one plain run

## Problem

bwa mem hashes a read's ordinal number to break ties. Each task counted from 0, so 2 to 4% of the reads of a simulated genome with repeats moved.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Feed the task as many empty reads as precede it | Quadratic in the input |
| Interpose `mem_process_seqs`, or patch its call | Debian's bwa is stripped, and calls it directly |
| Find the counter at the fork point | The structure then has only two pointers among zeros, which is a weak signature |
| Find it on the main stack at the first `pthread_create` | Chosen. By then it also has the batch size, which the command line tells |

## Proof

A wrong match would corrupt the program, so no task of the job sets a counter before a sample has passed. One sample run aligns the same reads in two batches, for which it also gets a smaller batch
size. Another starts at the number of the second batch, and must give its records. That is vacuous for a sample without ties, so every run also checks at its exit that the program has added its
reads to the word that was set. With the test genome, the output equals a plain run and differs from runs that count from 0.
