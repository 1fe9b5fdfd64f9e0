"""P4: results. A result is identified by the digest of its random bytes."""

import errno
from collections.abc import Iterator

from promises.history import Event, Fork, group_events


def _get_reads(fork: Fork) -> list[Event]:
    """Returns every answer of ff_read_result and `flockfork results`; no result is digest None."""
    reads = [
        {**read, "digest": read["digest"] if read["result"] == 0 else None}
        for read in fork.find_events("read_result")
        if read["result"] in (0, -errno.ENOENT)
    ]
    for command in fork.find_events("results"):
        digests = {int(name): digest for name, digest in command["digests"].items()}
        subjects = {*digests, *(fork.clone_ids if command["status"] == 0 else ())}
        reads += [
            {"subject": subject, "digest": digests.get(subject), "call_time": command["call_time"]}
            for subject in subjects
        ]
    return reads


def _get_stored_digests(fork: Fork) -> dict[int, str]:
    return {read["subject"]: read["digest"] for read in _get_reads(fork) if read["digest"]}


def check_single_commit(fork: Fork) -> Iterator[object]:
    """P4: at most one commit of a clone ID returns 0, and it comes from the last attempt."""
    for clone_id, commits in group_events(fork.find_events("commit", result=0), "member").items():
        if len(commits) > 1:
            yield commits
        final = fork.final_attempts.get(clone_id)
        if final and (final.state, final.number) != ("succeeded", commits[0]["attempt"]):
            yield commits[0], final


def check_result_contents(fork: Fork) -> Iterator[object]:
    """P4: all readers get the same result: the bytes that the successful attempt committed."""
    reads = [read for read in _get_reads(fork) if read["digest"]]
    for clone_id, series in group_events(reads, "subject").items():
        digest = series[0]["digest"]
        commits = fork.find_events("commit", member=clone_id, result=0)
        if any(event["digest"] != digest for event in series + commits):
            yield series, commits
        calls = fork.find_events("commit_call", member=clone_id, digest=digest)
        if final := fork.final_attempts.get(clone_id):
            calls = [c for c in calls if (final.state, final.number) == ("succeeded", c["attempt"])]
        if not calls:
            yield series[0], final


def check_result_durability(fork: Fork) -> Iterator[object]:
    """P4: once a commit has returned 0, or a join has counted it, no reader finds it absent."""
    for read in _get_reads(fork):
        confirmations = fork.find_events("commit", member=read["subject"], result=0)
        final = fork.final_attempts.get(read["subject"])
        if final and final.state == "succeeded" and fork.find_event(
            "commit_call", member=final.clone_id, attempt=final.number
        ):
            confirmations += [join for join in fork.find_events("join") if join["result"] >= 0]
            confirmations += fork.find_events("inspect", is_audit=True)
        for confirmation in confirmations if read["digest"] is None else ():
            if fork.history.is_before(confirmation["time"], read["call_time"]):
                yield confirmation, read
    for command in fork.find_events("results", is_audit=True):
        if command["status"] != 0:
            yield command


def check_commit_refusals(fork: Fork) -> Iterator[object]:
    """P4: -EALREADY and -ESTALE are true, and a refused commit never becomes the result."""
    stored_digests = _get_stored_digests(fork)
    for commit in fork.find_events("commit"):
        final = fork.final_attempts.get(commit["member"])
        if not final or commit["result"] not in (-errno.EALREADY, -errno.ESTALE):
            continue
        if commit["result"] == -errno.EALREADY:
            is_true = final.state == "succeeded"
        else:
            is_true = (final.state, final.number) != ("succeeded", commit["attempt"])
        # Two commits of zero bytes have one digest.
        is_stored = stored_digests.get(final.clone_id) == commit["digest"] != "0:0"
        if is_stored or not is_true:
            yield commit, final


def check_result_records(fork: Fork) -> Iterator[object]:
    """P4: a result's record names two hosts, the last attempt and the size that readers get."""
    stored_digests = _get_stored_digests(fork)
    for inspection in fork.find_events("inspect", status=0):
        for member in inspection["report"]["members"]:
            if not (result := member["result"]):
                continue
            digest = stored_digests.get(member["clone_id"])
            has_wrong_size = digest and not digest.startswith(f"{result['size_bytes']}:")
            has_two_hosts = len(set(result["replica_hosts"])) >= 2
            if has_wrong_size or not has_two_hosts or result["attempt"] != member["attempt"]:
                yield member


RULES = (
    check_single_commit,
    check_result_contents,
    check_result_durability,
    check_commit_refusals,
    check_result_records,
)
