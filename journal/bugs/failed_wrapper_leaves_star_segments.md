# A failed job left the genome of `LoadAndExit`

Found by a tester (a model), area `map_programs`. Scripts: `failed_wrapper_leaves_star_segments`.

## Symptom

The System V segments of a script's earlier STAR run stayed.

## Cause

The command knew only processes that had the input.

## Fix

The shim announces each `shmget` that can create a segment. The command counts the caller if a profile knows it as an
aligner. My first version counted every process, but an existing test requires that the segment of a script's other tool
stays.

## Test

`test_refused_job_removes_the_segments_of_an_earlier_star` in `tests/pool/test_map_side_effects.py`. I saw the new cases
fail with the programs of 0.4.0.
