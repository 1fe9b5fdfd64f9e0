# The first host of a stored image gave its clones later files

Found by a tester (a model) of files, containers and users.

**Symptom.** A local file was updated after `serve --detach`. A job succeeded with 18,420 records of the new version and 41,580 of the
stored one.

**Cause.** The host of the capture shared its own mounts with its clones, while all other hosts got the stored bytes.

**Fix.** The host that launches a stored image runs none of its clones. It clears the machine key of each mount that it does not share
itself, so every host serves those. Serving all mounts on the first host would have ended the sharing of a local pool.

**Test.** `test_clone_on_the_host_of_the_parent_gets_the_stored_bytes`.

**Cost.** Clones on that host read its local files through the view.
