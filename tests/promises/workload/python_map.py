"""The checker's Python guest. Prints the value of each item, which depends on the parent's memory.

Usage: python3 python_map.py JOB PLAN_JSON
"""

import json
import random
import sys
import time
import zlib

TABLE_SIZE = 4 << 20
BLOCK_SIZE = 10_000


def generate_table(job: str) -> bytearray:
    return bytearray(random.Random(job).randbytes(TABLE_SIZE))


def compute_value(table: bytearray, item: int) -> bytes:
    offset = item * BLOCK_SIZE % TABLE_SIZE
    return b"%d %d\n" % (item, zlib.crc32(table[offset : offset + BLOCK_SIZE]))


def main() -> None:
    import flockfork  # The checker imports this module without the package.

    table = generate_table(sys.argv[1])
    plan = json.loads(sys.argv[2])

    def process_item(item: int) -> bytes:
        time.sleep(plan["item_seconds"])
        return compute_value(table, item)

    map_items = flockfork.imap if plan["is_lazy"] else flockfork.map
    values = map_items(process_item, range(plan["item_count"]), **plan["keywords"])
    table[:] = bytes(TABLE_SIZE)  # The fork of imap can still be queued. No clone may see this.
    sys.stdout.buffer.writelines(values)


if __name__ == "__main__":
    main()
