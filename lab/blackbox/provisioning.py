"""Times changes of a long prefix list on real processes: until each is durable, and until both collectors run it.

    python3 -m lab.blackbox.provisioning target/release/floodwatch --prefixes 1000000 --per-second 10

A flood runs throughout. It exits 1 if a change is refused or lost, a region reads unknown, or the attack is disturbed.
"""

import argparse
import ipaddress
import json
import random
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from . import routers
from .deployment import REGION_OF, REGIONS, SPARES, Deployment

SERVERS, COLLECTORS = 3, 2
VICTIM = "10.0.7.7"
SILENT = "silent"
POLL_S = 0.02
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass
class Change:
    sent: float
    answered: float
    version: int
    base: str


@dataclass
class Watch:
    """What the collectors and servers showed while the changes were made."""

    versions: list[list[tuple[float, int]]] = field(default_factory=lambda: [[] for _ in range(COLLECTORS)])
    readings: int = 0
    unknown: dict[str, list[float]] = field(default_factory=dict)
    stop: threading.Event = field(default_factory=threading.Event)

    def print_unknown(self) -> None:
        print(f"unknown: {sum(map(len, self.unknown.values()))} of {self.readings} readings")
        for reason, times in self.unknown.items():
            print(f"  from {times[0]:.1f} s to {times[-1]:.1f} s: {reason}")


def read(url: str) -> Any:
    return json.load(OPENER.open(url, timeout=30))


def wait_until(what: str, is_so: Callable[[], bool]) -> None:
    began = time.time()
    while time.time() < began + 180:
        with suppress(OSError):
            if is_so():
                return print(f"{what}: {time.time() - began:.1f} s")
        time.sleep(0.1)
    sys.exit(f"gave up waiting: {what}")


def timed(site: Deployment, *arguments: object) -> None:
    began = time.time()
    subprocess.run([site.binary, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)
    print(f"floodwatch {arguments[0]}: {time.time() - began:.1f} s")


def write_lists(site: Deployment, prefixes: int, customers: int) -> list[str]:
    """Customers are scattered over the addresses, which makes the list as large as it can be."""
    options = site.lists()
    with (site.folder / "prefixes.csv").open("a") as file:
        for block in random.sample(range(11 << 16, 100 << 16), prefixes):
            file.write(f"\n{ipaddress.IPv4Address(block << 8)}/24,customer-{random.randrange(customers)}")
    return options


def found(site: Deployment, prefixes: int, customers: int, silent: int) -> None:
    options = write_lists(site, prefixes, customers)
    collectors = " ".join(f"127.0.0.1:{port}" for port in site.collector_ports)
    with (site.folder / "roster.csv").open("a") as file:
        for n in range(silent):
            file.write(f"\n{1000 + n},{SILENT}{n // 1250},{ipaddress.IPv4Address('198.18.0.0') + 3 * n},,{collectors}")
    timed(site, "init", site.dir, "--base-port", site.base, "--max-liars", 1, *options)
    for name in [*(f"s{n}" for n in range(SERVERS)), *(f"c{n}" for n in range(COLLECTORS))]:
        site.install(name)
        if name[0] == "c":
            config = Path(site.config(name))
            config.write_text(f'metrics = "127.0.0.1:{site.base + 92 + int(name[1])}"\n{config.read_text()}')
        else:
            shutil.copy(site.dir / "seeds.toml", site.machine(name) / "cluster.toml")
        site.start(name)
    wait_until("the ledger", lambda: all("floodwatch apply" in it["reason"] for it in statuses(site)))
    timed(site, "apply", site.dir, "--config", site.dir / "admin.toml")


def statuses(site: Deployment) -> list[dict[str, Any]]:
    regions = [region for n in range(SERVERS) for region in read(site.api(n) + "/v1/regions")["regions"]]
    return [it for it in regions if not it["region"].startswith(SILENT)]


def watch_servers(site: Deployment, watch: Watch) -> None:
    began = time.time()
    while not watch.stop.wait(5 * POLL_S):
        regions = statuses(site)
        watch.readings += len(regions)
        for reason in (it["reason"] for it in regions if it["status"] == "unknown"):
            watch.unknown.setdefault(reason, []).append(time.time() - began)


def watch_collector(site: Deployment, watch: Watch, collector: int) -> None:
    while not watch.stop.wait(POLL_S):
        text = OPENER.open(f"http://127.0.0.1:{site.base + 92 + collector}/metrics", timeout=30).read().decode()
        [version] = re.findall(r"^floodwatch_collector_config_version\S* (\d+)", text, re.MULTILINE)
        watch.versions[collector].append((time.time(), int(version)))


def change(site: Deployment, token: str, number: int, earlier: list[Future[Change]]) -> Change:
    """Each adds a prefix, and every other one also removes an earlier one. The servers take turns."""
    net = "100.{}.{}.0/24".format
    removed = [net(*divmod(number - 50, 256))] if number >= 50 and number % 2 else []
    query = f"?base={earlier[number - 50].result().base}" if removed else ""
    body = json.dumps({"add": [{"prefix": net(*divmod(number, 256)), "customer": "new"}], "remove": removed})
    url, sent = site.api(number % SERVERS) + "/v1/admin/prefixes" + query, time.time()
    request = urllib.request.Request(url, body.encode(), {"Authorization": f"Bearer {token}"})
    answer = json.load(OPENER.open(request, timeout=60))
    return Change(sent, time.time(), answer["version"], answer["base"])


def make_changes(site: Deployment, count: int, per_second: float) -> list[Change]:
    token, began = tomllib.loads((site.dir / "admin.toml").read_text())["token"], time.time()
    sent: list[Future[Change]] = []
    with ThreadPoolExecutor(64) as pool:
        for number in range(count):
            time.sleep(max(0, began + number / per_second - time.time()))
            sent.append(pool.submit(change, site, token, number, sent))
    return [future.result() for future in sent]


def print_spread(what: str, seconds: list[float]) -> None:
    ranked = sorted(seconds)
    median, p99, most = (1000 * ranked[round(share * (len(ranked) - 1))] for share in (0.5, 0.99, 1))
    print(f"{what}: p50 {median:.0f} ms, p99 {p99:.0f} ms, most {most:.0f} ms")


def print_usage(site: Deployment) -> None:
    for name, process in site.processes.items():
        [peak_kib] = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
        ticks = sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]))
        print(f"{name}: at most {int(peak_kib) >> 10} MiB, and {ticks / 100:.1f} CPU seconds so far")


def measure(site: Deployment, args: argparse.Namespace) -> bool:
    watch, count = Watch(), round(args.seconds * args.per_second)
    with ThreadPoolExecutor(1 + COLLECTORS) as pool, ExitStack() as stopping:
        stopping.callback(watch.stop.set)
        watchers = [pool.submit(watch_collector, site, watch, n) for n in range(COLLECTORS)]
        watchers.append(pool.submit(watch_servers, site, watch))
        changes = make_changes(site, count, args.per_second)
        last = max(it.version for it in changes)
        wait_until("the last change at both collectors", lambda: all(it[-1][1] >= last for it in watch.versions))
    for watcher in watchers:
        watcher.result()

    def arrival(version: int) -> float:
        return max(next(at for at, running in seen if running >= version) for seen in watch.versions)

    print_spread("durable", [it.answered - it.sent for it in changes])
    print_spread("in force at both collectors", [arrival(it.version) - it.sent for it in changes])
    watch.print_unknown()
    attacks = [(it["victim"], it["ended_ms"]) for it in read(site.api(0) + "/v1/attacks")["attacks"]]
    rows, expected = len(read(site.api(0) + "/v1/prefixes?customer=new")["prefixes"]), count - len(range(51, count, 2))
    print(f"attacks and their ends: {attacks}; new rows: {rows} of {expected}")
    return not watch.unknown and attacks == [(f"{VICTIM}/32", None)] and rows == expected


def use_the_folder(site: Deployment, args: argparse.Namespace) -> bool:
    """Times a new token, a renamed cell, and then another list in which no row is the same."""
    watch, roster, admin = Watch(), site.folder / "roster.csv", ("--config", site.dir / "admin.toml")
    header, *rows = roster.read_text().splitlines()
    with ThreadPoolExecutor(1 + COLLECTORS) as pool, ExitStack() as stopping:
        stopping.callback(watch.stop.set)
        watchers = [pool.submit(watch_collector, site, watch, n) for n in range(COLLECTORS)]
        watchers.append(pool.submit(watch_servers, site, watch))

        def apply() -> None:
            before = max(seen[-1][1] for seen in watch.versions)
            timed(site, "apply", site.dir, *admin)
            wait_until("at both collectors", lambda: all(seen[-1][1] > before for seen in watch.versions))

        timed(site, "token", "add", site.dir, "alice", "--role", "read")
        apply()
        roster.write_text("\n".join([f"{header},cell", *(f"{row},new-{row.split(',')[1]}" for row in rows)]))
        timed(site, "init", site.dir, "--update", "--roster", roster)
        apply()
        timed(site, "init", site.dir, "--update", *write_lists(site, args.prefixes, args.customers)[2:])
        apply()
        timed(site, "export", site.dir, *admin)
    for watcher in watchers:
        watcher.result()
    watch.print_unknown()
    return not watch.unknown and [it["ended_ms"] for it in read(site.api(0) + "/v1/attacks")["attacks"]] == [None]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--prefixes", type=int, default=1_000_000)
    parser.add_argument("--customers", type=int, default=20_000)
    parser.add_argument("--silent-routers", type=int, default=0, help="on the roster, in regions of their own")
    parser.add_argument("--per-second", type=float, default=10)
    parser.add_argument("--seconds", type=float, default=40)
    args = parser.parse_args()
    with ExitStack() as exits:
        site = Deployment(args.binary, Path(exits.enter_context(tempfile.TemporaryDirectory())), exits)
        found(site, args.prefixes, args.customers, args.silent_routers)
        roster = {number: region for number, region in REGION_OF.items() if number not in SPARES}
        floods = routers.start(exits, roster, [("127.0.0.1", port) for port in site.collector_ports], {}, None)
        everywhere = ["clear"] * SERVERS * REGIONS
        wait_until("from the first start to clear", lambda: [it["status"] for it in statuses(site)] == everywhere)
        floods.send(routers.Flood(VICTIM, "syn", [1, 2, 3], float("inf")))
        wait_until("the attack", lambda: bool(read(site.api(0) + "/v1/attacks")["attacks"]))
        print_usage(site)
        is_right = measure(site, args)
        print_usage(site)
        is_right &= use_the_folder(site, args)
    return int(not is_right)


if __name__ == "__main__":
    sys.exit(main())
