"""Times large floods amid a campaign and faults, in three zones on separate machines.

    cargo build --release -p floodwatch -p floodwatch-routers
    python3 -m lab.blackbox.carrier hosts
    python3 -m lab.blackbox.carrier prepare run --binary target/release/floodwatch ADDRESS...

Give an IPv4 address for each host that the first command lists. Copy `run` and the binary to each, and set their
clocks. Then, on each host, with a Unix time T that is 90 s ahead:

    python3 -m lab.blackbox.carrier run run --binary floodwatch --host NAME --t0 T --out records

Cause the faults with the network's own tools: a campaign lasts from 20 to 200 s, and the zone `us` should be cut off
from before 170 s to after 172 s, when orders are given on both sides. Collect the records, and name the phases:

    python3 -m lab.blackbox.carrier judge run records calm=0-20 campaign=20-145 cut=145-180

That exits 1 on a wrong answer or a missed target.
"""

import argparse
import sys
from pathlib import Path

from .host import Host
from .judge import judge
from .layout import HOSTS, prepare, zone_of


def path(text: str) -> Path:
    return Path(text).resolve()


def phase(text: str) -> tuple[str, tuple[float, float]]:
    name, span = text.split("=")
    start, end = span.split("-")
    return name, (float(start), float(end))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("hosts")
    preparing, running, judging = (commands.add_parser(name) for name in ("prepare", "run", "judge"))
    for each in (preparing, running, judging):
        each.add_argument("folder", type=path)
    for each in (preparing, running):
        each.add_argument("--binary", type=path, required=True)
    preparing.add_argument("addresses", nargs=len(HOSTS), metavar="ADDRESS")
    for name, default in {"seed": 1, "routers": 10_000, "victims": 10_000, "prefixes": 1_000_000}.items():
        preparing.add_argument(f"--{name}", type=int, default=default)
    running.add_argument("--host", choices=HOSTS, required=True)
    running.add_argument("--t0", type=float, required=True)
    running.add_argument("--out", type=path, required=True)
    judging.add_argument("out", type=path)
    judging.add_argument("phases", type=phase, nargs="+", metavar="NAME=FROM-TO")
    it = parser.parse_args()
    if it.command == "hosts":
        print("\n".join(f"{host} {zone_of(host)}" for host in HOSTS))
    elif it.command == "prepare":
        addresses = dict(zip(HOSTS, it.addresses, strict=True))
        prepare(it.folder, it.binary, addresses, it.seed, it.routers, it.victims, it.prefixes)
    elif it.command == "run":
        it.out.mkdir(parents=True, exist_ok=True)
        Host(it.host, it.binary, it.folder, it.out, it.t0).run()
    else:
        sys.exit(not judge(it.folder, it.out, dict(it.phases)))


if __name__ == "__main__":
    main()
