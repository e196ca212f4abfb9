"""A REST catalog behind a gateway that goes wrong."""

import http.client
import http.server
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit


class Catalog:
    """Iceberg's own test server, and a gateway before it.

    `fault` is asked about each request, and gives None or what goes wrong.
    """

    def __init__(self, product: Path, env: dict, warehouse: str = "s3://lake/warehouse") -> None:
        self.process = subprocess.Popen(
            [product, "bench", "catalog", warehouse, "--port", "0"],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
            env=env | {"DAYBREAK_OPTS": env.get("DAYBREAK_OPTS", "") + " -Xmx700m"},
        )
        self.address = urlsplit(self.process.stdout.readline().strip()).netloc
        self.fault: Callable[[str, str, bytes], str | None] = lambda *_: None
        outer = self

        class Gateway(http.server.BaseHTTPRequestHandler):
            def relay(self) -> None:
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                how, _, figure = (outer.fault(self.command, self.path, body) or "").partition(" ")
                if how == "hang-up":
                    return
                if how in ("error", "late"):
                    self.answer(int(figure), b"404 page not found\n" if figure == "404" else b"<html>Gateway</html>")
                    if how == "error":
                        return
                time.sleep(3 if how == "late" else float(figure) if how == "slow" else 0)
                status, text = outer.ask(self.command, self.path, body)
                if how == "error-after":
                    self.answer(int(figure), b"<html>Gateway</html>")
                elif how == "cut":
                    self.answer(status, text, b"")
                elif how == "cut-close":
                    self.send_response(status)
                    self.end_headers()
                elif how not in ("late", "lose"):
                    self.answer(status, text)

            def answer(self, status: int, text: bytes, sent: bytes | None = None) -> None:
                self.send_response(status)
                self.send_header("Content-Length", str(len(text)))
                self.send_header("Connection", "close")
                self.end_headers()
                self.wfile.write(text if sent is None else sent)

            do_GET = do_POST = do_DELETE = do_HEAD = relay

            def log_message(self, *_) -> None:
                pass

        http.server.ThreadingHTTPServer.request_queue_size = 128
        self.gateway = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
        self.gateway.handle_error = lambda *_: None
        self.uri = f"http://127.0.0.1:{self.gateway.server_port}"
        threading.Thread(target=self.gateway.serve_forever, daemon=True).start()

    def ask(self, method: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        """Not through the gateway."""
        link = http.client.HTTPConnection(self.address, timeout=60)
        try:
            link.request(method, path, body or None, {"Content-Type": "application/json"})
            answer = link.getresponse()
            return answer.status, answer.read()
        finally:
            link.close()

    def stop(self) -> None:
        with suppress(OSError):
            self.process.kill()
        self.process.wait()
