# Tags of sequencers were dropped as those of aligners

Found by a tester (a model), area `data`.

## Symptom

PacBio's `dt:Z` was missing from every record.

## Cause

`samtools markdup` uses that name and type too.

## Fix

`dt:Z` is dropped only as `LB` or `SQ`. Three more entries of the list have a second use, from memory of those tools:
Iso-Seq's `XA:Z`, Picard's `XN:i` and Drop-seq's `ZS:i`. The first stays if it lists tag names, and the others stay
unless the read has a tag that their aligners always write with them.

## Rejected

Keeping all tags of a file without `@SQ` lines: reverted alignments can have stale tags in such a file.

## Test

`test_tags_that_only_share_a_name_with_an_aligners_are_kept`.
