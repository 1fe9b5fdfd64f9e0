# A path that drops IP fragments stalled the transfer

**Found by.** A model, by reading the documents.

**Symptom.** In the simulator, no clone finished behind a link that drops packets above its MTU, although all control messages arrived.

**Cause.** Hosts reported their interface's MTU, and every repair had the size of the lost datagram.

**Fix.** A host that requests repairs in eight heartbeat intervals, hears the server in each, and gets neither a repair nor a
large datagram, lowers its MTU to 1,500 and then to 1,280. The server admits it again at the end of the log, and unicast streams
start again. Heavy random loss can trigger this too, which costs that fork the efficiency of large datagrams. Each fork detects the
path anew, in 2 s for each step.

**Test.** `MtuBlackHoleTest` in the simulator, and `test_clones_finish_behind_a_path_that_drops_large_packets`, which failed on the old code.
