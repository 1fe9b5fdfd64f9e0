# An inherited memfd belonged to root

Found by a tester (a model), area `memory`: `inherited_memfd_belongs_to_root.sh`.

**Symptom.** `fchmod` failed in the clone of another user.

**Cause.** The daemon creates the file.

**Fix.** It gives the file to the guest's user and group.

**Test.** `tests/state/memfd_owner.c`. It failed on the old code.
