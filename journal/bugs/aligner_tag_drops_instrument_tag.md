# An aligner's tag replaced an instrument's tag

Found by a tester (a model).

## Symptom

minimap2's `tp:A` removed Ultima's `tp:B` from the records of a BAM input, and its `ts:A` dorado's `ts:i`, without a message.

## Cause

`TagRestorer` skipped each tag whose name the program had written.

## Fix

Such a record fails the job, with the tag's name, unless `--tag-conflict` says whose tag stays. An equal tag is no conflict, nor are `RG` and the tags of an earlier alignment.

## Rejected

- Both tags, as from `minimap2 -y`, are invalid SAM, and htslib then finds only the aligner's.
- A new name would hide the tag from the tools that need it, such as a flow-based variant caller.
- A fixed winner loses data in either direction: transcript assemblers need `ts:A`.

## Test

`test_conflicting_tags_need_a_choice`.
