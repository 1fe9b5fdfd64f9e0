"""Runs Debian's Slurm in the network namespaces of a local pool, with private files."""

import os
import socket
import subprocess
from pathlib import Path
from typing import Any

from local_pool import Argument, LocalPool, wait_until

CONTROLLER_HOST = "store0"
CONFIGURATION = """
ClusterName=test
SlurmctldHost={machine_name}({controller_address})
AuthInfo=socket={directory}/munge.sock
StateSaveLocation={directory}/state
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/%n.pid
SlurmdSpoolDir={directory}/%n
SlurmdLogFile={directory}/%n.log
TaskProlog={directory}/prolog
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,bf_interval=1,sched_min_interval=0
MessageTimeout=4
ReturnToService=2
{nodes}
PartitionName=main Nodes=ALL Default=YES
"""


class SlurmCluster:
    """`nodes` maps each Slurm node's name to the host or etcd member whose namespace it uses."""

    def __init__(self, pool: LocalPool, directory: Path, nodes: dict[str, str]) -> None:
        self.pool = pool
        self.directory = directory
        self._write_configuration(nodes)
        key_path = directory / "munge.key"
        key_path.touch(mode=0o600)
        key_path.write_bytes(os.urandom(128))
        files = [f"--{kind}-file={directory}/munge.{kind}" for kind in ("key", "pid", "seed")]
        socket_path = directory / "munge.sock"
        self._start_daemon(CONTROLLER_HOST, "munged", "-F", f"--socket={socket_path}", *files)
        wait_until(socket_path.exists)
        self.start_controller()
        for node_name, host in nodes.items():
            self._start_daemon(host, "slurmd", "-D", "-N", node_name)
        wait_until(lambda: self.run_client("sinfo", "-h", "--format=%t").stdout == "idle\n")

    def _write_configuration(self, nodes: dict[str, str]) -> None:
        addresses = {row["host"]: row["address"] for row in self.pool.read_json("local", "status")}
        configuration = CONFIGURATION.format(
            machine_name=socket.gethostname().partition(".")[0],
            controller_address=addresses[CONTROLLER_HOST],
            directory=self.directory,
            nodes="\n".join(
                f"NodeName={name} NodeAddr={addresses[host]} CPUs=8" for name, host in nodes.items()
            ),
        )
        (self.directory / "slurm.conf").write_text(configuration)
        # As on separate machines, a task reaches only the daemon of its node.
        prolog_path = self.directory / "prolog"
        prolog_path.write_text(
            "#!/bin/sh\necho unset FLOCKFORK_POOL\n"
            f"echo export FLOCKFORK_SOCKET={self.pool.directory}/$SLURMD_NODENAME/guest.sock\n"
        )
        prolog_path.chmod(0o755)

    def _start_daemon(self, host: str, name: str, *arguments: str) -> subprocess.Popen[Any]:
        with open(self.directory / "daemons.log", "a") as log:
            command = ("local", "exec", host, "--", f"/usr/sbin/{name}", *arguments)
            return self.pool.start_server(*command, stdout=log, stderr=log)

    def start_controller(self) -> None:
        self._controller = self._start_daemon(CONTROLLER_HOST, "slurmctld", "-D")

    def stop_controller(self) -> None:
        self._controller.terminate()
        self._controller.wait()

    def run_client(self, *command: Argument, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs a Slurm command, with the options of LocalPool.run_command."""
        return self.pool.run_command("local", "exec", CONTROLLER_HOST, "--", *command, **options)

    def allocate_nodes(self, host_list: str, *options: str, script: str = "sleep 600") -> str:
        """Returns the ID of a new batch job once it runs."""
        options += (f"--nodelist={host_list}", "--chdir=/", "--output=/dev/null")
        job_id = self.run_client("sbatch", "--parsable", *options, "--wrap", script).stdout.strip()
        wait_until(lambda: self.run_client("squeue", "-h", "-tR", "-j", job_id).stdout)
        return job_id

    def cancel_jobs(self) -> None:
        self.run_client("scancel", "--partition=main")
        wait_until(lambda: not self.run_client("squeue", "-h", "-tR").stdout)
