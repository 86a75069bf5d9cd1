"""Routers that sample calm traffic and floods, and export that to two collectors."""

import multiprocessing
import random
import socket
import time
from collections.abc import Mapping
from contextlib import ExitStack
from dataclasses import dataclass
from multiprocessing.connection import Connection

from .exports import FORMATS, SYN, TCP, UDP, Packet

CALM_SAMPLES_PER_S = 120
FLOOD_SAMPLES_PER_S = 500
TICK_S = 0.02

Address = tuple[str, int]


@dataclass(frozen=True)
class Flood:
    victim: str
    vector: str  # "syn" or "ntp"
    routers: list[int]
    until: float


@dataclass(frozen=True)
class Cut:
    """All that is sent to this collector is lost."""

    collector: int
    until: float


def address(router: int) -> str:
    return f"127.1.0.{router}"


def calm_packet(region: int) -> Packet:
    """Web traffic to any of the hosts of 10.REGION.0.0/16."""
    destination, ports = bytes([10, region]) + random.randbytes(2), (443, random.randint(1024, 65535))
    return Packet(destination, TCP if random.random() < 0.8 else UDP, ports, random.choice([52, 600, 1400, 1400]))


def flood_packet(flood: Flood) -> Packet:
    victim, port = socket.inet_aton(flood.victim), random.randint(1024, 65535)
    if flood.vector == "syn":
        return Packet(victim, TCP, (port, 80), 40, SYN)
    return Packet(victim, UDP, (123, port), 468)


def draw(mean: float) -> int:
    return int(mean + random.random())


class Router:
    def __init__(self, number: int, region: int, export: str, source: str) -> None:
        self.number, self.region, self.exporter = number, region, FORMATS[export](address(number))
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((source, 0))

    def export(self, elapsed_s: float, floods: list[Flood], collectors: list[Address]) -> None:
        packets = [calm_packet(self.region) for _ in range(draw(CALM_SAMPLES_PER_S * elapsed_s))]
        for flood in (flood for flood in floods if self.number in flood.routers):
            packets += [flood_packet(flood) for _ in range(draw(FLOOD_SAMPLES_PER_S * elapsed_s))]
        random.shuffle(packets)
        for datagram in self.exporter.datagrams(packets):
            for collector in collectors:
                self.socket.sendto(datagram, collector)


def run(routers: list[Router], collectors: list[Address], orders: Connection) -> None:
    """Plays each flood and cut that comes down the pipe, until it is killed."""
    plays, last = list[Flood | Cut](), time.time()
    while True:
        if orders.poll(max(0, last + TICK_S - time.time())):
            plays.append(orders.recv())
        now = time.time()
        plays = [play for play in plays if play.until > now]
        floods = [play for play in plays if isinstance(play, Flood)]
        cut = {play.collector for play in plays if isinstance(play, Cut)}
        elapsed, last = min(now - last, 2 * TICK_S), now
        for router in routers:
            router.export(elapsed, floods, [collector for n, collector in enumerate(collectors) if n not in cut])


def start(
    exits: ExitStack, regions: dict[int, int], collectors: list[Address], formats: Mapping[int, str], source: str | None
) -> Connection:
    """Gives the pipe for floods. Routers send sFlow, each from its own address on loopback, unless told otherwise."""
    routers = [Router(n, region, formats.get(n, "sflow"), source or address(n)) for n, region in regions.items()]
    theirs, ours = multiprocessing.Pipe(duplex=False)
    generator = multiprocessing.Process(target=run, args=(routers, collectors, theirs))
    generator.start()
    exits.callback(generator.kill)
    return ours
