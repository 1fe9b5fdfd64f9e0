# A clone loaded a library again under another name

Found by a tester (a model) of the clients.

**Symptom.** An item opened a loaded library through its development link, and got a copy without the parent's data.

**Cause.** glibc recognizes a library by its device and inode numbers, which differ in the view and on another machine.

**Fix.** The capture walks the dynamic linker's list, and finds the private field by its known values. The restore looks each library up,
and has the clone write the new numbers there.

**Test.** `test_library_is_recognized_under_another_name`, also in a nested clone.

**Cost.** A clone with mounts of its own makes one `lstat` for each library, and writes the pages of the linker's list.

Doing this in the guest after its release was rejected: a changed link on the way would have failed the attempt. Namespaces of `dlmopen` are
not covered.
