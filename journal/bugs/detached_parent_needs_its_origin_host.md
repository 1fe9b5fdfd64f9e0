# A detached parent needs its first host for a file that no task has read

Found by a model that read the documents, and seen for STAR.

**Symptom.** The first host is lost before the first job. A task's open of a local file blocks for `files.origin_timeout_seconds`, and the job fails.

**Cause.** The image stores listings, and the bytes of a file only once a task has read it.

**Open.** The capture cannot know which files tasks will open, and a volume does not fit into the image. Storing all small files near the arguments would copy unrelated ones to two other hosts for each detached job,
and still miss the rest.

**Test.** `tests/known_bugs/scripts/detached_parent_needs_its_origin_host.sh`, an expected failure.
