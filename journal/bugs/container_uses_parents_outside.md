# A container used its user's resident parents outside

Found by a tester (a model), area `limits`. A model that read the journal found `container_queue_hash_has_32_bits`, which had the same root.

**Symptom.** A container with `admin.sock` listed a parent outside and ran a job on it. The output had the names of, and alignments to, a reference that
the container could not see.

**Cause.** Parents were authorized by user, and the manual permitted that. To let the container follow such a job, its queue's ID had a 32-bit hash
of the container's ID. Any other container of that user matched it with a probability of 2^-32 for each fork.

**Fix.** A parent's record has the container ID of its `serve`. The listing, each call and the pin of a detached parent's name compare it with the caller's.
A job's fork then always has its submitter's container ID, so the hash is deleted, and a queue's ID has 63 random bits again.

| Option | Outcome |
|---|---|
| Allow the job if the container sees the files that the parent has loaded | Rejected: tasks open further files, and read the job's inputs and write its output by path, with the parent's mounts |
| An option of `serve` that admits containers | Not built: a new feature |
| Refuse | Chosen |

**Cost.** A workflow step that runs `map --parent` inside a container must run it outside.

**Tests.** `test_container_cannot_use_a_resident_parent_outside` failed on the old code, for an attached and a detached parent. With
`test_container_reaches_its_own_resident_parent_and_its_job`, it replaces a test that required the old behaviour. The hash has no test, since a collision cannot be forced.
