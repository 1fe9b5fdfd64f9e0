"""Messages and barriers. A message is identified by the digest of its random bytes."""

import errno
import itertools
from collections.abc import Iterator

from promises.history import Event, Fork, group_events
from promises.rules.excuses import (
    has_external_cause,
    list_parent_faults,
    list_parent_hosts,
    may_lose_parent,
)

DELIVERY_SECONDS = 1.5  # Below the workload's receive timeout.


def _get_receipts(fork: Fork) -> list[Event]:
    return [event for event in fork.find_events("receive") if event["result"] >= 0]


def _match_messages(fork: Fork) -> list[tuple[Event, Event]]:
    """Returns (send_call, receive) pairs, in order of receipt."""
    sends = {event["digest"]: event for event in fork.find_events("send_call")}
    return [(sends[e["digest"]], e) for e in _get_receipts(fork) if e["digest"] in sends]


def check_message_integrity(fork: Fork) -> Iterator[object]:
    """A received message has the bytes, the sender and the destination of one that was sent."""
    sends = {(e["digest"], e["member"], e["destination"]) for e in fork.find_events("send_call")}
    for receipt in _get_receipts(fork):
        if (receipt["digest"], receipt["source"], receipt["member"]) not in sends:
            yield receipt


def check_no_duplicate_message(fork: Fork) -> Iterator[object]:
    """A message is received at most once, counting all attempts of its destination."""
    for receipts in group_events(_get_receipts(fork), "digest").values():
        if len(receipts) > 1:
            yield receipts


def check_message_order(fork: Fork) -> Iterator[object]:
    """Messages arrive in order, without a gap, and never after those of a later attempt."""
    deliveries = [send | {"receiver": event["process"]} for send, event in _match_messages(fork)]
    for series in group_events(deliveries, "receiver", "member").values():
        for earlier, later in itertools.pairwise(series):
            first, last = earlier["sequence_number"], later["sequence_number"]
            if (later["attempt"], last) <= (earlier["attempt"], first):
                yield earlier, later
            elif later["attempt"] == earlier["attempt"]:
                sends = fork.find_events(
                    "send", process=later["process"], destination=later["destination"], result=0
                )
                yield from (send for send in sends if first < send["sequence_number"] < last)


def check_message_fencing(fork: Fork) -> Iterator[object]:
    """A message that an attempt sends after its successor has started is dropped."""
    for send, receipt in _match_messages(fork):
        for start in fork.find_events("member_start", member=send["member"]):
            if start["attempt"] > send["attempt"] and fork.history.is_before(
                start["time"], send["time"]
            ):
                yield start, send, receipt


def _may_delay_message(fork: Fork, send: Event, timeout: Event) -> bool:
    """Whether a fault can have kept the message of `send` from the receive call `timeout`."""
    faults = fork.history.faults
    times = (timeout["call_time"], timeout["time"])
    members = (send["member"], timeout["member"])
    hosts = [attempt.host for attempt in fork.attempts if attempt.clone_id in members]
    # A sibling's host can be the receiver's relay or standby, and delay the record of the return.
    page_hosts = [attempt.host for attempt in fork.attempts]
    return bool(
        list_parent_faults(fork, timeout["time"], hosts)
        or faults.list_faults(*times, [fork.parent_host, *page_hosts])
        or faults.is_link_delayed(*times, [*list_parent_hosts(fork), *hosts])
        # The daemon reads the sender's attempt from etcd before it delivers a message.
        or faults.is_store_delayed(*times)
    )


def check_message_delivery(fork: Fork) -> Iterator[object]:
    """Without a fault or a restart, a receiver that waits gets every message sent to it."""
    if not fork.audit:
        return
    received_digests = {receipt["digest"] for receipt in _get_receipts(fork)}
    restarted_ids = {attempt.clone_id for attempt in fork.attempts if attempt.state == "failed"}
    for timeout in fork.find_events("receive", result=-errno.ETIMEDOUT, attempt=1):
        for send in fork.find_events("send", destination=timeout["member"], result=0):
            is_overdue = send["time"] + DELIVERY_SECONDS < timeout["time"]
            is_current = send["member"] not in restarted_ids
            is_missing = is_overdue and is_current and send["digest"] not in received_digests
            if is_missing and not _may_delay_message(fork, send, timeout):
                yield send, timeout


def check_barrier_release(fork: Fork) -> Iterator[object]:
    """Barrier n returns 0 only after every member has made its n-th call."""
    for number, returns in group_events(fork.find_events("barrier", result=0), "number").items():
        for member_id in (0, *fork.clone_ids):
            call = fork.find_event("barrier_call", member=member_id, number=number)
            if not call or fork.history.is_before(returns[0]["time"], call["time"]):
                yield returns[0], member_id, call


def check_barrier_failure(fork: Fork) -> Iterator[object]:
    """A barrier gives -EHOSTDOWN only if some member became final without reaching it."""
    for failure in fork.find_events("barrier", result=-errno.EHOSTDOWN):
        if success := fork.find_event("barrier", result=0, number=failure["number"]):
            yield failure, success
        callers = fork.find_events("barrier_call", number=failure["number"])
        has_absent_member = {call["member"] for call in callers} != {0, *fork.clone_ids}
        has_lost_member = may_lose_parent(fork, failure["time"]) or any(
            attempt.state == "failed" and has_external_cause(fork, attempt)
            for attempt in fork.attempts
        )
        if not (has_absent_member or has_lost_member):
            yield failure


RULES = (
    check_message_integrity,
    check_no_duplicate_message,
    check_message_order,
    check_message_fencing,
    check_message_delivery,
    check_barrier_release,
    check_barrier_failure,
)
