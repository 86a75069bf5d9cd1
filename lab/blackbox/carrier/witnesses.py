"""What a host notes: its readers' verdicts, its router's routes, and how far its clock is from the first host's."""

import json
import socket
import struct
import time
import zlib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from ipaddress import IPv4Network
from typing import Any

CLOCK_PORT = 7399
OPEN, UPDATE, KEEPALIVE = 1, 2, 4


def serve_time(address: str) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as port:
        port.bind((address, CLOCK_PORT))
        while True:
            asked, client = port.recvfrom(8)
            port.sendto(asked + struct.pack("d", time.time()), client)


def clock_ahead_s(reference: str) -> tuple[float, float] | None:
    """The round trip of the quickest of several exchanges, and how far this clock is ahead by that one."""
    exchanges = []
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as port:
        port.settimeout(0.5)
        for _ in range(8):
            with suppress(OSError):
                port.sendto(struct.pack("d", time.time()), (reference, CLOCK_PORT))
                (sent, theirs), now = struct.unpack("dd", port.recv(16)), time.time()
                exchanges.append((now - sent, (now + sent) / 2 - theirs))
    return min(exchanges, default=None)


def stamp(lines: Iterable[bytes], into: list[tuple[float, bytes]]) -> None:
    """The end of the run may cut a reader's last line short."""
    for line in lines:
        if line.endswith(b"\n"):
            into.append((time.time(), line))


def digest(stamped: list[tuple[float, bytes]], with_attacks: bool) -> dict[str, Any]:
    """A reader's lines are parsed only after the run, so that parsing delays none of them."""
    verdicts, statuses, attacks = [], [], []
    for at, line in stamped:
        event = json.loads(line)
        if event["event"] == "status":
            statuses.append((at, event["region"], event["status"], event.get("reason")))
        elif event["event"] == "verdict":
            name = event["region"], event["seq"]
            verdicts.append((at, *name, zlib.crc32(json.dumps(event, sort_keys=True).encode())))
            for step in ("began", "ended") if with_attacks else ():
                attacks += [(*name, step, it["id"], it["victim"], it[f"{step}_ms"]) for it in event[step]]
    return {"verdicts": verdicts, "statuses": statuses, "attacks": attacks}


def prefixes(nlri: bytes) -> Iterator[str]:
    at = 0
    while at < len(nlri):
        end = at + 1 + (nlri[at] + 7) // 8
        yield str(IPv4Network((nlri[at + 1 : end].ljust(4, b"\0"), nlri[at])))
        at = end


def changes(update: bytes) -> Iterator[tuple[str, bool]]:
    """Each IPv4 prefix of an UPDATE, and whether it is announced."""
    attributes = 2 + int.from_bytes(update[:2])
    announced = attributes + 2 + int.from_bytes(update[attributes : attributes + 2])
    yield from ((prefix, False) for prefix in prefixes(update[2:attributes]))
    yield from ((prefix, True) for prefix in prefixes(update[announced:]))


def play_router(address: tuple[str, int], updates: list[tuple[float, bytes]]) -> None:
    """An iBGP peer with no hold timer, which notes when each UPDATE arrives."""

    def message(kind: int, body: bytes = b"") -> bytes:
        return b"\xff" * 16 + struct.pack(">HB", 19 + len(body), kind) + body

    capabilities = struct.pack(">BBHHBBI", 1, 4, 1, 1, 65, 4, 64500)
    opening = struct.pack(">BHH4B3B", 4, 64500, 0, 192, 0, 2, 20, len(capabilities) + 2, 2, len(capabilities))
    with socket.create_server(address) as listener:
        while True:
            with suppress(OSError), listener.accept()[0] as session, session.makefile("rb") as stream:
                session.sendall(message(OPEN, opening + capabilities) + message(KEEPALIVE))
                while len(header := stream.read(19)) == 19:
                    body = stream.read(int.from_bytes(header[16:18]) - 19)
                    if header[18] == UPDATE:
                        updates.append((time.time(), body))
