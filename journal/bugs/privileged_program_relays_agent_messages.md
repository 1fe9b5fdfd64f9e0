# The daemon ran a guest at addresses that anybody on its connection could choose

- Found by: reading, in `journal/dependency-audit.md`. I did not reproduce it with a privileged program.
- Cause: a guest was accepted by its user and group IDs, and by its echo of a challenge. A program with file
  capabilities that copies its input to its output passes both, although its user may not trace it. The daemon then ran
  its threads at the addresses in the `Hello` message.
- Fix: before any thread is moved, `CheckTrampolines` compares the code at those addresses with the daemon's own copy. A
  program that lacks `libflockfork` is refused. That costs one read of about 70 bytes before the pause.
- Rejected: refusing every guest that is not dumpable, which includes each program that has changed its user.
- Test: `AgentClientTest.AcceptsOnlyTheAddressesOfTheTrampolines`, which the old code cannot compile.
