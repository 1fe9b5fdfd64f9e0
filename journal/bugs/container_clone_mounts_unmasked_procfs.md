# A container's clone mounted a procfs without the container's masks

Found by a tester (a model), area `files`.

**Symptom.** A container masked a file of `/proc`, so the kernel let none of its processes mount another procfs. Its clone could, in a nested
user namespace, and read the file there. The new test showed the same for a sysfs in a container that has no `/sys`.

**Cause.** The kernel permits such a mount if the mount namespace has one unmasked instance anywhere. The clone only called `chroot`, so its host's
mounts stayed in the namespace, below the new root.

**Fix.** For a parent with mounts of its own, the restore calls `pivot_root` and detaches the old root with everything on it.

| Option | Outcome |
|---|---|
| Unmount each procfs and sysfs | Rejected: a covered one has no path, and later mounts of the host would still arrive |
| Deny user namespaces | Rejected: nested sandboxes work in the parent |
| Detach the old root | Chosen |

A host that runs on its initial rootfs cannot pivot, and detaches only `/proc` and `/sys`. No test covers that branch.

**Cost.** A few unmounts in each restore of a container's clone or task, each with an RCU grace period.

**Test.** `test_clone_mounts_only_the_kernel_file_systems_that_its_parent_can`. Both cases failed on the old code.
