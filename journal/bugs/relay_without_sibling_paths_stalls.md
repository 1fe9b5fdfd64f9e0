# The relay almost stopped if the clones' hosts could not reach each other

**Found by.** A tester (a model), area `transport`, once and without a script.

**Symptom.** With UDP allowed only from the parent's host, 8 clones had not read 128 MiB after 70 s on 1 Gbit/s.

**Cause.** Every datagram needed a repair for each member, and most repairs went through a relay again.

**Fix.** A member reports that it has had repairs from the server for 2 s, and nothing from a sibling. If most members do, the server
logs a warning and sends to each of them for 30 s, and then tries the relay again. It then sends one image for each member, which no
protocol can avoid on such a network.

**Test.** `test_clones_finish_if_their_hosts_cannot_relay_to_each_other`. Its scenario is the symptom's.
