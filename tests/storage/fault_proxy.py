"""An HTTP proxy in front of MinIO that records requests and injects faults."""

import contextlib
import http.client
import http.server
import ssl
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from storage.s3_server import MINIO_PORT
from storage.storage_network import StorageNetwork


@dataclass
class Request:
    host: str  # The pool's host that has sent it.
    method: str
    path: str
    headers: dict[str, str]  # By lowercase name.
    body: bytes = field(repr=False)

    def get_phase(self) -> str:
        if "uploadId=" in self.path:
            return {"PUT": "write", "GET": "list", "POST": "commit", "DELETE": "abort"}[self.method]
        if self.method == "GET" and "uploads=" in self.path:
            return "find"
        if self.method == "GET":
            return "describe" if self.headers.get("range") == "bytes=0-0" else "read"
        return {"POST": "begin", "PUT": "put", "HEAD": "head", "DELETE": "delete"}[self.method]


@dataclass
class Response:
    status: int
    body: bytes = b""
    headers: dict[str, str] = field(default_factory=dict)  # By lowercase name.
    sent_bytes: int | None = None  # The connection ends after this much of the whole reply.

    def encode_reply(self) -> bytes:
        defaults = {"content-length": str(len(self.body)), "connection": "close"}
        lines = [f"{name}: {value}" for name, value in (defaults | self.headers).items()]
        head = "\r\n".join([f"HTTP/1.1 {self.status} Reply", *lines, "", ""])
        return (head.encode("latin-1") + self.body)[: self.sent_bytes]


def create_s3_error(status: int, code: str, message: str = "Injected") -> Response:
    body = f"<Error><Code>{code}</Code><Message>{message}</Message></Error>"
    return Response(status, body.encode())


class FaultProxy:
    def __init__(self, network: StorageNetwork) -> None:
        self.network = network
        self.endpoint_url = ""
        self.requests: list[Request] = []
        self.handle_request: Callable[[Request], Response] = self.forward_request

    def forward_request(self, request: Request) -> Response:
        connection = http.client.HTTPConnection(self.network.address, MINIO_PORT)
        with contextlib.closing(connection):
            self.network.call_inside(connection.connect)
            connection.request(request.method, request.path, request.body or None, request.headers)
            reply = connection.getresponse()
            headers = {name.lower(): value for name, value in reply.getheaders()}
            headers.pop("transfer-encoding", None)
            return Response(reply.status, reply.read(), headers)

    def list_hosts(self, phase: str) -> set[str]:
        return {request.host for request in self.requests if request.get_phase() == phase}


@contextlib.contextmanager
def run_fault_proxy(
    network: StorageNetwork, tls_context: ssl.SSLContext | None = None
) -> Iterator[FaultProxy]:
    proxy = FaultProxy(network)

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def serve_request(self) -> None:
            headers = {name.lower(): value for name, value in self.headers.items()}
            headers.pop("expect", None)
            body_bytes = int(headers.get("content-length", 0))
            host = network.hosts_by_address[self.client_address[0]]
            request = Request(host, self.command, self.path, headers, self.rfile.read(body_bytes))
            self.close_connection = True
            if len(request.body) < body_bytes:
                return
            proxy.requests.append(request)
            response = proxy.handle_request(request)
            with contextlib.suppress(OSError):  # The client has given up.
                self.wfile.write(response.encode_reply())

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve_request

        def log_message(self, *_: Any) -> None:
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 128

    with network.call_inside(lambda: Server((network.address, 0), Handler)) as server:
        if tls_context:
            server.socket = tls_context.wrap_socket(
                server.socket, server_side=True, do_handshake_on_connect=False
            )
        scheme = "https" if tls_context else "http"
        proxy.endpoint_url = f"{scheme}://{network.address}:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield proxy
        finally:
            server.shutdown()
