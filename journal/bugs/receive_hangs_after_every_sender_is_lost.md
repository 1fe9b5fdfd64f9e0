# A receive without a timeout waited for senders that had all ended

Found by a tester (a model), area `history`. Scripts: `receive_hangs_after_every_sender_is_lost`.

**Symptom.** A clone whose parent was lost kept its host forever.

**Cause.** The wait never looked at the other members.

**Fix.** It returns `-EHOSTDOWN` once the mailbox is empty and every other member has failed or exited. Calls
with a timeout still time out, because programs end their loops on that. Siblings that all wait for each other
are the subject of `siblings_wait_for_message_of_lost_parent`.

**Test.** `test_receive_without_a_timeout_fails_once_no_sender_remains`. It fails without the fix (seen).
