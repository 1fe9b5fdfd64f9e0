# The route, rate and clock bytes were not authenticated

**Found by.** A model, by reading the documents.

**Symptom.** Whoever sees a datagram could resend it with other hop bytes, make any member forward it, or falsify a relay's rate
and the measured delay. No attack was run.

**Cause.** Relays rewrite those bytes but repeat the ciphertext, so the GCM tag cannot cover them.

**Fix.** Each hop appends 32 bits of SipHash over the header and the destination. The GCM tag shrank from 128 to 96 bits, so
datagrams keep their size. A first version added four bytes instead. That shifted the frame sizes, and two simulator tests with narrow margins failed
(`CatchUpDoesNotOverflowTheLinkOfAHostThatHasRejoined`, `ColdMinorityCopiesFromWarmSiblings`). Cost: one SipHash for each copy that is
sent or received. A forger on the path can still drop or delay datagrams.

**Test.** `DatagramTest.RejectsEveryOtherChangeAndEveryTruncation` and `TransportTest.CountsAndDropsInvalidDatagrams`. Their new parts need the
new class, so they were not run on the old code.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
