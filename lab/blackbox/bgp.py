"""A second controller with policies, its ExaBGP, and a BIRD whose tables show what a router would be told."""

import os
import pwd
import re
import subprocess
import time
from dataclasses import dataclass

from .clients import running
from .shift import Shift

SCRUBBER, DISCARD = "192.0.2.66", "192.0.2.99"

EXABGP = """process floodwatch {{ run {binary} exabgp-relay {socket}; encoder text; }}
neighbor 127.0.0.1 {{
    router-id 192.0.2.2; local-address 127.0.0.2; local-as 64500; peer-as 64500; connect {port};
    family {{ ipv4 unicast; ipv4 flow; }}
    api {{ processes [ floodwatch ]; }}
}}
"""
BIRD = """router id 192.0.2.1;
flow4 table flows4;
protocol bgp floodwatch {{
    local 127.0.0.1 port {port} as 64500; neighbor 127.0.0.2 as 64500; passive; strict bind; error wait time 1, 1;
    ipv4 {{ import all; export none; }};
    flow4 {{ table flows4; import all; export none; }};
}}
"""
OUTPUT = f"""
[output.routers]
kind = "exabgp"
socket = "relay.sock"
divert = {{ next_hop_v4 = "{SCRUBBER}", communities = ["64500:10"] }}
blackhole = {{ next_hop_v4 = "{DISCARD}" }}
flowspec = {{}}
"""


@dataclass(frozen=True)
class Tables:
    at_s: float
    routes: dict[str, str]  # each prefix, and its attributes as BIRD prints them
    rules: list[str]


class Edge:
    def __init__(self, shift: Shift, rules: str) -> None:
        self.shift, self.folder = shift, shift.site.folder / "edge"
        self.processes: dict[str, subprocess.Popen[str]] = {}
        self.seen: list[Tables] = []
        self.folder.mkdir()
        names = {"binary": shift.site.binary, "socket": self.folder / "relay.sock", "port": shift.site.base + 80}
        (self.folder / "exabgp.conf").write_text(EXABGP.format(**names))
        (self.folder / "bird.conf").write_text(BIRD.format(**names))
        self.write_rules(rules)
        for name in ("bird", "exabgp", "controller"):
            self.start(name)

    def write_rules(self, rules: str) -> None:
        (self.folder / "rules.toml").write_text(rules + OUTPUT)

    def start(self, name: str) -> None:
        options = ["--rules", "rules.toml", "--state-dir", "state", "--name", "edge"]
        command = {
            "bird": ["bird", "-f", "-c", "bird.conf", "-s", "bird.ctl"],
            "exabgp": ["exabgp", str(self.folder / "exabgp.conf")],
            "controller": self.shift.clients.command("controller", *options, config="admin"),
        }[name]
        env = os.environ | {"exabgp_daemon_user": pwd.getpwuid(os.getuid()).pw_name, "exabgp_api_cli": "false"}
        with (self.folder / f"{name}.log").open("a") as log:
            process = running(command, cwd=self.folder, env=env, stdout=log, stderr=log)
            self.processes[name] = self.shift.site.exits.enter_context(process)

    def kill(self, name: str) -> None:
        self.shift.expect(self.processes[name].poll() is None, f"the edge's {name} runs until it is stopped")
        self.processes[name].kill()
        self.processes[name].wait()

    def tables(self) -> Tables:
        def show(table: str) -> str:
            command = ["birdc", "-s", "bird.ctl", f"show route table {table} all"]
            return subprocess.run(command, cwd=self.folder, capture_output=True, text=True, check=False).stdout

        routes = dict(re.findall(r"^([\d.]+/\d+) (.*(?:\n\t.*)*)", show("master4"), re.MULTILINE))
        self.seen.append(Tables(self.shift.clients.now(), routes, re.findall(r"flow4 {(.*)}", show("flows4"))))
        return self.seen[-1]

    def becomes(self, what: str, routes: set[str], filtered: set[str], within_s: float = 2) -> None:
        """The router soon has just these routes, and rules for just these victims."""
        end = time.time() + within_s
        while not (held := self.has(routes, filtered)) and time.time() < end:
            time.sleep(0.05)
        self.shift.expect(held, what, (sorted(self.seen[-1].routes), self.seen[-1].rules))

    def stays(self, what: str, routes: set[str], filtered: set[str], for_s: float) -> None:
        end = time.time() + for_s
        while (held := self.has(routes, filtered)) and time.time() < end:
            time.sleep(0.05)
        self.shift.expect(held, what, (sorted(self.seen[-1].routes), self.seen[-1].rules))

    def has(self, routes: set[str], filtered: set[str]) -> bool:
        tables = self.tables()
        return set(tables.routes) == routes and set(re.findall(r"dst ([\d.]+)/32", " ".join(tables.rules))) == filtered
