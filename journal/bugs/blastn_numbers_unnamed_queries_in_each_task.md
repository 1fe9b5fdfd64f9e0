# blastn numbered unnamed queries in each task

Found by a tester (a model).

**Symptom.** Queries with the header `>` had other `Query_N` names than in a plain run, with status 0.

**Cause.** A profile vouched for a command by its arguments alone, but blastn's independence also depends on the input.
Trials of other headers with blastn 2.12 showed that one of only white space is numbered too, and that `>?5` continues the previous query after a gap.

| Option | Verdict |
|---|---|
| Run the split check for blastn | Its sample can miss a rare header |
| Name such queries `Query_N` when cutting | `-parse_deflines` counts differently: an unnamed second query is `Query_1` |
| Let a profile refuse headers by a glob | Chosen. Each task is checked before it is submitted, and programs without such a rule skip the scan |

The message first advised `seqtk rename`. Given two blank headers and a named one, that printed one record of the three.

**Test.** `test_blastn_needs_a_name_for_every_query`.
