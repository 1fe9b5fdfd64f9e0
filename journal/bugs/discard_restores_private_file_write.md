# MADV_DONTNEED restored the parent's write to a private file mapping

Found by a model that read the code.

**Symptom.** A clone read the parent's private write where the parent would read the file's bytes.

**Cause.** The image has one version of each page.

**Fix.** The layout lists the written pages in a new field, and an access to one after its discard fails the attempt
with a message. Sending both versions would enlarge every image by its libraries' data. A nested fork does not know
which pages were written, so its clones still get the bytes of its instant.

**Test.** `test_discard_never_restores_a_private_write_to_a_file`. It failed on the old code.
