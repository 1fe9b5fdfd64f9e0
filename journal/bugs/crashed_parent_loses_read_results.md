# A result expired although the parent that read it had crashed

Found by a model that read the documents.

**Symptom.** A parent that read a result and crashed before saving it lost it to retention.

**Cause.** The read alone marked it as collected.

**Fix.** The parent's record lists what it has read. Those results become collected when it closes its handle
or exits with status 0. Cost: the forks of failed parents stay until `flockfork results` or `remove`.

**Test.** `test_retention_spares_the_results_of_a_crashed_parent_and_of_an_open_handle`. On 0.4.0 it fails at
an earlier assertion.

**Open.** A tester's `read_results_never_expire_after_daemon_restart` shows a further cost. If the daemon restarts
and the parent then exits without another call, nobody sees its status, and the fork stays. Taking an unseen
exit for a success would lose the results of a parent that died with its host.
