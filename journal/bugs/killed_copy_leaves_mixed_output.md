# A kill interrupted the replacement of an output

Found by a developer (a model), as the remainder of an earlier fix.

**Symptom.** A linked output was half overwritten, or an old BAM had lost its index.

**Cause.** The replacement takes several system calls.

**Fix.** A child in its own session makes them. Indexes are renamed aside, and return if the output's rename fails.

No fix is possible for a kill of that child or a power loss: keeping hard links or another user's ownership means
keeping the inode, and Linux has no portable atomic replacement of an inode's contents. The complete output then stays
under the printed name.

**Test.** `test_copy_into_linked_output_finishes_after_a_kill`. Seen to fail on the old code. The remainder is
`killed_copy_leaves_mixed_output`.

## The remainder

| Attempt at an atomic copy | Result on ext4 |
|---|---|
| One `write` of all 512 MiB, and SIGKILL meanwhile | The call ends after 2 MiB |
| `FICLONE` | `EOPNOTSUPP` |

So the copy now makes the mixed state visible. It first writes and synchronizes a line of text that says so at the file's
start, and replaces that line last. The file is then no valid SAM, BAM or gzip. Cost: three more `fsync` calls. Test:
`test_interrupted_copy_marks_the_linked_output_as_incomplete`, seen to fail on the old code. The file is still neither
the old nor the new one, so the script remains.

## The fix

The wrong assumption was that the inode had to be kept. The output is now always renamed, and the copy is deleted with its two tests. A file with further hard links, a mount point, and a
file whose owner or attributes the user cannot reproduce are refused before the program starts. Silently breaking the links was rejected, since the other names would keep outdated alignments.

**Test.** `test_file_that_a_rename_cannot_replace_is_refused_at_the_start`, and the `Refuses` cases of `OutputDestinationTest`.
