# STAR in a container could not create its output directory

Found by a tester (a model), area `pipelines`.

**Symptom.** The job was refused.

**Cause.** A missing directory compared as different.

**Fix.** The nearest existing ancestor is compared.

**Test.** `test_star_in_a_container_can_create_its_output_directory`. Seen to fail on the old code.
