# A nested clone read the old copy of a file that it had written

Found by a tester (a model) of the core.

**Symptom.** A nested clone wrote a served file by name, and committed the old bytes from a descriptor that its parent had inherited. The same held for inherited shared mappings.

**Cause.** A clone's inherited files are copies without a name, so its own fork recorded none, and `SecondCopies` had nothing to compare.

**Fix.** `CopyInheritedNames` gives them the paths and inodes of the enclosing clone's descriptor. A memory file is recognized by its address or descriptor number.

**Test.** `test_nested_clone_never_has_two_values_of_a_file`.

**Cost.** A nested fork copies its descriptor once.
