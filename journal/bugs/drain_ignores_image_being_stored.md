# A new image could be stored on drained hosts

Found by a tester of the operator's tools (a model).

**Symptom.** Two hosts were drained during an upload to them, and `serve` then printed `ready` for an image that only they had.
`serve --detach --replace` was accepted on a drained host.

**Cause.** A drain sees an image only once its record lists the hosts. The check for a draining host was in a request that
`--replace` and `map --detach` skip.

**Fix.** After listing the image, the store moves it off each draining host before it reports success. The check is now also part
of the store.

**Cost.** Storing an image needs two hosts that are not draining, and fails on a host whose drain has started while the program
loaded.

**Test.** `test_image_leaves_the_hosts_that_were_drained_during_its_upload` and
`test_drained_host_stores_no_replacement_of_a_parent`.
