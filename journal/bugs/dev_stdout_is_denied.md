# A clone could not open `/dev/stdout`

Found by a tester (a model), area `access` and area `memory`. Scripts: `dev_stdout_is_denied`,
`nonroot_clone_cannot_open_dev_stdout`.

**Symptom.** Users other than root got `EACCES`, and so could commit an empty result.

**Cause.** The pipes belonged to root.

**Fix.** They belong to the fork's owner.

**Test.** `test_clone_of_an_ordinary_user_opens_its_output_streams_by_name`. It fails on 0.4.0 (seen).
