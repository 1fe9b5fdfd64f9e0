# C-11: the parent's messages and barriers after a restart of its daemon

They cannot continue. The mailbox is in the daemon's memory, and its senders were told of success, so later messages
would follow a gap, which the guarantees forbid. `docs/api.md` described only the call that the restart interrupts; it
now adds that later ones give `EHOSTDOWN`.

One case was wrong in the code: a parent that had already arrived could get `-EHOSTDOWN` for a barrier that opened for
the clones. It now gets `-ECONNRESET` (`test_arrival_before_a_restart_has_an_unknown_outcome`).
