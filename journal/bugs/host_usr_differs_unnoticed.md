# A file that differs deep in one host's /usr goes unnoticed

Found by a tester (a model) of the stated limits.

**Symptom.** One host has an edited Python module and equal package lists. An item imports it and returns another value.

**Cause.** The digest covers the packages and two levels of names.

**Open.** Not attempted. A digest of all sizes and times needs a walk of `/usr` that nothing cheap invalidates, and generated files make
equal hosts differ. Serving all of `/usr` is right, but makes each program of a clone depend on the parent's host.

**Test.** `tests/known_bugs/scripts/host_usr_differs_unnoticed.sh`.
