# The README and the package on a bare system

The suite runs as root in a complete build, so it could not show what a new user meets. The checks
below used minimal Debian 12 roots from debootstrap, on Linux 7.3.

## A fresh clone, as a user with sudo

| Failure | Fix |
|---|---|
| `scripts/demo.sh` stopped at `local up`: its target did not include `flockforkd`. Every developer had built it before | The target depends on everything that is installed |
| The demo built as root, so the user's next build could not write `build/` | It builds first, and then uses sudo |
| The unit tests of capture, restore and paging need root, and ran without it | They use sudo, and the caller gets their files back |
| The README's `cmake --build build -j` had no job limit with Make, at up to 1.5 GB per compiler | `scripts/build.sh` |
| The local pool's example named `build/bin/hello`, which an installation lacks, and omitted sudo | It compiles the example |

Afterwards the demo, and the unit and pool stages of `scripts/test.sh`, passed there. After
`cmake --install`, with the clone moved away, both builds of `examples/hello` and the aligner example
(6 clones, 20 Mbp) ran on a local pool.

## The package under systemd

Five hosts, each a copy of the root with systemd as PID 1 of its own PID, mount, cgroup and network
namespaces, on one bridge. They followed `docs/operations.md`. Each check ran once, and none is in the
suite. The cgroups had no controllers, so `CPUWeight` and `TasksMax` had no effect.

| Check | Outcome |
|---|---|
| `examples/hello`, built with pkg-config and with `find_package`, as an ordinary user | Forks |
| Upgrade from 0.1.0, host by host | A fork in the mixed pool fails and names both versions. Afterwards the earlier results are readable |
| `systemctl stop` with a clone running | 0.12 s, and no process remains. The clone restarts elsewhere with intact memory |
| `SIGKILL` to the daemon | The clone ends and restarts elsewhere, and systemd starts the daemon again |
| `drain` | Waits for the clone and moves its replicas. The state survives a restart |
| The aligner example, and `map` with minimap2, on 4 clones and 20 Mbp | Every slice verifies; the SAM equals one process's |
| All units stopped for over 60 s, and started 5 s apart | All hosts are ready, results are readable, and forks work |
| `apt purge` | Stops the units, and keeps the settings and the data |
| `flockfork report` of a fork with two restarts, in Chromium | Renders. Table headers wrapped, which is fixed |
