"""An HTTP proxy on loopback that loses the report of a statement's end, as networks and load balancers do."""

from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread
from urllib.request import Request, urlopen


class LossyProxy(ThreadingHTTPServer):
    def __init__(self, port, cookies):
        super().__init__(("127.0.0.1", 0), Forward)
        self.url = f"http://127.0.0.1:{self.server_port}/"
        self.target = f"http://127.0.0.1:{port}/"
        self.cookies = cookies
        self.next_loss = None
        self.requests = []
        Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class Forward(BaseHTTPRequestHandler):
    def do_POST(self):
        message = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.requests.append(request := Request(self.server.target, message, dict(self.headers)))
        with urlopen(request) as reply:
            body, cookie = reply.read(), reply.headers["Set-Cookie"]
        loss = None
        if cookie.endswith("=end"):
            loss, self.server.next_loss = self.server.next_loss, None
        if loss == "error page":
            self.send_error(504)
        elif loss != "whole":
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            if self.server.cookies:
                self.send_header("Set-Cookie", cookie)
            self.end_headers()
            self.wfile.write(b"" if loss == "body" else body)
