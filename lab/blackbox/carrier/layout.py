"""What runs where and when. Every host has a copy of the run's folder, and is told only its name and t0."""

import csv
import json
import re
import subprocess
from dataclasses import asdict, dataclass
from ipaddress import IPv4Address
from pathlib import Path
from random import Random

ZONES = ["eu", "us", "ap"]
# Site k is in zone k // 3. It has region rk's routers, a server, and a collector for rk and one for the next region.
SITES = range(9)
HUB_ZONES = ["eu", "us"]
HOSTS = [f"{kind}{site}" for site in SITES for kind in ("server", "collector", "routers")]
HOSTS += [f"controller{zone}" for zone in range(len(ZONES))] + [f"hub{hub}" for hub in range(len(HUB_ZONES))]
CUSTOMERS = 28
BGP_PORT = 1179

# Seconds from t0. Whoever owns the network causes the faults, and tells the judge when.
WARM_UP_S, CAMPAIGN_S, END_S = 75, (20, 200), 245
PROBE_S, PROBE_EVERY_S = 1.5, 1.93
CUT_ZONE = "us"
# Time, hub and command. The last three belong in the cut, where each hub reaches only its own side.
ORDERS = [
    (100, 0, "divert 10.255.1.0/24"),
    (170, 0, "divert 10.255.2.0/24"),
    (170, 1, "divert 10.255.3.0/24"),
    (172, 1, "release 10.255.1.0/24 --yes"),
]
ORDERED = {"10.255.1.0/24": False, "10.255.2.0/24": True, "10.255.3.0/24": True}

SCENARIO = """seed = {seed}
duration_s = {end_s}
[fleet]
regions = 9
vantages = {routers}
max_liars = 1
[routers]
customers = {customers}
liars = 0.25
collectors = 18
median_gbps = 1.0
samples_per_s = 100.0
limit = 10000.0
warm_up_s = {warm_up_s}
[[attack]]
regions = "all"
at_s = {campaign_s}
for_s = {campaign_for_s}
vectors = ["syn"]
packet_bytes = [40, 60]
gbps = 0.05
entrances = 10
victims = {victims}
"""
PROBE = """[[attack]]
regions = ["r{site}"]
victim = "{victim}/32"
at_s = {at_s}
for_s = {for_s}
vectors = ["{vector}"]
packet_bytes = [40, 84]
gbps = {gbps}
skew = 1.0
lie = "hide"
entrances = {entrances}
"""
RULES = """allow = ["10.0.0.0/8"]
max_routes = 20000
hold_s = 10
[output.edge]
kind = "bgp"
neighbor = "{neighbor}"
port = {port}
local_as = 64500
peer_as = 64500
router_id = "192.0.2.21"
divert = {{ next_hop_v4 = "192.0.2.66" }}
"""


def split(host: str) -> tuple[str, int]:
    return host[:-1], int(host[-1])


def zone_of(host: str) -> str:
    kind, number = split(host)
    return {"hub": HUB_ZONES, "controller": ZONES}.get(kind, [ZONES[site // 3] for site in SITES])[number]


@dataclass
class Layout:
    addresses: dict[str, str]
    # For each site, its first and last router, numbered from 0.
    routers: list[tuple[int, int]]

    @staticmethod
    def load(folder: Path) -> "Layout":
        return Layout(**json.loads((folder / "layout.json").read_text()))

    def collectors(self, site: int) -> list[str]:
        previous = site // 3 * 3 + (site + 2) % 3
        return [f"{self.addresses[f'collector{site}']}:6343", f"{self.addresses[f'collector{previous}']}:6344"]


def scenario(seed: int, routers: int, victims: int) -> str:
    """The large floods that are timed, called probes, begin before the campaign and go on throughout."""
    draw, (start_s, end_s), each = Random(seed), CAMPAIGN_S, -(-routers // len(SITES))
    times = {"end_s": END_S, "warm_up_s": WARM_UP_S, "campaign_s": start_s, "campaign_for_s": end_s - start_s}
    sizes = {"routers": each * len(SITES), "customers": CUSTOMERS, "victims": -(-victims // len(SITES))}
    text = SCENARIO.format(seed=seed, **sizes, **times)
    for site in SITES:
        at_s = draw.random() * PROBE_EVERY_S
        blocks = draw.sample(range(site * CUSTOMERS << 8, (site + 1) * CUSTOMERS << 8), int(end_s / PROBE_EVERY_S))
        for turn, block in enumerate(blocks):
            text += PROBE.format(
                site=site,
                victim=IPv4Address(10 << 24 | block << 8 | draw.randrange(1, 255)),
                at_s=at_s + turn * PROBE_EVERY_S,
                for_s=PROBE_S,
                vector=draw.choice(["syn", "rst", "udp", "icmp"]),
                gbps=10 * 2 ** draw.random(),
                entrances=max(10, round(each * 0.02 ** draw.random())),
            )
    return text


def prefix_list(seed: int, count: int) -> str:
    """Each /24 of the routers' customers, their IPv6, and scattered prefixes that get only transit traffic."""
    draw = Random(seed)
    rows = [f"10.{block >> 8}.{block & 255}.0/24" for block in range(1 << 16)]
    rows += [f"2001:db8:{customer << 8:x}::/40" for customer in range(CUSTOMERS * len(SITES))]
    rest = max(0, count - len(rows))
    rows += [f"{IPv4Address(block << 8)}/24" for block in draw.sample(range(128 << 16, 192 << 16), rest * 3 // 4)]
    rows += [f"3fff:{block >> 16:x}:{block & 0xFFFF:x}::/48" for block in draw.sample(range(1 << 28), rest // 4)]
    return "prefix,customer\n" + "".join(f"{row},customer-{k // 50}\n" for k, row in enumerate(rows))


def prepare(
    folder: Path, binary: Path, addresses: dict[str, str], seed: int, routers: int, victims: int, prefixes: int
) -> None:
    def run(program: Path, command: str) -> None:
        subprocess.run([program, *command.split()], cwd=folder, check=True, stdout=subprocess.DEVNULL)

    folder.mkdir(parents=True)
    (folder / "scenario.toml").write_text(scenario(seed, routers, victims))
    run(binary.with_name("routers"), "dump scenario.toml . --no-datagrams")
    rows = list(csv.DictReader((folder / "roster.csv").read_text().splitlines()))
    homes = [int(row["region"][1:]) for row in rows]
    layout = Layout(addresses, [(homes.index(site), homes.index(site) + homes.count(site) - 1) for site in SITES])
    for row, site in zip(rows, homes, strict=True):
        row |= {"agent": row["exporter"], "exporter": addresses[f"routers{site}"]}
        row["collectors"] = " ".join(layout.collectors(site))

    def init(name: str, hosts: str) -> None:
        (folder / "roster.csv").write_text("\n".join([",".join(rows[0]), *(",".join(row.values()) for row in rows)]))
        run(binary, f"init {name} --roster roster.csv --prefixes prefixes.csv --max-liars 1 {hosts}")

    servers = [",".join(addresses[f"server{site}"] for site in SITES[k : k + 3]) for k in SITES[::3]]
    # This one runs nowhere. It tells the drill's routers where to send: site k's take its collectors 2k and 2k + 1.
    init("deployment", f"--hosts {servers[0]}")
    cluster, wanted = folder / "deployment/cluster.toml", (it for site in SITES for it in layout.collectors(site))
    cluster.write_text(re.sub(r'(?m)^address = ".*"$', lambda _: f'address = "{next(wanted)}"', cluster.read_text()))
    (folder / "scenario.toml").rename(folder / "deployment/scenario.toml")
    for row, site in zip(rows, homes, strict=True):
        row["zone"] = ZONES[site // 3]
    (folder / "prefixes.csv").write_text(prefix_list(seed, prefixes))
    zones = " ".join(f"--zone-hosts {zone}={hosts}" for zone, hosts in zip(ZONES, servers, strict=True))
    init("prod", f"{zones} --hub-hosts {addresses['hub0']},{addresses['hub1']}")
    (folder / "prefixes.csv").unlink()
    for number, zone in enumerate(ZONES):
        rules = RULES.format(neighbor=addresses[f"routers{3 * number}"], port=BGP_PORT)
        (folder / f"rules-{zone}.toml").write_text(rules)
    (folder / "layout.json").write_text(json.dumps(asdict(layout)))
