"""A parent that has its members evaluate Python expressions.

Usage: evaluating_member.py CLONE_COUNT MAX_ATTEMPTS SETUP_STATEMENT

Prints the fork's ID. Each line "MEMBER_ID EXPRESSION" of standard input then gets one line of JSON:
the value, the name of an errno value, or {"failure": REASON} if the clone fails.
"""

import errno
import json
import sys
from typing import Any

import flockfork

MODULES = "ctypes, glob, hashlib, mmap, os, shutil, socket, subprocess, sys, tempfile, flockfork"


def evaluate_expression(expression: str, variables: dict[str, Any]) -> str:
    try:
        return json.dumps(eval(expression, variables), default=str)
    except OSError as error:
        return json.dumps(errno.errorcode[error.errno])


def call_clone(cluster: flockfork.Cluster, clone_id: int, expression: str) -> str:
    attempt = cluster.get_member(clone_id).attempt
    cluster.send_message(clone_id, expression.encode())
    while (member := cluster.get_member(clone_id)).state == flockfork.MemberState.RUNNING:
        if member.attempt != attempt:
            break
        try:
            return cluster.receive_message(timeout=0.2)[1].decode()
        except flockfork.FlockforkError:
            continue
    return json.dumps({"failure": member.failure_reason})


def main() -> None:
    variables: dict[str, Any] = {}
    exec(f"import {MODULES}\nfrom pathlib import Path\n{sys.argv[3]}", variables)
    with flockfork.fork(int(sys.argv[1]), max_attempts=int(sys.argv[2]), timeout=60) as cluster:
        variables["cluster"] = cluster
        while cluster.member_id != 0:
            expression = cluster.receive_message()[1].decode()
            cluster.send_message(0, evaluate_expression(expression, variables).encode())
        print(cluster.fork_id, flush=True)
        for line in sys.stdin:
            member_id, expression = line.split(" ", 1)
            if member_id == "0":
                print(evaluate_expression(expression, variables), flush=True)
            else:
                print(call_clone(cluster, int(member_id), expression), flush=True)
        cluster.kill_clones()
        cluster.close()


if __name__ == "__main__":
    main()
