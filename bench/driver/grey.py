"""Faults that leave a worker up. Each is a context, and the worker is well again at its end."""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .cgroups import Caps
from .node import Node, output_of

# A machine's device, in the network namespace that `local` has made for it.
LINK = "link"
TABLE = ["table", "inet", "drive"]
SLOW_PERIOD_S = 1


@contextmanager
def crawling(caps: Caps, mb_s: float) -> Iterator[None]:
    caps.limit_reads(round(mb_s * (1 << 20)))
    try:
        yield
    finally:
        caps.limit_reads(None)


@contextmanager
def slowed(node: Node, percent: float) -> Iterator[None]:
    """It runs for only that part of each second."""
    well = threading.Event()

    def stutter() -> None:
        while not well.is_set():
            node.send(signal.SIGSTOP)
            well.wait(SLOW_PERIOD_S * (1 - percent / 100))
            node.send(signal.SIGCONT)
            well.wait(SLOW_PERIOD_S * percent / 100)

    thread = threading.Thread(target=stutter, daemon=True)
    thread.start()
    try:
        yield
    finally:
        well.set()
        thread.join()


def shape(link_mb_s: int, *namespace: str, device: str = LINK) -> None:
    """Sets the rate at which a healthy device sends. With 0 it has no limit."""
    shaper = ["tbf", "rate", f"{link_mb_s}mbps", "burst", "512kb", "latency", "50ms"] if link_mb_s else ["pfifo"]
    output_of(["tc", *namespace, "qdisc", "replace", "dev", device, "root", *shaper])


@contextmanager
def thinned(mbit_s: float, link_mb_s: int) -> Iterator[None]:
    shaper = ["tbf", "rate", f"{mbit_s:g}mbit", "burst", "64kb", "latency", "100ms"]
    output_of(["tc", "qdisc", "replace", "dev", LINK, "root", *shaper])
    try:
        yield
    finally:
        shape(link_mb_s)


@contextmanager
def dropping(packets: str) -> Iterator[None]:
    """Drops those that come in and match an expression of nftables."""
    rules = f"{{ chain input {{ type filter hook input priority 0; iifname {LINK} {packets} drop; }}; }}"
    output_of(["nft", " ".join([*TABLE, rules])])
    try:
        yield
    finally:
        output_of(["nft", "delete", *TABLE])


def at_random(percent: float) -> str:
    return f"numgen random mod 10000 < {round(100 * percent)}"


def calls_from(hosts: list[str]) -> str:
    """Whatever those send on connections that they have opened. Replies to this machine's own calls get through."""
    return f"ip saddr {{ {', '.join(hosts)} }} tcp dport < {first_callers_port()}"


def first_callers_port() -> int:
    return int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
