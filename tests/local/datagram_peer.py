"""Sends and receives UDP datagrams on a host of a local pool, as lines on standard input direct.

    join GROUP            joins a multicast group
    send ADDRESS COUNT    sends COUNT batches of 10 numbered datagrams, each batch as one GSO packet
    list                  prints the numbers of the datagrams received since the last `list`

Each command is answered with one line of JSON.
"""

import json
import socket
import struct
import sys

PORT = 7000
DATAGRAM_BYTES = 1000
BATCH_SIZE = 10
UDP_SEGMENT = 103
SO_RCVBUFFORCE = 33


def send_batches(peer: socket.socket, address: str, batch_count: int) -> None:
    for first_number in range(0, batch_count * BATCH_SIZE, BATCH_SIZE):
        numbers = range(first_number, first_number + BATCH_SIZE)
        batch = b"".join(number.to_bytes(DATAGRAM_BYTES, "little") for number in numbers)
        peer.sendto(batch, (address, PORT))


def receive_numbers(peer: socket.socket) -> list[int]:
    numbers = []
    try:
        while True:
            numbers.append(int.from_bytes(peer.recv(65536, socket.MSG_DONTWAIT), "little"))
    except BlockingIOError:
        return numbers


def serve_commands() -> None:
    peer = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    peer.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    peer.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, DATAGRAM_BYTES)
    peer.bind(("", PORT))
    for line in sys.stdin:
        command, *arguments = line.split()
        if command == "join":
            request = struct.pack("4sI", socket.inet_aton(arguments[0]), socket.INADDR_ANY)
            peer.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, request)
        elif command == "send":
            send_batches(peer, arguments[0], int(arguments[1]))
        print(json.dumps(receive_numbers(peer) if command == "list" else []), flush=True)


if __name__ == "__main__":
    serve_commands()
