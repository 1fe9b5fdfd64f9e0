# A clone cannot move a served directory with a long path

Found by a model that read the history of overlayfs, and then shown by the script.

**Symptom.** `rename` of a served directory into another directory gives `EXDEV` if its path has over 256 bytes. `mv` and `shutil.move` then copy it.

**Cause.** overlayfs stores the old path as a redirect, whose length the module parameter `redirect_max` limits.

**Open.** That parameter applies to the whole machine and has no mount option, so the daemon leaves it alone. The error comes from overlayfs, before the view gets a request.

**Test.** `tests/known_bugs/scripts/move_of_deep_served_directory_fails.sh`.
