#!/usr/bin/env python3
"""Estimates what Reed-Solomon parity would cost as the repair method. See journal/page-repair.md.

The model favours parity: the server learns the exact losses of each group of datagrams, and
multicasts one more parity datagram at a time until every receiver can decode the group.
"""

import argparse
import random


def simulate_group(group_size: int, receiver_count: int, loss: float) -> tuple[int, float]:
    """Returns the datagrams sent for one group, and the mean number that a receiver got."""
    received_counts = [0] * receiver_count
    sent_count = 0
    while min(received_counts) < group_size:
        sent_count += 1
        received_counts = [count + (random.random() >= loss) for count in received_counts]
    return sent_count, sum(received_counts) / receiver_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--receivers", type=int, default=64)
    parser.add_argument("--groups", type=int, default=300)
    arguments = parser.parse_args()
    random.seed(1)
    print("loss  group_size  server_copies  duplicate_fraction")
    for loss in (0.01, 0.05):
        for group_size in (7, 44, 200):
            results = [
                simulate_group(group_size, arguments.receivers, loss)
                for _ in range(arguments.groups)
            ]
            data_count = group_size * arguments.groups
            copies = sum(sent_count for sent_count, _ in results) / data_count
            duplicates = 1 - data_count / sum(received_count for _, received_count in results)
            print(f"{loss:4}  {group_size:10}  {copies:13.3f}  {duplicates:18.3f}")


if __name__ == "__main__":
    main()
