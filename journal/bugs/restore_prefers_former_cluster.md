# A restore preferred a former cluster's data

**Found by.** A tester (a model), area `review_storage`, in the first version of the new start policy.
Scripts: `restore_prefers_former_cluster.sh`.

**Symptom.** The data with the highest revision won, although it was from an earlier cluster.

**Cause.** Revisions of different clusters were compared.

**Fix.** The members refuse to start and name the two that disagree.

**Test.** `StartPolicyTest.BootstrapRefusesDataOfDifferentClusters`, which was not run on that version.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
