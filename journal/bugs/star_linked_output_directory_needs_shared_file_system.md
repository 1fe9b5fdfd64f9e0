# Symbolic links failed jobs without a shared file system

Found by a tester (a model), area `pipelines`. Scripts: `star_linked_output_directory_needs_shared_file_system`,
`resolved_mate_path_needs_shared_file_system`.

**Symptom.** A task missed a file that was open at the fork point, or its second input.

**Cause.** The shim and the program had different paths for the file, which only the parent's host resolves alike.

**Fix.** An open file is restored at the path by which the program opened it. An input is also recognized by its
canonical path. Paths now precede inode numbers, which mates on two file systems can share.

**Test.** `test_links_of_the_parent_need_not_exist_for_tasks`. Seen to fail on the old code.
