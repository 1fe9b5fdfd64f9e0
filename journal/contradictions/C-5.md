# C-5: a constant clone list, and elastic lists that grow

An error of wording. An elastic fork returns before it has clones, so its list cannot be constant. The header and
`docs/guarantees.md` say "unless the fork is elastic", and that list is exact at each moment
(`check_elastic_clone_list`).
