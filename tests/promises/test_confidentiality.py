"""Pages travel encrypted, and only to the hosts of their fork."""

import re
import socket
import sys

import pytest

PAGE_COUNT = 4096
IMAGE_BYTES = PAGE_COUNT * 4096
# The workload fills about one page in 16 with this byte, after a short random prefix.
PLAINTEXT = b"A" * 64
ETH_P_ALL = 3
# Copies each packet of its host to the file in its argument, until its standard input ends.
CAPTURE_PROGRAM = f"""
import select, socket, sys
capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, {socket.htons(ETH_P_ALL)})
capture.setsockopt(socket.SOL_SOCKET, 33, {4 * IMAGE_BYTES})  # SO_RCVBUFFORCE
print("ready", flush=True)
with open(sys.argv[1], "wb") as file:
    while capture in select.select([capture, sys.stdin], [], [])[0]:
        file.write(capture.recv(1 << 20))
"""


@pytest.mark.parametrize("clone_hosts", ["", "host1,host2"], ids=["any_host", "clone_hosts"])
@pytest.mark.parametrize("transport", ["multicast", "relay"])
def test_pages_are_encrypted_and_reach_no_other_host(
    create_pool, create_client, tmp_path, transport, clone_hosts
):
    pool = create_pool(6, transport=transport, settings={"transport.compression": "off"})
    hosts = [f"host{index}" for index in range(1, 6)]
    if clone_hosts:
        pool.environment["FLOCKFORK_CLONE_HOSTS"] = clone_hosts
    command = [sys.executable, "-c", CAPTURE_PROGRAM]
    captures = [
        pool.start_command("local", "exec", host, "--", *command, tmp_path / host) for host in hosts
    ]
    assert [capture.stdout.readline() for capture in captures] == ["ready\n"] * len(hosts)
    plan = {"clone_count": 2, "timeout_ms": 60_000, "has_standby": False}
    plan["attempts"] = [[{"second_scan": {"read_count": PAGE_COUNT}}]]
    create_client(pool).run_job("job", {"image": {"page_count": PAGE_COUNT}, "forks": [plan]})
    for capture in captures:
        capture.communicate(timeout=60)

    (fork,) = pool.read_json("forks")
    assert fork["state"] == "succeeded"
    members = pool.read_json("inspect", fork["fork_id"])["members"]
    receiving_bystanders = []
    for host in hosts:
        packets = (tmp_path / host).read_bytes()
        assert packets.count(PLAINTEXT) == 0, host
        if host in [member["host"] for member in members]:
            assert len(packets) > IMAGE_BYTES / 2, host
        elif len(packets) >= IMAGE_BYTES / 16:
            receiving_bystanders.append(host)
    # The spare for a slow host restores the clone too, and only one of the two becomes a member.
    slow_counts = re.findall(r"spares for slow_host_count=(\d+)", pool.read_daemon_log("host0"))
    assert len(receiving_bystanders) <= (0 if clone_hosts else sum(map(int, slow_counts)))
