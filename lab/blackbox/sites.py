"""Sites on one machine: a network namespace for each, joined by links that delay and lose real IP packets.

Each site has one address on a TUN device, and a process that carries its packets to the others. It needs root, and no netem.
"""

import ctypes
import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress

CLONE_NEWNET = 0x40000000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
OWN_NETWORK = "/proc/thread-self/ns/net"
LIBC = ctypes.CDLL(None, use_errno=True)

# From two addresses to the delay one way in seconds, or None if this packet is lost.
Path = Callable[[str, str], float | None]


def checked(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), "no network namespace")


class Site:
    def __init__(self, address: str) -> None:
        self.address, home = address, os.open(OWN_NETWORK, os.O_RDONLY)
        checked(LIBC.unshare(CLONE_NEWNET))
        self.network, self.device = os.open(OWN_NETWORK, os.O_RDONLY), os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.device, TUNSETIFF, struct.pack("16sH22x", b"wan", IFF_TUN | IFF_NO_PI))
        steps = ["link set lo up", f"address add {address}/16 dev wan", "link set wan up mtu 1500 txqueuelen 5000"]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(steps), text=True, check=True)
        checked(LIBC.setns(home, CLONE_NEWNET))
        os.close(home)

    @contextmanager
    def entered(self) -> Iterator[None]:
        """The sockets that this thread opens meanwhile, and the processes that it starts, are at this site."""
        with open(OWN_NETWORK) as home:
            checked(LIBC.setns(self.network, CLONE_NEWNET))
            try:
                yield
            finally:
                checked(LIBC.setns(home.fileno(), CLONE_NEWNET))


def carry(own: Site, sites: list[Site], path: Path) -> None:
    random.seed()
    devices, order = {site.address: site.device for site in sites}, itertools.count()
    in_flight = list[tuple[float, int, int, bytes]]()
    while True:
        rest = max(0.0, in_flight[0][0] - time.monotonic()) if in_flight else None
        if select.select([own.device], [], [], rest)[0]:
            packet = os.read(own.device, 2048)
            source, destination = socket.inet_ntoa(packet[12:16]), socket.inet_ntoa(packet[16:20])
            if packet[0] >> 4 == 4 and destination in devices and (delay := path(source, destination)) is not None:
                heapq.heappush(in_flight, (time.monotonic() + delay, next(order), devices[destination], packet))
        while in_flight and in_flight[0][0] <= time.monotonic():
            with suppress(OSError):
                os.write(*heapq.heappop(in_flight)[2:])


def join(exits: ExitStack, sites: list[Site], path: Path) -> None:
    for site in sites:
        carrier = multiprocessing.Process(target=carry, args=(site, sites, path))
        carrier.start()
        exits.callback(carrier.kill)
