# The profile vouched for blastn options that change its hits

Found by a tester (a model), area `data`.

## Symptom

With `-task blastn -window_size 40`, 42 of 8,970 hits were in only one of the job's and a plain run's outputs. `-task
blastn` alone lost 3 of 69,696 weak hits.

## Cause

The profile accepted any value of `-task`, `-word_size` and `-window_size`. blastn searches a batch of concatenated
queries, so a query's seeds can depend on the others.

## Fix

The profile vouches for `megablast`, `dc-megablast`, word sizes from 16 and `-window_size 0`. The tasks with short
words, word sizes below 12 and any window count as dependent. Plain runs of blastn 2.12 on 6,000 queries, whole and in
tasks, gave:

| Options | Inputs | Differing hits |
|---|---|---|
| `-task blastn` or `-word_size 11`, with `-window_size 40` | 3 each | 31 to 39 of about 9,400 |
| `-task blastn`, `blastn-short`, `-word_size 11`, 12 or 16, `dc-megablast`, the default | 4 each | None |
| `-word_size 16 -window_size 40`; `dc-megablast` with `-window_size 100` | 3 each | None |
| Word sizes 14 to 64, and one value of most other listed options | 1 each | None |

These runs did not reproduce the rare loss with `-task blastn`, so they cannot clear word sizes near 11 either. The
other profiles' options with free values were only read again; none showed a further dependence.

## Cost

Those commands need `--allow-split-dependence`, and word sizes 12 to 15 need `--assume-independent`.

## Test

`test_blastn_is_not_vouched_for_with_short_or_paired_seeds`.
