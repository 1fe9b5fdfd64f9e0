# C-9: further causes of a failed attempt

An error of wording. A limit of memory or an allocation that never ends a clone would be no limit, so
`docs/guarantees.md` now lists these causes. At the host's limit only the largest clone without
a statement fails, which has at least an equal share. Failing the clone that grows instead would let one large clone end
all small ones. The introduction of `docs/resources.md` now says so.
