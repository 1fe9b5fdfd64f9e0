# A reply to a restarted clone was dropped

**Found by** a tester (a model), area `records`.

**Symptom.** A clone whose host had missed a restart answered a message of the new attempt twice. Both sends returned 0, and only the second arrived.

**Cause.** The first went to the old attempt's host. The refused connection counted as a possible delivery, which must not be repeated to a successor.

**Fix.** A send waits until its view has the newest attempt from which the member has received. And a probe precedes the message
whenever the channel is not connected, so a failed connection leaves no doubt. Cost: one round trip for the first message to a host.

**Test.** `ReplyWaitsUntilTheViewHasTheSendersAttempt`, seen to fail without the fix.
