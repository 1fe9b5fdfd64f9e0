# MADV_DONTNEED restored the parent's write to a private file mapping

Found by a model that read the code.

**Symptom.** A clone read the parent's private write where the parent would read the file's bytes.

**Cause.** The image has one version of each page.

**Fix.** The layout lists the written pages in a new field, and an access to one after its discard fails the attempt
with a message. Sending both versions would enlarge every image by its libraries' data.

**Second fix.** Testers (models) showed the remainders with `discarded_data_segment_fails_clone.sh`,
`discarded_file_page_fails_clone.sh` and `nested_discard_restores_private_file_write.sh`.

- The image now also holds the file's own bytes for up to 16 MiB of written pages of data files, in extents without an
  address. A discard gives them the address. That costs a new field of the layout, and the transfer of those bytes. The
  pager never collapses them, because the image file has the written bytes at that address.
- A nested fork inherits the list of written pages. To find the clone's own writes, it compares the anonymous pages of
  former file mappings with the host's image. Counting every such page as written would fail valid discards, since small
  mappings are copies.

The attempt still fails for a program's data segment, beyond 16 MiB, and in nested forks. No wrong answer is left.

**Tests.** `tests/state/reverted_file_page.c` and `test_discard_never_restores_a_private_write_to_a_file`. Both failed on
the old code.

**Review.** `discard_restores_write_to_dontfork_file_mapping.sh` (area `review_paging`) showed that the snapshot's page map
lacks `MADV_DONTFORK` memory. The capture now reads that part from the paused parent, and `reverted_file_page.c` has the
case. A range of `ff_mark_scratch` stays zero after a discard. `reverted_data_page.c` checks the failure of the attempt.

**Attempt for data segments** (`discarded_file_page_fails_clone`). A build kept the file's bytes for programs and libraries too, and the script passed. It was dropped without a run of the other tests.
Every fork would copy and send those pages for a discard that almost no program makes, and relocations would use the 16 MiB before data files do, which could fail discards that work now.
Nested forks and pages beyond that limit would still fail.
