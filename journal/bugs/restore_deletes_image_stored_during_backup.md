# A restore deleted an image that was being stored during the backup

Found by a tester (a model) of the operator's tools.

**Symptom.** Three minutes after the restore, both replicas of a detached parent were deleted. A further restore from a newer backup listed it without replicas.

**Cause.** The backup had the image's record with only the pin of `serve`. When that expired, the record was deleted with a tombstone, like that of an aborted store.

**Fix.** A record from before the last restore gets no tombstone if it has no parts, or has never had another pin. Its replicas are then quarantined, like those of any later image.

**Test.** `test_restore_of_a_backup_from_during_the_store_quarantines_the_image`.

**Cost.** A store that was really aborted around the backup leaves its replicas in `quarantine/`.
