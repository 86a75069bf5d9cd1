"""Exporters of sFlow 5, IPFIX, NetFlow 9 and NetFlow 5, written from the specifications to share nothing with the product."""

import random
import socket
import struct
import time
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

SAMPLING = 2048
SAMPLES_PER_DATAGRAM = 8
TEMPLATES_EVERY_S = 10
CACHE_TIMEOUT_S = 2
TCP, UDP, SYN, ACK = 6, 17, 0x02, 0x10


@dataclass(frozen=True)
class Packet:
    destination: bytes
    protocol: int
    ports: tuple[int, int]
    length: int
    flags: int = ACK
    source: bytes = field(default_factory=lambda: bytes([random.randint(11, 99)]) + random.randbytes(3))

    def frame(self) -> bytes:
        """Its first 56 bytes on Ethernet."""
        ip = struct.pack("!BBHHHBBH", 0x45, 0, self.length, 0, 0, 57, self.protocol, 0) + self.source + self.destination
        tcp = struct.pack("!HHIIBBHHH", *self.ports, random.getrandbits(32), 0, 0x50, self.flags, 65535, 0, 0)
        transport = tcp if self.protocol == TCP else struct.pack("!HHHH", *self.ports, self.length - 20, 0)
        return (b"\2\0\0\0\0\1\2\0\0\0\0\2\x08\0" + ip + transport).ljust(56, b"\0")

    @property
    def tcp_flags(self) -> int:
        return self.flags if self.protocol == TCP else 0


class Exporter(Protocol):
    def datagrams(self, packets: list[Packet]) -> Iterator[bytes]:
        """What it sends, now that it has sampled these."""


def uptime_ms() -> int:
    return int(time.monotonic() * 1000 + 1e6) % 2**32


def batches(records: list[bytes]) -> Iterator[list[bytes]]:
    return (records[n : n + SAMPLES_PER_DATAGRAM] for n in range(0, len(records), SAMPLES_PER_DATAGRAM))


class Sflow:
    def __init__(self, agent: str) -> None:
        self.agent, self.sent, self.samples = socket.inet_aton(agent), 0, 0

    def sample(self, packet: Packet) -> bytes:
        self.samples += 1
        body = struct.pack("!7I", self.samples, 1, SAMPLING, self.samples * SAMPLING % 2**32, 0, 1, 2)
        body += struct.pack("!7I", 1, 1, 16 + 56, 1, max(64, packet.length + 18), 4, 56) + packet.frame()
        return struct.pack("!II", 1, len(body)) + body

    def datagrams(self, packets: list[Packet]) -> Iterator[bytes]:
        for samples in batches([self.sample(packet) for packet in packets]):
            self.sent += 1
            yield struct.pack("!II4sIIII", 5, 1, self.agent, 0, self.sent, uptime_ms(), len(samples)) + b"".join(
                samples
            )


def flow_set(number: int, body: bytes) -> bytes:
    body += bytes(-len(body) % 4)
    return struct.pack("!HH", number, 4 + len(body)) + body


class Templated:
    """IPFIX (version 10) or NetFlow 9 with no cache: a record for each packet, and the rate in an option."""

    # Information elements and their lengths: a flow's keys and counters, or a frame's size and its first bytes.
    FLOW = (8, 4, 12, 4, 4, 1, 7, 2, 11, 2, 6, 1, 2, 4, 1, 4, 10, 4)
    SECTION = (10, 4, 312, 2, 315, 56)

    def __init__(self, version: int, sections: bool, _agent: str) -> None:
        self.version, self.sections, self.number, self.templates_due = version, sections, 0, 0.0

    def record(self, p: Packet) -> bytes:
        if self.sections:
            return struct.pack("!IH", 1, max(60, p.length + 14)) + p.frame()
        flow = p.source + p.destination + struct.pack("!BHHBIII", p.protocol, *p.ports, p.tcp_flags, 1, p.length, 1)
        return flow + self.stamp() + self.stamp()

    def stamp(self) -> bytes:
        return struct.pack("!Q", int(time.time() * 1000)) if self.version == 10 else struct.pack("!I", uptime_ms())

    def templates(self) -> bytes:
        ipfix = self.version == 10
        fields = self.SECTION if self.sections else self.FLOW + ((152, 8, 153, 8) if ipfix else (22, 4, 21, 4))
        template = struct.pack(f"!{2 + len(fields)}H", 256, len(fields) // 2, *fields)
        option = struct.pack("!7H", 257, *((2, 1, 149, 4) if ipfix else (4, 4, 1, 4)), 34, 4)
        return (
            flow_set(2 * ipfix, template)
            + flow_set(2 * ipfix + 1, option)
            + flow_set(257, struct.pack("!II", 1, SAMPLING))
        )

    def message(self, sets: bytes, records: int, templates: int = 0) -> bytes:
        """IPFIX numbers its data records, and NetFlow 9 its datagrams."""
        number, self.number = self.number, self.number + (records if self.version == 10 else 1)
        if self.version == 10:
            return struct.pack("!HHIII", 10, 16 + len(sets), int(time.time()), number, 1) + sets
        return struct.pack("!HHIIII", 9, records + templates, uptime_ms(), int(time.time()), number, 1) + sets

    def datagrams(self, packets: list[Packet]) -> Iterator[bytes]:
        if time.monotonic() > self.templates_due:
            self.templates_due = time.monotonic() + TEMPLATES_EVERY_S
            yield self.message(self.templates(), 1, templates=2)
        for records in batches([self.record(packet) for packet in packets]):
            yield self.message(flow_set(256, b"".join(records)), len(records))


class Cached:
    """NetFlow 5. Sampled flows are nearly all of one packet, so each leaves the cache when it has been idle."""

    def __init__(self, _agent: str) -> None:
        self.cache, self.flows = deque[tuple[int, Packet]](), 0

    def datagrams(self, packets: list[Packet]) -> Iterator[bytes]:
        self.cache.extend((uptime_ms(), packet) for packet in packets)
        expired = []
        while self.cache and uptime_ms() - self.cache[0][0] > CACHE_TIMEOUT_S * 1000:
            at, p = self.cache.popleft()
            counts = struct.pack("!IHHIIIIHHxBB9x", 0, 1, 2, 1, p.length, at, at, *p.ports, p.tcp_flags, p.protocol)
            expired.append(p.source + p.destination + counts)
        for records in batches(expired):
            now = divmod(time.time_ns(), 10**9)
            yield struct.pack("!HHIIIIxxH", 5, len(records), uptime_ms(), *now, self.flows, SAMPLING) + b"".join(
                records
            )
            self.flows += len(records)


FORMATS: dict[str, Callable[[str], Exporter]] = {
    "sflow": Sflow,
    "ipfix-sections": partial(Templated, 10, True),
    "ipfix": partial(Templated, 10, False),
    "netflow-9": partial(Templated, 9, False),
    "netflow-5": Cached,
}
