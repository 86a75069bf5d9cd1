"""Writes scenarios at random: three or five members, floods, and bouts of faults that strike at their onsets.

python3 -m lab.blackbox.draw target/drawn --count 20 && python3 -m lab.blackbox target/drawn/*.toml
"""

import argparse
import json
from pathlib import Path
from random import Random

from .record import Json

BOUTS = 5
# Long enough for every member to catch up, so that disks lost in different bouts are not lost at once.
BOUT_S = 10.0
REGIONS = 8
LOSE_THE_DISK = ["wipe", "rollback"]
KEEP_THE_DISK = ["kill", "pause", "isolate", "split", "deaf", "slow-disk", "full-disk", "clock-step", *["cut"] * 5]


def flood(rng: Random, region: int) -> Json:
    """It comes twice in each bout. The regions' onsets lie in its first three seconds, among the faults."""
    return {
        "regions": [f"r{region}"],
        "targets": [f"198.18.{8 * region}.0/24"],
        "kind": rng.choice(["udp", "syn", "amplification"]),
        "intensity": 5,
        "at_s": round(rng.uniform(1, 4), 3),
        "for_s": round(rng.uniform(0.4, 1), 2),
        "repeat": 2 * BOUTS,
        "every_s": BOUT_S / 2,
    }


def attack(rng: Random, region: int, bout: int) -> Json:
    """Through real routers, on a host of the region's first customer. It may outlast the next bout's onset."""
    return {
        "regions": [f"r{region}"],
        "victim": f"10.{4 * region}.{200 + bout}.77/32",
        "vectors": [rng.choice(["syn", "ntp", "dns", "ack"])],
        "gbps": 20,
        "entrances": 12,
        "lie": "hide",
        "within_ms": 1000,
        "at_s": round(bout * BOUT_S + rng.uniform(1, 4), 3),
        "for_s": rng.choice([1.5, 4, 12]),
    }


def fault(rng: Random, action: str, victims: list[int], servers: int, at_s: float) -> Json:
    table = {"action": action, "servers": victims, "at_s": round(at_s, 3), "for_s": rng.choice([0.05, 0.3, 1, 2])}
    peers = [server for server in range(servers) if [server] != victims]
    for key in rng.choice([["to"], ["from"], ["to", "from"]]) if action == "cut" else ():
        table[key] = sorted(rng.sample(peers, rng.randint(1, len(peers))))
    return table


def bout(rng: Random, fleet: Json, onsets: list[float], power_cuts: bool) -> list[Json]:
    """Half of them hit only as many servers as the ledger can spare. None loses more disks than that."""
    servers = fleet["servers"]
    spared = rng.sample(range(fleet["members"]), fleet["members"] // 2)
    exposed = rng.choice([spared, list(range(servers))])
    actions = LOSE_THE_DISK * 2 + KEEP_THE_DISK + ["power-cut"] * (10 if power_cuts else 0)
    faults = []
    for action in rng.choices(actions, k=rng.randint(2, 6)):
        among = spared if action in LOSE_THE_DISK else exposed
        victims = sorted(rng.sample(among, rng.choice([1, rng.randint(1, len(among)), len(among)])))
        # An alarm is agreed about a tenth of a second after its onset.
        faults.append(fault(rng, action, victims, servers, rng.choice(onsets) + rng.uniform(0.05, 0.15)))
    return faults


def scenario(seed: int, power_cuts: bool) -> Json:
    rng = Random(seed)
    members = rng.choice([3, 5, 5])
    fleet = {
        "regions": REGIONS,
        "vantages": rng.choice([640, 2000]),
        "members": members,
        "servers": members + rng.choice([0, 0, 1]),
        "readers": rng.choice([1, 6]),
        "history": rng.choice([0, 0, 5000, 200_000]),
    }
    floods = [flood(rng, region) for region in range(REGIONS)]
    onsets = [[table["at_s"] + k * BOUT_S for table in floods] for k in range(BOUTS)]
    return {
        "seed": seed,
        "duration_s": BOUTS * BOUT_S + 1,
        "fleet": fleet,
        "network": {"rtt_ms": rng.choice([0, 10, 30, 65])},
        "liars": [{"regions": "all", "fraction": 0.25, "strategy": rng.choice(["invert", "equivocate", "silent"])}],
        "flood": floods,
        "fault": [table for times in onsets for table in bout(rng, fleet, times, power_cuts)],
    }


def through_routers(seed: int, power_cuts: bool) -> Json:
    """The same sort of cluster and faults, with real sFlow, and a collector that fails in each bout."""
    rng, drawn = Random(seed), scenario(seed, power_cuts)
    fleet = drawn["fleet"] | {"regions": 4, "vantages": 64, "max_liars": 1}
    bouts = [[attack(rng, region, k) for region in range(4)] for k in range(BOUTS)]
    faults = []
    for onsets in ([table["at_s"] for table in tables] for tables in bouts):
        collector = {"action": rng.choice(["kill", "pause"]), "collectors": [rng.randrange(2)]}
        faults += [*bout(rng, fleet, onsets, power_cuts), collector | {"at_s": rng.choice(onsets), "for_s": 1.5}]
    return {
        "seed": seed,
        "duration_s": BOUTS * BOUT_S + 8,
        "fleet": fleet,
        "network": drawn["network"],
        "routers": {"guards": 4, "liars": 0.25, "warm_up_s": 20},
        "attack": [table for tables in bouts for table in tables],
        "fault": faults,
    }


def toml(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list) and isinstance(value[0], dict):
        return "[\n" + "".join(f"  {toml(item)},\n" for item in value) + "]"
    return json.dumps(value)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.blackbox.draw", description=__doc__)
    parser.add_argument("folder", type=Path, help="where the files go")
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--count", type=int, default=10)
    parser.add_argument("--power-cuts", action="store_true", help="playing these needs root")
    parser.add_argument("--routers", action="store_true", help="with real sFlow and collectors, in place of counters")
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)
    draw, name = (through_routers, "routers") if args.routers else (scenario, "drawn")
    for seed in range(args.first, args.first + args.count):
        lines = (f"{key} = {toml(value)}\n" for key, value in draw(seed, args.power_cuts).items())
        (args.folder / f"{name}-{seed}.toml").write_text("".join(lines))


if __name__ == "__main__":
    main()
