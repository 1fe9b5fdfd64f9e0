# Junctions of references added at mapping time were unordered

Found by a tester (a model), area `map_programs`. Scripts: `star_junctions_of_added_references_are_unordered`.

## Symptom

With `--genomeFastaFiles`, `SJ.out.tab` listed the added references in the order of their first reads.

## Cause

The plan had only the names of `chrName.txt`.

## Fix

The names of the FASTA files follow them. Cost: one more read of those files.

## Test

`test_junctions_of_added_references_are_in_their_order` in `tests/pool/test_map_tasks.py`. I saw the new cases fail with
the programs of 0.4.0.
