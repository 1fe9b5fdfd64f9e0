# An erased or replaced first host answered for a stored image

Found by testers (models) of files and of the operator's tools: `wiped_origin_host_makes_files_absent` and
`reused_host_name_serves_other_files`.

**Symptom.** Tasks of a detached parent got `ENOENT` from an empty volume, or the files of another machine with the host's name, and the job
succeeded.

**Cause.** A mount's root was exempt from the comparison with its version of the capture, and its first listing could be of any later time.

**Fix.** A mount's root must keep its inode number and birth time, if it had one, and an image stores the listing of each local mount's
root. Device numbers are not compared, since a reboot changes them.

**Test.** `test_erased_volume_makes_no_file_absent`. `test_files_keep_their_bytes_and_outlive_the_host_of_the_parent` has the ordinary
reboot.

**Cost.** `serve --detach` lists each local mount's root.

Two machines from one disk image still agree on the directories that the image had. A random ID in `data_directory` was rejected: a new disk
for that directory alone would end every detached parent of the host.

A reviewer (a model) found two faults of the first fix. After a reboot, tasks could not create a file on a tmpfs whose listing the image
lacked, so a tmpfs with the sticky bit is exempt again (`test_new_tmpfs_with_a_large_listing_gives_absent_names_after_a_reboot`). And an
unrelated hung FUSE mount delayed `serve --detach` by 30 s, so only local disks and memory are listed.
