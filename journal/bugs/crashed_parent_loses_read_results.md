# A result expired although the parent that read it had crashed

Found by a model that read the documents.

**Symptom.** A parent that read a result and crashed before saving it lost it to retention.

**Cause.** The read alone marked it as collected.

**Fix.** The parent's record lists what it has read. Those results become collected when it closes its handle
or exits with status 0. Cost: the forks of failed parents stay until `flockfork results` or `remove`.

**Test.** `test_retention_spares_the_results_of_a_crashed_parent_and_of_an_open_handle`. On 0.4.0 it fails at
an earlier assertion.

`read_results_never_expire_after_daemon_restart` was a further cost.
