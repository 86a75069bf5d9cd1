"""Plays random faults and changes of members on separate machines, and makes a record that lab.blackbox can judge."""

import argparse
import json
import re
import shutil
import subprocess
import time
import tomllib
from collections import Counter
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from .. import mitigation, routers
from ..clients import Clients
from ..deployment import REGION_OF, REGIONS, write_lists
from ..record import SETTLE_S, Entry, Json, Record
from ..shift import Floods
from .machine import Machine, read_logs
from .timetable import COLLECTOR_PORT, PERIOD_S, Timetable, draw

# Floods go on for this long after the last fault, and are then owed everything.
QUIET_S = 20.0
# How long the machines outlast the timetable.
LINGER_S = QUIET_S + SETTLE_S + 15


def server_table(table: Timetable, name: str) -> str:
    keys = {"name": name, "domain": table.hosts[name]}
    keys |= {"reports": table.address(name, 0), "peer": table.address(name, 2), "api": table.api(name)}
    return "[[server]]\nmember = true\n" + "".join(f'{key} = "{value}"\n' for key, value in keys.items()) + "\n"


def prepare(args: argparse.Namespace) -> None:
    """Issues every revision, each in a folder of its own, and clients' files that know every server."""
    table, folder = draw(args.seed, args.servers, args.collectors, args.changes, args.faults), args.folder
    folder.mkdir(parents=True)
    table.save(folder)
    init = partial(subprocess.run, check=True, stdout=subprocess.DEVNULL)
    collectors = [f"{host}:{COLLECTOR_PORT}" for host in args.collectors]
    lists = write_lists(folder, collectors, args.clients, spares=False, customers=REGIONS)
    prod = folder / "prod"
    init([args.binary, "init", prod, "--hosts", ",".join(args.servers[:3]), "--max-liars", "1", *lists])
    for revision, members in enumerate(table.members, 1):
        if revision > 1:
            text = re.sub(r"\[\[server]]\n(.+\n)+\n", "", (prod / "cluster.toml").read_text())
            servers = "".join(server_table(table, name) for name in members)
            (prod / "cluster.toml").write_text(text.replace("[[cell]]", servers + "[[cell]]", 1))
            init([args.binary, "init", prod, "--update", *(["--rebalance"] if revision % 4 == 2 else [])])
        shutil.copytree(prod, folder / f"revision-{revision}")
    issued = shutil.copytree(folder / "revision-1", folder / "run/deployment")
    apis = json.dumps([table.api(name) for name in table.servers])
    for path in (issued / "reader.toml", issued / "admin.toml"):
        path.write_text(re.sub(r"servers = \[[^]]*]", f"servers = {apis}", path.read_text()))
    print(f"{len(table.faults)} faults and {args.changes} changes in {table.duration_s:.0f} s from t0")


def machine(args: argparse.Namespace) -> None:
    args.out.mkdir(parents=True, exist_ok=True)
    own = Machine(args.binary, args.folder, args.t0_ms / 1000, args.host, args.data, args.out)
    own.run(own.table.duration_s + LINGER_S)


def administer(floods: Floods, table: Timetable) -> None:
    """Applies each revision when it is due, again and again until that succeeds."""
    clients = floods.clients
    for revision in range(2, len(table.members) + 1):
        time.sleep(max(0, (revision - 1) * PERIOD_S - clients.now()))
        command = clients.command("apply", str(clients.folder / f"revision-{revision}"), config="admin")
        asked, held, said = clients.now(), False, list[str]()
        while not held and clients.now() < table.duration_s:
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            held, said = result.returncode == 0, [*said, result.stdout + result.stderr]
            time.sleep(0.2)
        clients.note("operator", "step", asked, {"held": held, "what": f"apply {revision}", "said": "".join(said)})
    time.sleep(max(0, table.duration_s + QUIET_S - clients.now()))
    floods.stop_flooding()


def record(args: argparse.Namespace) -> None:
    table = Timetable.load(args.folder)
    with ExitStack() as exits:
        collectors = [(table.hosts[name], COLLECTOR_PORT) for name in ("c0", "c1")]
        generator = routers.start(exits, REGION_OF, collectors, {}, args.host)
        time.sleep(args.t0_ms / 1000 - time.time())
        token = tomllib.loads((args.folder / "run/deployment/reader.toml").read_text())["token"]
        run = {"t0_unix_ms": args.t0_ms, "token": token, "servers": [{"api": table.api(s)} for s in table.servers]}
        (args.folder / "run/run.json").write_text(json.dumps(run))
        scenario: Json = {"duration_s": table.duration_s + LINGER_S, "attack": []}
        scenario["fleet"] = {"regions": REGIONS, "servers": len(table.servers), "members": len(table.members[-1])}
        scenario["traffic"] = {"clock_skew_ms": args.skew_ms}
        clients = Clients(args.binary, args.folder, scenario)
        floods = Floods(clients, generator)
        jobs = [*mitigation.jobs(clients), floods.keep_flooding]
        clients.play(*jobs, partial(administer, floods, table)).save(args.folder)


def gather(args: argparse.Namespace) -> None:
    """Adds what the machines logged to the record. Nothing is known of the network's faults, so no deadline binds."""
    table, played, logs = Timetable.load(args.folder), Record.load(args.folder), read_logs(args.logs)
    faults: list[Json] = [{"action": "outside", "servers": "all", "at_s": 0, "for_s": table.duration_s}]
    for n, server in enumerate(table.servers):
        first, last = table.term(server)
        stretches = [(0, first)] * (first > 0) + [(last, LINGER_S + table.duration_s)] * (last < table.duration_s)
        faults += [
            {"action": "absent", "servers": [n], "at_s": start, "for_s": end - start} for start, end in stretches
        ]
    for row in (row for row in logs if row["daemons"] and row["action"] != "retire"):
        which = {"servers" if row["daemons"][0][0] == "s" else "collectors": [int(d[1:]) for d in row["daemons"]]}
        faults.append({key: row[key] for key in ("action", "at_s", "for_s")} | which)
        if row["action"] == "exit":
            played.entries.append(Entry(row["daemons"][0], "exit", row["at_s"], row["at_s"], {"early": row["code"]}))
    played.scenario["fault"] = faults
    played.entries.sort(key=lambda entry: entry.got)
    played.save(args.folder)
    print(", ".join(f"{count} {action}" for action, count in Counter(row["action"] for row in logs).most_common()))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.blackbox.hosts", description=__doc__)
    commands = parser.add_subparsers(required=True)
    parts = {part: commands.add_parser(part.__name__) for part in (prepare, machine, record, gather)}
    for part, options in parts.items():
        options.set_defaults(part=part)
        options.add_argument("folder", type=Path, help="the run's folder, which holds secrets")
        options.add_argument("--binary", default="target/release/floodwatch")
    for part in (machine, record):
        parts[part].add_argument("--t0-ms", type=int, required=True, help="Unix time, at least 30 s after all start")
        parts[part].add_argument("--host", required=True, help="this machine's address")
    parts[prepare].add_argument("--servers", nargs=5, required=True, metavar="IP")
    parts[prepare].add_argument("--collectors", nargs=2, required=True, metavar="IP")
    parts[prepare].add_argument("--clients", required=True, metavar="IP", help="where the routers and clients run")
    parts[prepare].add_argument("--seed", type=int, default=0)
    parts[prepare].add_argument("--changes", type=int, default=9, help=f"of members, one every {PERIOD_S:.0f} s")
    parts[prepare].add_argument("--faults", type=int, default=185, help="kills, pauses, and lost or old disks")
    parts[machine].add_argument("--data", type=Path, required=True, help="the daemons' disk")
    parts[machine].add_argument("--out", type=Path, required=True, help="for logs; a power cut must not touch it")
    parts[record].add_argument("--skew-ms", type=float, default=20, help="how far apart the machines' clocks may be")
    parts[gather].add_argument("logs", type=Path, help="a folder with every machine's --out somewhere inside")
    args = parser.parse_args()
    args.binary = str(Path(args.binary).resolve())
    args.part(args)


if __name__ == "__main__":
    main()
