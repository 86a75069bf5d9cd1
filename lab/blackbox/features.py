"""Stories of what the manual says about exports, unconfirmed floods, tokens and BGP. Servers fail meanwhile."""

import json
import signal
import subprocess
import tomllib
from functools import partial
from ipaddress import ip_address, ip_network
from pathlib import Path
from time import sleep

from .bgp import DISCARD, SCRUBBER, Edge
from .clients import running
from .exports import CACHE_TIMEOUT_S
from .record import Json
from .shift import Shift
from .stories import REFUSED, REST_S, apply, edit_cluster, is_open, revise, states, story

# By the router's place in its region, so that every flood is added up over three formats.
PLACES = {1: "ipfix-sections", 2: "ipfix", 3: "netflow-9", 7: "netflow-5", 8: "netflow-5"}


def attack_on(shift: Shift, victim: str) -> Json:
    return dict(next((a for a in shift.read("attacks").get("attacks", []) if a["victim"] == f"{victim}/32"), {}))


def unconfirmed(shift: Shift) -> list[list[str]]:
    """The victims that each running server lists in r2."""
    answers = [shift.clients.get(int(name[1]), "/v1/regions")[1] for name in shift.site.processes if name[0] == "s"]
    return [[flood["victim"] for flood in json.loads(body)["regions"][2]["unconfirmed"]] for body in answers]


@story(formats={10 * region + n: export for region in range(3) for n, export in PLACES.items()})
def formats(shift: Shift) -> None:
    """Floods that one format alone can confirm, and cached flows, also just after both collectors have restarted."""
    for restarts in ((), ("c0", "c1")):
        for name in restarts:
            with shift.stopped(name):
                sleep(0.5)
            sleep(REST_S)
        known = states(shift)
        shift.expect(
            [known.get(n) for n in range(21, 29)] == ["calm"] * 6 + ["abstaining"] * 2, "caches abstain", known
        )
        # Beside the loudest router, only the other's format is left.
        for entrances in ((1, 2), (2, 3), (1, 3)):
            shift.flood(2, 3, entrances)
            sleep(1)
        shift.flood(2, 3, (1, 2, 7, 8), is_owed=False)
        victim = shift.flood(2, 6, (7, 8), is_owed=False)
        shift.soon("cached flows alarm", partial(is_open, shift, victim), CACHE_TIMEOUT_S + 2)
        shift.expect(attack_on(shift, victim).get("slow") is True, "and are marked as slow", attack_on(shift, victim))
        with shift.stopped("s1"):
            sleep(2)
        sleep(12)


@story()
def lone(shift: Shift) -> None:
    """A flood through one router is shown and never recorded, whatever restarts, until a second router sees it."""
    victim = shift.flood(2, 32, (1,), vector="syn")

    def is_listed() -> bool:
        return all(victims == [f"{victim}/32"] for victims in unconfirmed(shift))

    shift.soon("every server lists it", is_listed, 2)
    shift.expect("clear?" in shift.admin("status", "r2"), "status doubts its clear")
    for name in ("s0", "c0", "c1"):
        with shift.stopped(name):
            sleep(1)
            shift.expect(is_listed(), f"it is listed without {name}", unconfirmed(shift))
        sleep(REST_S)
        shift.expect(is_listed(), f"it is listed after {name}'s restart", unconfirmed(shift))
    shift.flood(2, 5, (1, 2), victim=victim, vector="syn", is_owed=False)
    shift.soon("a second router confirms it", lambda: is_open(shift, victim) and not any(unconfirmed(shift)), 2)
    sleep(5)
    shift.soon("alone again, it holds no attack open", lambda: not is_open(shift, victim), 4)
    shift.soon("and is listed again", is_listed, 2)
    shift.soon("the list is emptied after its end", lambda: not any(unconfirmed(shift)), 14)


@story()
def tokens(shift: Shift) -> None:
    """Each role may do just what the manual says. A revoked token stays revoked, also on a server that was down."""
    site, roles = shift.site, ("read", "controller", "operator", "admin")

    def use(name: str, *words: str, exits: tuple[int, ...] = (0,)) -> str:
        return shift.run(*words, "--config", site.dir / f"tokens/{name}.toml", exits=exits)

    def answers(token: str) -> list[int]:
        order = {"kind": "release", "prefix": "100.68.0.0/24", "by": "another"}
        return [shift.clients.get(n, "/v1/admin/orders", order, token)[0] for n in range(3)]

    def token_of(name: str) -> str:
        return str(tomllib.loads((site.dir / f"tokens/{name}.toml").read_text())["token"])

    for role in roles:
        shift.run("token", "add", site.dir, f"a-{role}", "--role", role)
    first = token_of("a-operator")
    shift.expect(answers(first) == [401] * 3, "a token does not count before it is applied")
    # On loopback anyone may read, so one more server is made to ask for a token.
    edit_cluster(shift, "[[cell]]", site.server_table(3).replace("member = true", "member = false") + "[[cell]]")
    revise(shift)
    site.install("s3")
    secret, config = tomllib.loads((site.dir / "secrets.toml").read_text())["read_token"], Path(site.config("s3"))
    config.write_text(f'read_token = "{secret}"\n{config.read_text()}')
    site.start("s3")
    apply(shift)
    # From now on only this token may report diversions.
    shift.clients.controller_config = "tokens/a-controller"
    for rank, name in enumerate(f"a-{role}" for role in roles):
        use(name, "attacks")
        use(name, "release", "100.68.0.0/24", exits=(0,) if rank >= 2 else REFUSED)
        use(name, "maintenance", "end", "21", exits=(0,) if rank >= 2 else REFUSED)
        use(name, "apply", str(site.dir), exits=(0,) if rank == 3 else REFUSED)
        use(name, "backup", str(site.folder / name), exits=(0,) if rank == 3 else REFUSED)
    shift.run("token", "add", site.dir, "a-operator")
    apply(shift)
    sleep(1)
    shift.expect(answers(first) + answers(token_of("a-operator")) == [200] * 6, "both count during a rotation")
    given = {order["by"] for order in json.loads(shift.clients.get(0, "/v1/orders?all=true")[1])["orders"]}
    shift.expect(given == {"check", "a-operator", "a-admin"}, "orders bear their tokens' names", given)
    url, header = f"{site.api(3)}/v1/stream", f"Authorization: Bearer {first}"
    with running(["curl", "-sfN", "--noproxy", "*", "-H", header, url], stdout=subprocess.DEVNULL) as stream:
        with shift.stopped("s2"):
            sleep(1)
            shift.expect(stream.poll() is None, "its stream is open")
            shift.run("token", "revoke", site.dir, "a-operator", "--old")
            apply(shift)
        shift.soon("a revoked token's stream ends", lambda: stream.poll() is not None, 2)
    shift.expect(answers(first) == [401] * 3, "no ready server takes it", answers(first))
    sleep(REST_S)
    for name in ("s0", "s1", "s2"):
        shift.stop(name)
    shift.start("s0", "s1", "s2")
    shift.expect(
        answers(first) + answers(token_of("a-operator")) == [401] * 3 + [200] * 3, "nor after a restart of all"
    )
    saved = (site.dir / "tokens/a-admin.toml").read_text()
    shift.run("token", "revoke", site.dir, "a-admin")
    (site.dir / "tokens/a-admin.toml").write_text(saved)
    use("a-admin", "apply", str(site.dir), exits=(2,))  # it would revoke itself
    revise(shift)
    apply(shift)


POLICIES = """allow = ["10.2.0.0/16", "100.69.0.0/16"]
never = ["10.2.40.0/28", "10.2.41.77/32"]
hold_s = 2
max_hold_s = 2
max_routes = 4

[[policy]]
prefixes = ["10.2.10.0/23"]
action = "flowspec"
otherwise = "divert"

[[policy]]
prefixes = ["10.2.20.0/24"]
action = "blackhole"
confirm = true

[[policy]]
prefixes = ["10.2.30.0/23"]
from_pps = 6e6

[[policy]]
prefixes = ["10.2.32.0/24"]
action = "none"

[[policy]]
customers = ["customer-2"]
"""
# An attack's end, the hold, and a second to spare.
GONE_S = 3 + 2 + 1


@story()
def bgp(shift: Shift) -> None:
    """Policies, budgets and orders, as a real router gets them, while all that stands between is killed in turn."""
    shift.flooding.clear()
    edge, none, everywhere = Edge(shift, POLICIES), set[str](), tuple(range(1, 9))
    sleep(5)
    shift.flood(2, 30, victim="10.2.10.77", vector="ntp")
    shift.flood(2, 30, victim="10.2.11.77", vector="syn")
    shift.flood(2, 30, victim="10.2.20.77")
    routes, filtered = {"10.2.11.0/24"}, {"10.2.10.77"}
    edge.becomes("NTP is filtered, SYN diverted, and the blackhole waits", routes, filtered)
    rules = edge.tables().rules
    shift.expect(any("sport 123" in rule and "length" in rule for rule in rules), "by port and length", rules)
    edge.stays("and goes on waiting", routes, filtered, 1.5)
    for _ in range(2):
        shift.admin("confirm", attack_on(shift, "10.2.20.77")["id"])
    edge.becomes("until it is confirmed", routes := routes | {"10.2.20.77/32"}, filtered)
    told = edge.tables().routes
    marks = {"10.2.11.0/24": [SCRUBBER, "(64500,10)"], "10.2.20.77/32": [DISCARD, "(65535,666)", "(65535,65281)"]}
    shift.expect(all(m in told.get(p, "") for p in marks for m in marks[p]), "next hops and communities", told)
    edge.kill("controller")
    edge.stays("a dead controller withdraws nothing", routes, filtered, 1)
    edge.start("controller")
    edge.stays("nor does its restart", routes, filtered, 2)
    for name in ("exabgp", "bird"):
        edge.kill(name)
        edge.becomes("the session is lost", none, none)
        edge.start(name)
        edge.becomes(f"all is announced again after {name}'s restart", routes, filtered, 8)
    for name in ("s0", "s1"):
        shift.stop(name)
    over_s = shift.scenario["attack"][-1]["at_s"] + 30
    edge.stays("unknown stops no scrubbing", routes, filtered, over_s + GONE_S - shift.clients.now())
    shift.start("s0", "s1")
    edge.becomes("all goes after the hold", none, none, GONE_S + 2)

    shift.flood(2, 4, victim="10.2.30.77")
    shift.flood(2, 4, everywhere, victim="10.2.31.77")
    for victim in ("10.2.32.77", "10.2.40.77", "10.2.41.77"):
        shift.flood(2, 4, victim=victim)
    edge.becomes("only the larger flood is diverted, and around `never`", {"10.2.31.0/24", "10.2.40.64/26"}, none, 3)
    edge.stays("and no other", {"10.2.31.0/24", "10.2.40.64/26"}, none, 2)
    edge.becomes("those go too", none, none, 2 + GONE_S)

    for n in range(50, 54):
        shift.flood(2, 14, (1, 2), victim=f"10.2.{n}.77", vector="ntp")
    edge.becomes("the budget is filled", routes := {f"10.2.{n}.0/24" for n in range(50, 54)}, none)
    shift.flood(2, 12, everywhere, victim="10.2.60.77", vector="ntp")
    shift.admin("divert", "100.69.0.1/32", "--blackhole")
    shift.admin("divert", "100.70.0.0/24")  # outside `allow`
    shift.soon("an order and a larger flood displace two", lambda: len(set(edge.tables().routes) - routes) == 2, 3)
    shift.expect({"10.2.60.0/24", "100.69.0.1/32"} <= set(edge.tables().routes), "just those", edge.seen[-1])
    shift.soon("two wait", lambda: [r["state"] for r in shift.read("diversions")["waiting"]].count("queued") == 2, 2)
    pause = shift.begin("release-all")
    for _ in range(2):
        shift.admin("release", "--all")
    edge.becomes("everything is withdrawn", none, none)
    edge.stays("while the floods go on", none, none, 1)
    shift.admin("resume")
    shift.end(pause)
    shift.soon("policies act again, but no order", lambda: [r[:5] for r in edge.tables().routes] == ["10.2."] * 4, 2)
    shift.admin("divert", "100.69.0.1/32", "--blackhole")
    edge.write_rules(POLICIES.replace('"10.2.0.0/16", ', ""))
    edge.processes["controller"].send_signal(signal.SIGHUP)
    edge.becomes("new rules withdraw what they forbid", {"100.69.0.1/32"}, none)
    shift.admin("release", "100.68.0.0/14")
    edge.becomes("a release ends the order", none, none)
    spared = [ip_address("10.2.40.1"), ip_address("10.2.41.77")]
    for tables in edge.seen:
        if len(tables.routes) > 4 or any(host in ip_network(route) for host in spared for route in tables.routes):
            shift.expect(False, "the router never has more than the budget, nor a route to `never`", tables)
