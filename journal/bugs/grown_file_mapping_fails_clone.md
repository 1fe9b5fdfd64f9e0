# Growth of an inherited file mapping fails the clone

Found by a model that read the documents; `grown_file_mapping_fails_clone.sh` shows it.

**Symptom.** An access to the pages that `mremap` has added fails the attempt with a message.

**Cause.** The image holds only the mapped part of the file.

**Attempt.** Nothing was built. Every image would need the rest of each mapped file, and growth in place raises no event
from which the pager could learn the file offset of a new page.

**Test.** The script, as an expected failure.

Two changes to the `mremap` of `libflockfork` were rejected by reading. Refusing the growth would fail programs that grow a mapping and never read the new part. Mapping the file by its path
needs the path and offset, which a clone's mapping lacks, and could give bytes from after the fork.
