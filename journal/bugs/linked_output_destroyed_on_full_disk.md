# A full disk destroyed an output with a hard link

**Found by** a tester (a model), area `documented`, with the script `linked_output_destroyed_on_full_disk`.

**How it showed.** Neither the old nor the new output remained.

**Cause.** The copy in place truncated the file first, and the failed job deleted the temporary one.

**Fix.** `fallocate` reserves the space first, and its failure leaves the old file and its indexes. The complete output
then gets a visible name, which is printed and stays until the copy is durable. That covers a kill, an I/O error, and
file systems that cannot reserve space. Refusing such outputs was rejected: overwriting a colleague's file in a shared
directory is plain use.

**Test.** `OutputDestinationTest.LinkedFileStaysIntactWithoutSpaceForTheCopy`. Seen to fail with 0.4.0.
