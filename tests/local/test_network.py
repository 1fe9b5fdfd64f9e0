"""The emulated network, measured with plain UDP sockets and no daemon."""

import collections
import json
import sys
import time
from pathlib import Path

import pytest
from datagram_peer import BATCH_SIZE, DATAGRAM_BYTES
from local_pool import wait_until

GROUP = "239.1.2.3"
PEER_PATH = Path(__file__).with_name("datagram_peer.py")


class Peer:
    def __init__(self, pool, host, address):
        self.address = address
        self.received_numbers = []
        self._process = pool.start_command("local", "exec", host, "--", sys.executable, PEER_PATH)
        self.count_received()  # Returns once the socket is bound.

    def run_command(self, *words):
        print(*words, file=self._process.stdin, flush=True)
        return json.loads(self._process.stdout.readline())

    def count_received(self):
        self.received_numbers += self.run_command("list")
        return len(self.received_numbers)


def start_peers(create_pool, host_count, **options):
    pool = create_pool(host_count, network_only=True, **options)
    rows = pool.read_json("local", "status")[:host_count]
    return pool, [Peer(pool, row["host"], row["address"]) for row in rows]


def send_until_received(sender, receiver, address):
    """Also flushes the path: what `sender` sent earlier has then arrived or been dropped."""
    initial_count = receiver.count_received()

    def send_and_check():
        sender.run_command("send", address, 1)
        return receiver.count_received() > initial_count

    wait_until(send_and_check)


def test_multicast_reaches_only_the_hosts_that_joined(create_pool):
    pool, (sender, member, _) = start_peers(create_pool, 3, receive_cpus=2)
    member.run_command("join", GROUP)
    send_until_received(sender, member, GROUP)
    sender.run_command("send", GROUP, 100)
    wait_until(lambda: member.count_received() > 100 * BATCH_SIZE)

    traffic = pool.get_traffic()
    sent_bytes = 100 * BATCH_SIZE * DATAGRAM_BYTES
    assert traffic["host0"]["sent_bytes"] > sent_bytes
    assert traffic["host1"]["received_bytes"] > sent_bytes
    assert traffic["host2"]["received_bytes"] < BATCH_SIZE * DATAGRAM_BYTES  # IGMP queries only.


@pytest.mark.parametrize("cause", ["relay", "fault"])
def test_multicast_is_dropped_while_unicast_passes(create_pool, cause):
    transport = "relay" if cause == "relay" else "multicast"
    pool, (sender, member) = start_peers(create_pool, 2, transport=transport)
    member.run_command("join", GROUP)
    if cause == "fault":
        pool.inject_fault("all", "drop-multicast")
    for _ in range(10):
        sender.run_command("send", GROUP, 5)
        send_until_received(sender, member, member.address)
    assert max(member.received_numbers) < BATCH_SIZE

    if cause == "fault":
        pool.inject_fault("all", "heal")
        send_until_received(sender, member, GROUP)


def test_loss_is_independent_per_datagram_and_per_receiver(create_pool):
    pool, (sender, *members) = start_peers(create_pool, 3)
    for member in members:
        member.run_command("join", GROUP)
        send_until_received(sender, member, GROUP)
    pool.set_link("host1,host2", loss_percent=20)
    sender.run_command("send", GROUP, 400)

    numbers = set(range(BATCH_SIZE, 400 * BATCH_SIZE))  # The probes repeat the first batch.
    losses = []
    for member in members:
        send_until_received(sender, member, GROUP)
        losses.append(numbers - set(member.received_numbers))
    # Each bound is at least 6 standard deviations from the mean.
    for lost_numbers in losses:
        assert 0.16 < len(lost_numbers) / len(numbers) < 0.24
        affected_batches = collections.Counter(number // BATCH_SIZE for number in lost_numbers)
        assert len(affected_batches) > 0.75 * 400  # Dropping whole batches would give 0.2.
    assert 0.02 < len(losses[0] & losses[1]) / len(numbers) < 0.06


@pytest.mark.parametrize("capped_host", ["host0", "host1"])
def test_cap_applies_in_each_direction(create_pool, capped_host):
    pool, (sender, receiver) = start_peers(create_pool, 2)
    pool.set_link(capped_host, link_mbit=2)
    start_time = time.monotonic()
    sender.run_command("send", receiver.address, 30)
    wait_until(lambda: receiver.count_received() == 30 * BATCH_SIZE)

    # 300 kB, less a burst of 128 KiB, take 0.67 s at 2 Mbit/s. Load only adds to that.
    assert time.monotonic() - start_time > 0.6
    pool.set_link(capped_host, link_mbit=0)
    sender.run_command("send", receiver.address, 200)  # More than a capped port would queue.
    wait_until(lambda: receiver.count_received() == 230 * BATCH_SIZE)


@pytest.mark.parametrize(
    "action, can_receive, can_send",
    [
        ("isolate", False, False),
        ("isolate-inbound", False, True),
        ("isolate-outbound", True, False),
    ],
)
def test_isolation_blocks_its_directions_until_healed(create_pool, action, can_receive, can_send):
    pool, (other, target) = start_peers(create_pool, 2)
    pool.inject_fault("host1", action)
    other.run_command("send", target.address, 2)
    target.run_command("send", other.address, 2)
    pool.inject_fault("host1", "heal")
    send_until_received(other, target, target.address)
    send_until_received(target, other, other.address)

    assert (BATCH_SIZE in target.received_numbers) == can_receive
    assert (BATCH_SIZE in other.received_numbers) == can_send


def test_pools_with_equal_addresses_are_separate(create_pool):
    _, (sender, receiver) = start_peers(create_pool, 2)
    _, (_, foreign_receiver) = start_peers(create_pool, 2)
    send_until_received(sender, receiver, receiver.address)

    assert foreign_receiver.address == receiver.address
    assert foreign_receiver.count_received() == 0
