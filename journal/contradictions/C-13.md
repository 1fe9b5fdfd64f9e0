# C-13: a failed job's outputs

The stronger statement holds: a job that fails creates no output, and an existing one is intact or complete.

| Exception in the documents | Outcome |
|---|---|
| A copy in place is not atomic | A child finishes it after a kill of `map`. A power loss cannot be covered: `../bugs/killed_copy_leaves_mixed_output.md` |
| Merged files survive a wrapper's failure | New ones are deleted. Replaced ones are complete |
| Direct outputs can be partial | They are pipes, devices and the caller's descriptors, whose bytes cannot be taken back. The promise concerns files that `map` opens by name |
