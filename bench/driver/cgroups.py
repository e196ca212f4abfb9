"""Caps a node's memory, page cache included, and its disk, in a child of this process's own cgroup (v1 or v2)."""

import os
from contextlib import suppress
from pathlib import Path

from .pool import Failure, size_in_bytes

OWN_LEAF = "driver"


class Caps:
    """With no memory and no settings it caps nothing. `may_crawl` allows `limit_reads` once the node has started."""

    def __init__(
        self, disk_of: Path, name: str, memory_bytes: int | None, settings: dict[str, str], may_crawl: bool
    ) -> None:
        self.disk_of, self.name = disk_of, name
        self.folders: set[Path] = set()
        self.rate = size_in_bytes(settings["disk-rate"]) if "disk-rate" in settings else None
        try:
            if memory_bytes:
                self.set("memory", {"memory.limit_in_bytes": memory_bytes}, {"memory.max": memory_bytes})
            for unit, cap in {"iops": int(settings.get("disk-iops", 0)), "bps": self.rate}.items():
                for way in ("read", "write") if cap else ():
                    self.limit(way, unit, cap)
            if may_crawl:
                self.limit_reads(None)
        except OSError as error:
            self.close()
            raise Failure(
                f"Cannot cap a node: {error}. Run as root. With cgroup v2, run alone in a cgroup that is yours, as"
                " under `systemd-run --scope -p Delegate=yes`."
            ) from error

    def limit_reads(self, bytes_per_s: int | None) -> None:
        """None goes back to the turn's own rate."""
        self.limit("read", "bps", bytes_per_s or self.rate)

    def limit(self, way: str, unit: str, cap: int | None) -> None:
        disk = whole_disk(self.disk_of)
        for_v1: dict[str, object] = {f"blkio.throttle.{way}_{unit}_device": f"{disk} {cap or 0}"}
        self.set("blkio", for_v1, {"io.max": f"{disk} {way[0]}{unit}={cap or 'max'}"})

    def set(self, controller: str, for_v1: dict[str, object], for_v2: dict[str, object]) -> None:
        parent, files = own_cgroup(controller), for_v1
        if not parent:
            parent, files = make_room(), for_v2
            (parent / "cgroup.subtree_control").write_text("+io" if controller == "blkio" else "+memory")
        folder = parent / f"node-{os.getpid()}-{self.name}"
        folder.mkdir(exist_ok=True)
        self.folders.add(folder)
        for name, value in files.items():
            (folder / name).write_text(str(value))

    def around(self, command: list[str]) -> list[str]:
        for folder in self.folders:
            command = ["sh", "-c", 'echo $$ >"$0" && exec "$@"', str(folder / "cgroup.procs"), *command]
        return command

    def close(self) -> None:
        for folder in self.folders:
            with suppress(OSError):
                folder.rmdir()


def own_cgroup(controller: str) -> Path | None:
    """In the v1 hierarchy of a controller, or in v2's for the empty name."""
    for _, controllers, path in (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()):
        if controller in controllers.split(","):
            for _, mount, kind, options, *_ in map(str.split, Path("/proc/self/mounts").read_text().splitlines()):
                if kind == "cgroup" and controller in options.split(",") or kind == "cgroup2" and not controller:
                    return Path(mount + path)
    return None


def make_room() -> Path:
    """Moves this process to a leaf, as a v2 cgroup that has processes cannot cap its children. Returns its parent."""
    own = own_cgroup("")
    if not own:
        raise OSError("no cgroup is mounted")
    if own.name == OWN_LEAF:
        return own.parent
    (own / OWN_LEAF).mkdir(exist_ok=True)
    (own / OWN_LEAF / "cgroup.procs").write_text(str(os.getpid()))
    return own


def disk_folder(path: Path) -> Path:
    """The kernel's folder about the block device that holds a path."""
    device = path.stat().st_dev
    return Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()


def whole_disk(path: Path) -> str:
    folder = disk_folder(path)
    return ((folder.parent if (folder / "partition").exists() else folder) / "dev").read_text().strip()
