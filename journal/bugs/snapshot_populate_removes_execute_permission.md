# A snapshot could remove the execute permission of its own code

Found by a tester (a model), area `memory`.

**Symptom.** None was seen. A nested snapshot would crash when asked for an unmapped page of `libflockfork`.

**Cause.** `PopulateRange` always set the range to `PROT_READ`.

**Fix.** It changes the protection only if the range is not readable.

**Test.** None. No run has shown it.
