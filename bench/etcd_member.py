"""The etcd members of a local pool."""

from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from benchmark_pool import BenchmarkPool

# The values are the prefixes of the lines of etcd's /metrics that are summed.
COUNTER_PREFIXES = {
    "transaction_count": 'grpc_server_started_total{grpc_method="Txn"',
    "range_count": 'grpc_server_started_total{grpc_method="Range"',
    "watch_request_count": 'grpc_server_msg_received_total{grpc_method="Watch"',
    "lease_renewal_count": 'grpc_server_msg_received_total{grpc_method="LeaseKeepAlive"',
    "watch_response_count": 'grpc_server_msg_sent_total{grpc_method="Watch"',
    "received_bytes": "etcd_network_client_grpc_received_bytes_total",
    "sent_bytes": "etcd_network_client_grpc_sent_bytes_total",
    "lease_expiry_count": "etcd_debugging_server_lease_expired_total",
}


def sum_samples(lines: list[str], prefix: str) -> int:
    return sum(int(float(line.split()[-1])) for line in lines if line.startswith(prefix))


@dataclass
class EtcdMember:
    pool: BenchmarkPool
    name: str
    url: str

    def run_client(self, program: str, *arguments: str) -> str:
        """Runs etcdctl or curl, which have the same TLS options, in the member's namespace."""
        files = Path(self.pool.environment["FLOCKFORK_POOL"], self.name)
        return self.pool.run_command(
            *("local", "exec", self.name, "--", program, "--cacert", files / "ca.crt"),
            *("--cert", files / "host.crt", "--key", files / "host.key", *arguments),
        )

    def list_keys(self, prefix: str) -> list[str]:
        arguments = (f"--endpoints={self.url}", "get", "--prefix", "--keys-only", prefix)
        return self.run_client("etcdctl", *arguments).split()

    def read_metrics(self) -> list[str]:
        arguments = ("--silent", "--fail", "--noproxy", "*", f"{self.url}/metrics")
        return self.run_client("curl", *arguments).splitlines()

    def is_leader(self) -> bool:
        return sum_samples(self.read_metrics(), "etcd_server_is_leader") == 1

    def read_database_bytes(self) -> int:
        return sum_samples(self.read_metrics(), "etcd_mvcc_db_total_size_in_bytes")

    def read_counters(self) -> Counter[str]:
        lines = self.read_metrics()
        return Counter({name: sum_samples(lines, text) for name, text in COUNTER_PREFIXES.items()})


def list_etcd_members(pool: BenchmarkPool) -> list[EtcdMember]:
    """Returns the members that are running."""
    return [
        EtcdMember(pool, node["host"], f"https://{node['address']}:2379")
        for node in pool.read_json("local", "status")
        if node["host"].startswith("store") and node["pid"]
    ]
