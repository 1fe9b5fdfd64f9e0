# An archived `unknown` job stayed listed

Found by a tester (a model), area `history`.

**Symptom.** `jobs --state unknown` listed a job that had succeeded after its record was archived.

**Cause.** The daemon filtered each copy by state before the client chose the newest.

**Fix.** A listing by state looks up the current record of each archived attached job that is `unknown`.

**Cost.** One lookup for each such job.

**Test.** `JobHistoryTest.ArchivedUnknownJobIsListedByItsLaterState`.
