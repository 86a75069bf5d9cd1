"""Routers that send sFlow version 5, written from its specification so as to share nothing with the product."""

import random
import socket
import struct
import time
from dataclasses import dataclass
from multiprocessing.connection import Connection

SAMPLING = 2048
CALM_SAMPLES_PER_S = 120
FLOOD_SAMPLES_PER_S = 500
TICK_S = 0.02
SAMPLES_PER_DATAGRAM = 8
TCP, UDP, SYN, ACK = 6, 17, 0x02, 0x10


@dataclass(frozen=True)
class Flood:
    victim: str
    vector: str  # "syn" or "ntp"
    routers: list[int]
    until: float


def address(router: int) -> str:
    return f"127.1.0.{router}"


def sampled_header(destination: bytes, protocol: int, ports: tuple[int, int], length: int, flags: int = ACK) -> bytes:
    """The records of a flow sample: one raw Ethernet header, of an IP packet of this length."""
    source = bytes([random.randint(11, 99)]) + random.randbytes(3)
    ip = struct.pack("!BBHHHBBH4s4s", 0x45, 0, length, 0, 0, 57, protocol, 0, source, destination)
    tcp = struct.pack("!HHIIBBHHH", *ports, random.getrandbits(32), 0, 0x50, flags, 65535, 0, 0)
    transport = tcp if protocol == TCP else struct.pack("!HHHH", *ports, length - 20, 0)
    frame = (b"\2\0\0\0\0\1\2\0\0\0\0\2\x08\0" + ip + transport).ljust(56, b"\0")
    return struct.pack("!7I", 1, 1, 16 + len(frame), 1, max(64, length + 18), 4, len(frame)) + frame


def calm_packet(region: int) -> bytes:
    """Web traffic to any of the hosts of 10.REGION.0.0/16."""
    destination, ports = bytes([10, region]) + random.randbytes(2), (443, random.randint(1024, 65535))
    return sampled_header(
        destination, TCP if random.random() < 0.8 else UDP, ports, random.choice([52, 600, 1400, 1400])
    )


def flood_packet(flood: Flood) -> bytes:
    victim, port = socket.inet_aton(flood.victim), random.randint(1024, 65535)
    if flood.vector == "syn":
        return sampled_header(victim, TCP, (port, 80), 40, SYN)
    return sampled_header(victim, UDP, (123, port), 468)


class Router:
    def __init__(self, number: int, collectors: list[int]) -> None:
        self.number, self.collectors = number, collectors
        self.datagrams, self.samples, self.booted = 0, 0, time.monotonic() - 1000
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address(number), 0))

    def sample(self, records: bytes) -> bytes:
        self.samples += 1
        body = struct.pack("!7I", self.samples, 1, SAMPLING, self.samples * SAMPLING % 2**32, 0, 1, 2) + records
        return struct.pack("!II", 1, len(body)) + body

    def export(self, packets: list[bytes]) -> None:
        random.shuffle(packets)
        for first in range(0, len(packets), SAMPLES_PER_DATAGRAM):
            samples = [self.sample(packet) for packet in packets[first : first + SAMPLES_PER_DATAGRAM]]
            self.datagrams += 1
            uptime_ms = int((time.monotonic() - self.booted) * 1000)
            agent = socket.inet_aton(address(self.number))
            head = struct.pack("!II4sIIII", 5, 1, agent, 0, self.datagrams, uptime_ms, len(samples))
            for port in self.collectors:
                self.socket.sendto(head + b"".join(samples), ("127.0.0.1", port))


def draw(mean: float) -> int:
    return int(mean + random.random())


def run(regions: dict[int, int], collectors: list[int], orders: Connection) -> None:
    """Plays the routers, whose regions are given, with each flood that comes down the pipe, until it is killed."""
    routers, floods, last = [Router(number, collectors) for number in regions], list[Flood](), time.time()
    while True:
        if orders.poll(max(0, last + TICK_S - time.time())):
            floods.append(orders.recv())
        now = time.time()
        floods = [flood for flood in floods if flood.until > now]
        elapsed, last = min(now - last, 2 * TICK_S), now
        for router in routers:
            packets = [calm_packet(regions[router.number]) for _ in range(draw(CALM_SAMPLES_PER_S * elapsed))]
            for flood in (flood for flood in floods if router.number in flood.routers):
                packets += [flood_packet(flood) for _ in range(draw(FLOOD_SAMPLES_PER_S * elapsed))]
            router.export(packets)
