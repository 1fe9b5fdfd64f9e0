# A nested clone read the old copy of a file that it had written

Found by a tester (a model) of the core.

**Symptom.** A nested clone wrote a served file by name, and committed the old bytes from a descriptor that its parent had inherited. The same held for inherited shared mappings.

**Cause.** A clone's inherited files are copies without a name, so its own fork recorded none, and `SecondCopies` had nothing to compare.

**Fix.** `CopyInheritedNames` gives them the paths and inodes of the enclosing clone's descriptor. A memory file is recognized by its address or descriptor number.

**Test.** `test_nested_clone_never_has_two_values_of_a_file`.

A reviewer (a model) found that the first fix also failed a write to a file that the clone had unmapped. The descriptor now has the addresses of such mappings
(`test_nested_clone_writes_a_file_that_its_parent_has_unmapped`). A mapping that the clone has moved with `mremap` is therefore not recognized.

**Cost.** A nested fork copies its descriptor once.
