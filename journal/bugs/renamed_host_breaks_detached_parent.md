# A new host name broke a detached parent

Found by a tester (a model) of the operator's tools.

**Symptom.** After a new `host_name` on the host where a parent was detached, tasks failed at each file that the image had not stored.

**Cause.** The image knew that host only by its name.

**Fix.** It also has the host's address, and the inode number and birth time of its `data_directory`. While no host has the name, a host with both answers. The address
alone could pass to another machine, and asking every host would cost a call to each for each query.

**Test.** `test_host_of_the_parent_can_get_a_new_name`.

An image of an earlier release, or a host that gets a new name and a new address, still needs `serve --detach --replace`.
