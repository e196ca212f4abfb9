"""HTTP/1.1 for a relay: it reads heads, and moves bodies from socket to socket without copying them, but for TLS."""

import fcntl
import os
import select
import socket
import ssl
from contextlib import suppress
from dataclasses import dataclass

HEAD_BYTES = 4096
PIPE_BYTES = 1 << 20
BATCH_BYTES = 512 << 10
COPY_BYTES = 112 << 10


@dataclass
class Head:
    """The first line's three parts, and the headers by their names in lower case."""

    line: list[str]
    headers: dict[str, str]

    @property
    def length(self) -> int:
        return int(self.headers.get("content-length", 0))

    def encoded(self) -> bytes:
        lines = [" ".join(self.line), *(f"{name}: {value}" for name, value in self.headers.items()), "", ""]
        return "\r\n".join(lines).encode("latin-1")


class Pipe:
    def __init__(self) -> None:
        self.outlet, self.inlet = os.pipe()
        with suppress(PermissionError):
            fcntl.fcntl(self.inlet, fcntl.F_SETPIPE_SZ, PIPE_BYTES)

    def close(self) -> None:
        os.close(self.outlet)
        os.close(self.inlet)


class Connection:
    """An end that comes too soon is a ConnectionResetError."""

    def __init__(self, peer: socket.socket) -> None:
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket, self.unread = peer, b""

    def head(self) -> Head:
        first, *lines = self.until(b"\r\n\r\n").decode("latin-1").split("\r\n")
        headers: dict[str, str] = {}
        for name, _, value in (line.partition(":") for line in lines):
            name, value = name.lower(), value.strip()
            headers[name] = f"{headers[name]},{value}" if name in headers else value
        return Head(first.split(" ", 2), headers)

    def body(self, head: Head) -> bytes:
        if "transfer-encoding" not in head.headers:
            return self.take(head.length)
        chunks = []
        while size := int(self.until(b"\r\n"), 16):
            chunks.append(self.take(size + 2)[:-2])
        while self.until(b"\r\n"):
            pass
        return b"".join(chunks)

    def forward(self, head: Head, length: int, target: "Connection", pipe: Pipe) -> None:
        """Sends the head, and the next `length` bytes of this connection."""
        first, self.unread = self.unread[:length], self.unread[length:]
        target.socket.sendall(head.encoded() + first)
        if isinstance(self.socket, ssl.SSLSocket) or isinstance(target.socket, ssl.SSLSocket):
            self.copy(length - len(first), target)
        else:
            self.splice(length - len(first), target, pipe)

    def copy(self, length: int, target: "Connection") -> None:
        buffer = memoryview(bytearray(min(length, COPY_BYTES)))
        while length:
            if not (moved := self.socket.recv_into(buffer[:length])):
                raise ConnectionResetError
            target.socket.sendall(buffer[:moved])
            length -= moved

    def splice(self, length: int, target: "Connection", pipe: Pipe) -> None:
        while length:
            # Waking for each packet would cost more than moving it.
            self.wake_at(min(length, BATCH_BYTES))
            moved = os.splice(self.socket.fileno(), pipe.inlet, min(length, PIPE_BYTES))
            if not moved:
                raise ConnectionResetError
            length -= moved
            while moved:
                moved -= os.splice(pipe.outlet, target.socket.fileno(), moved)
        self.wake_at(1)

    def wake_at(self, waiting_bytes: int) -> None:
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, waiting_bytes)

    def is_idle(self) -> bool:
        """False once its peer has closed it."""
        readable = select.poll()
        readable.register(self.socket, select.POLLIN)
        return not readable.poll(0)

    def close(self) -> None:
        self.socket.close()

    def until(self, end: bytes) -> bytes:
        while end not in self.unread:
            self.receive()
        taken, _, self.unread = self.unread.partition(end)
        return taken

    def take(self, length: int) -> bytes:
        while len(self.unread) < length:
            self.receive()
        taken, self.unread = self.unread[:length], self.unread[length:]
        return taken

    def receive(self) -> None:
        if not (block := self.socket.recv(HEAD_BYTES)):
            raise ConnectionResetError
        self.unread += block
