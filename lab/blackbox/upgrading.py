"""Runs a cluster on an earlier release, and then this one on the same files, in the middle of an attack.

    python3 -m lab.blackbox.upgrading floodwatch-0.5.0 target/release/floodwatch

The earlier release must have collectors, so it is 0.4.0 or later. The first step that goes wrong ends the run.
"""

import argparse
import shutil
import signal
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from . import routers
from .deployment import REGION_OF, REGIONS, SPARES, Deployment
from .provisioning import read, statuses, wait_until

SERVERS = ["s0", "s1", "s2"]


def run(site: Deployment, *arguments: object, token: str | None = "admin.toml", exit_code: int = 0) -> str:
    command = [site.binary, *map(str, arguments), *(["--config", str(site.dir / token)] if token else [])]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == exit_code, f"{command}: {done.stdout}{done.stderr}"
    return done.stdout + done.stderr


def victims(site: Deployment) -> set[str]:
    return {attack["victim"] for attack in read(site.api(0) + "/v1/attacks?open=true")["attacks"]}


def history(site: Deployment) -> list[dict[str, Any]]:
    return list(read(site.api(0) + "/v1/regions/r0/verdicts")["verdicts"])


def stop_all(site: Deployment) -> None:
    for name in list(site.processes):
        site.stop(name, signal.SIGTERM)


def start_all(site: Deployment) -> None:
    for name in [*SERVERS, "c0", "c1"]:
        site.start(name)
    wait_until("every region is known", lambda: all(it["status"] != "unknown" for it in statuses(site)))


def revise(site: Deployment) -> None:
    """Leaves the hosts' files out of date: they lack a prefix, and know nothing of a token or of its revocation."""
    run(site, "token", "add", site.dir, "alice", "--role", "operator", token=None)
    run(site, "apply", site.dir)
    shutil.copy(site.dir / "tokens/alice.toml", site.dir / "alice.toml")
    run(site, "token", "revoke", site.dir, "alice", token=None)
    run(site, "init", site.dir, "--update", *site.lists(customers=REGIONS + 1), token=None)
    run(site, "apply", site.dir)


def check(site: Deployment, past: list[dict[str, Any]], prefixes: int) -> None:
    wait_until("the same history", lambda: history(site)[: len(past)] == past)
    assert len(read(site.api(1) + "/v1/prefixes")["prefixes"]) == prefixes
    assert "401" in run(site, "maintenance", "start", 1, token="alice.toml", exit_code=2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("earlier")
    parser.add_argument("binary")
    args = parser.parse_args()
    with ExitStack() as exits:
        site = Deployment(args.earlier, Path(exits.enter_context(tempfile.TemporaryDirectory())), exits)
        site.found(len(SERVERS))
        roster = {number: region for number, region in REGION_OF.items() if number not in SPARES}
        floods = routers.start(exits, roster, [("127.0.0.1", port) for port in site.collector_ports], {}, None)
        wait_until("every region is clear", lambda: all(it["status"] == "clear" for it in statuses(site)))
        revise(site)
        floods.send(routers.Flood("10.0.7.7", "syn", [1, 2, 3], float("inf")))
        wait_until("the attack", lambda: victims(site) == {"10.0.7.7/32"})
        past, backup = history(site), site.folder / "earlier.backup"
        run(site, "backup", backup)

        stop_all(site)
        site.binary = args.binary
        start_all(site)
        check(site, past, REGIONS + 1)
        run(site, "prefixes", "add", "10.9.0.0/16")
        run(site, "token", "add", site.dir, "bob", "--role", "read", token=None)
        run(site, "apply", site.dir)
        floods.send(routers.Flood("10.9.7.7", "syn", [1, 2, 3], float("inf")))
        wait_until("an attack on the API's prefix", lambda: victims(site) == {"10.0.7.7/32", "10.9.7.7/32"})
        stop_all(site)
        start_all(site)
        check(site, past, REGIONS + 2)

        stop_all(site)
        for name in SERVERS:
            shutil.rmtree(site.data(name))
            shutil.copy(site.dir / "cluster.toml", site.machine(name))
        run(site, "ledger", "restore", "--config", site.config("s0"), backup, token=None)
        start_all(site)
        check(site, past, REGIONS + 1)
    print("all held")


if __name__ == "__main__":
    main()
