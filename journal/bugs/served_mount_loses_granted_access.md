# A clone lost access that a group or a file server grants

Found by a tester (a model) of files, containers and users: `container_bind_loses_group_access` and `server_granted_directory_is_denied`.

**Symptom.** Every file below a container's bind mount, or below a directory of mode 0700 on a file server, gave `EACCES`. A test for an
optional file was false, and the job succeeded with other output.

**Cause.** The reader did not ask for the access to a mount's root, because a listing must not wait for a hung server. And Linux consults no
ACL for the owner, or if the mode has no group bit.

**Fix.** The access to a mount's root travels with that directory's own index, which the view fetches when the kernel asks for the ACL. A
mode gains the bits that the kernel needs.

**Test.** `test_container_reaches_a_volume_through_an_unmapped_group` and `test_file_server_grants_more_than_the_modes`.

**Cost.** Another user's mount root of mode 0700 shows as 0710. `ls -l` of a directory with mounts waits for their servers, as it does in
the parent.

Asking at the lookup was rejected by reading: each restore looks up every mount point, so one hung server would stop all clones.
