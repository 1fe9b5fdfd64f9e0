# A daemon's first fork needs the parent's host for /usr

Found by a tester (a model) of the core. It is open, and dates from the comparison of `/usr`.

**Symptom.** The first fork after the daemons' start got a served `/usr` on equal hosts. After the loss of the parent's host, its clone could not start `sh`, despite a complete standby.

**Cause.** A daemon walks `/usr` only once a clone needs the digest. A clone waits for that for a quarter of the fork's timeout, and its plan is then final.

**Options.** The first was built later for its speed, in a machine's only daemon (`../replica-pages.md`).

| Option | Objection |
|---|---|
| Walk at the daemon's start | It only narrows the window. A local pool's 1,000 daemons would each walk and watch one `/usr`, and no record tells a daemon that it shares its machine |
| Wait for the whole walk | The first fork would time out instead, without any fault |
| Use the host's own `/usr` until the walk ends | The clone could read other files than its parent's |

**Test.** The known issue of this name.
