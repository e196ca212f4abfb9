"""One address on loopback in front of several coordinators. It can lose replies and cut connections."""

import socket
from contextlib import suppress
from itertools import cycle
from threading import Thread


class Balancer:
    def __init__(self, ports):
        self.ports = cycle(ports)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.open = []
        self.loses_replies = False
        Thread(target=self.serve, daemon=True).start()

    def serve(self):
        with suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                try:
                    server = socket.create_connection(("127.0.0.1", next(self.ports)))
                except OSError:
                    client.close()
                    continue
                self.open += [client, server]
                Thread(target=self.copy, args=(client, server, False), daemon=True).start()
                Thread(target=self.copy, args=(server, client, True), daemon=True).start()

    def copy(self, source, target, is_reply):
        with suppress(OSError):
            while data := source.recv(65536):
                if not (is_reply and self.loses_replies):
                    target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def cut(self):
        """The client's next connection goes to the next coordinator."""
        ends, self.open = self.open, []
        for end in ends:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        self.loses_replies = False
