"""Runs a controller that keeps being killed, and an operator who gives it orders."""

import json
import os
import random
import shutil
from collections.abc import Callable
from functools import partial
from itertools import count
from pathlib import Path

from .clients import Clients, running
from .record import ALLOW, HOLD_S, MAX_HOLD_S, Entry, Json

# Logs the true time and the event. While the file $2 exists, it refuses about one delivery in three.
HOOK = """unset LD_PRELOAD; event=$(cat); [ -e "$2" ] && [ $((1$(date +%N) % 3)) = 0 ] && exit 1
echo "$(date +%s.%N) $1 $3 $4 $event" >> "$0" """


def jobs(clients: Clients, controller_env: dict[str, str] | None = None) -> list[Callable[[], None]]:
    return [partial(control, clients, controller_env or {}), partial(give_orders, clients), partial(mend, clients)]


def mend(clients: Clients) -> None:
    """The flaky output refuses deliveries until the scenario's end."""
    (clients.folder / "flaky.broken").touch()
    clients.until(0)
    (clients.folder / "flaky.broken").unlink()


def control(clients: Clients, env: dict[str, str]) -> None:
    """Kills the controller again and again: sometimes a standby takes over, sometimes none is left."""
    folder, done = clients.folder, clients.done
    log, rules = folder / "actions.log", folder / "rules.toml"
    log.write_text("")
    outputs = [
        f'[output.{name}]\nkind = "command"\nprogram = "/bin/sh"\nargs = '
        + json.dumps(["-c", HOOK, str(log), name, str(folder / f"{name}.broken")])
        for name in ("steady", "flaky")
    ]
    limits = [f"allow = {json.dumps(ALLOW)}", f"hold_s = {HOLD_S}", f"max_hold_s = {MAX_HOLD_S}"]
    rules.write_text("\n".join([*limits, *outputs]))
    with (folder / "controller.log").open("w") as errors:
        while not done.is_set():
            words = ["controller", "--rules", str(rules), "--state-dir", str(folder / "state")]
            command = clients.command(*words, config=clients.controller_config)
            if (folder / "state.restored").exists():  # a story has left a snapshot to start from
                shutil.rmtree(folder / "state")
                (folder / "state.restored").rename(folder / "state")
            started = clients.now()
            with running(command, stderr=errors, env=os.environ | env) as first:
                done.wait(random.uniform(2, 4))
                with running(command, stderr=errors, env=os.environ | env) as standby:
                    done.wait(random.uniform(0.2, 2))
                    clients.note("controller", "exit", started, {"early": first.poll()})
                    first.kill()
                    started = clients.now()
                    done.wait(random.uniform(0.05, 4))
                    done.wait(None if clients.now() > clients.record.duration - 4 else 0)
                    clients.note("controller", "exit", started, {"early": standby.poll()})
            done.wait(random.uniform(0, 4))
    clients.record.entries.extend(read_actions(log, clients.record.t0))


def read_actions(log: Path, t0: float) -> list[Entry]:
    actions = []
    for line in log.read_text().splitlines():
        at, output, verb, subject, event = line.split(" ", 4)
        if event:  # empty if the controller was killed between starting the program and writing to it
            got = float(at) - t0
            actions.append(Entry(f"output/{output}", "action", got, got, json.loads(event) | {"argv": [verb, subject]}))
    return actions


def give(clients: Clients, order: Json) -> None:
    """Tries servers at random, always with the same key, until two tries have been answered."""
    first, answers = clients.now(), 0
    while answers < 2 and not clients.done.wait(0.02):
        code, body = clients.get(random.randrange(len(clients.apis)), "/v1/admin/orders", order)
        if code not in (0, 503):
            answers += 1
            clients.note("operator", "order", first, {"sent": order, "code": code, "answer": json.loads(body or "{}")})


def give_orders(clients: Clients) -> None:
    """Diverts one prefix after another, and releases it. Every third is also released before it is diverted."""
    for n in count():
        prefix = f"100.64.{n % 256}.0/24"
        for step, kind in enumerate(["release"] * (n % 3 == 0) + ["divert", "release"]):
            if clients.done.is_set() or (clients.now() > clients.record.duration and step == 0):
                return
            give(clients, {"kind": kind, "prefix": prefix, "by": "check", "key": f"{n}-{step}"})
            clients.done.wait(2 if kind == "divert" else 0.2)
