# kraken2 2.17.1 orders taxa with equal counts differently (open)

Found by a tester (a model), area `clients`.

**Symptom.** The merged `--report` has the counts of a plain run, but other positions for ties. With Debian's 2.1.2 it is equal.

**Cause**, by reading. The newer release ranks a taxon that has a counter but no reads above one without a counter, and sorts unstably. The tasks'
reports do not show those counters.

**Fix.** None was built, since the merger lacks that information.

**Test.** None: neither Debian 12 nor conda-forge has that release.
