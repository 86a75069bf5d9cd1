"""Shows that each check can fail: does one piece of damage to a real record, and expects a new breach."""

from collections.abc import Callable
from dataclasses import replace

from . import checks
from .checks import Check, Facts
from .record import Entry, Json, Record

# Gives what replaces an entry, which is the entry itself if the damage does not apply to it.
Damage = Callable[[Entry], list[Entry]]


def edit(role: str, kind: str, change: Callable[[Json], Json]) -> Damage:
    return lambda e: [replace(e, body=e.body | change(e.body)) if (e.role, e.kind) == (role, kind) and e.got > 5 else e]


def edit_statuses(role: str, change: Callable[[Json], Json]) -> Damage:
    return edit(role, "status", lambda body: {"regions": [s | change(s) if s["seq"] else s for s in body["regions"]]})


def drop(unwanted: Callable[[Entry], bool]) -> Damage:
    return lambda e: [] if unwanted(e) else [e]


def shift(seconds: float, chosen: Callable[[Entry], bool]) -> Damage:
    return lambda e: [replace(e, got=e.got + seconds) if chosen(e) else e]


DAMAGES: dict[Check, Damage] = {
    checks.clients_keep_running: edit("controller", "exit", lambda _: {"early": 101}),
    checks.verdicts_never_change: edit("sleeper", "verdict", lambda v: {"epoch": v["epoch"] + 1}),
    checks.streams_lose_nothing: drop(lambda e: (e.role, e.kind) == ("hop", "verdict") and e.body["seq"] % 4 == 0),
    checks.reads_are_never_behind: edit_statuses("status", lambda s: {"seq": s["seq"] - 1}),
    checks.histories_are_complete: edit("history", "page", lambda page: {"verdicts": page["verdicts"][:-1]}),
    checks.statuses_match_verdicts: edit_statuses("watch", lambda _: {"alarm_open": False}),
    checks.leases_are_short: edit_statuses("poll", lambda s: {"valid_until_ms": (s["valid_until_ms"] or 0) + 500}),
    checks.commands_show_nothing_stale: drop(
        lambda e: (e.role, e.kind) == ("watch", "status") and e.body["regions"][0]["status"] != "clear"
    ),
    checks.status_exits_truthfully: edit("status", "status", lambda _: {"exit": 0}),
    checks.one_failure_is_not_felt: shift(0.8, lambda e: e.role == "watch"),
    checks.verdicts_are_prompt: shift(2, lambda e: e.kind in ("verdict", "page")),
    checks.streams_keep_beating: drop(lambda e: e.role == "follow" and e.kind == "status" and int(e.got) % 2 == 0),
    checks.stepped_clocks_are_outvoted: edit_statuses("poll", lambda _: {"status": "unknown"}),
    checks.readiness_is_honest: edit("poll", "ready", lambda _: {"code": 200}),
    checks.alarms_close_on_time: shift(-1, lambda e: e.kind == "verdict" and e.body["status"] == "clear"),
    checks.evidence_is_sound: edit("follow", "verdict", lambda v: {"evidence": v["evidence"] | {"witnesses": 0}}),
    checks.kinds_are_right: edit("follow", "verdict", lambda v: {"evidence": v["evidence"] | {"kind": None}}),
    checks.targets_are_added_slowly: edit("follow", "verdict", lambda v: {"epoch": v["epoch"] // 99 * 99}),
    checks.every_flood_is_named: edit("follow", "verdict", lambda v: {"evidence": v["evidence"] | {"targets": []}}),
    checks.rates_are_lower_bounds: edit("follow", "verdict", lambda v: {"evidence": v["evidence"] | {"pps": 10**12}}),
    checks.outputs_get_every_verdict: drop(lambda e: e.body.get("event") == "verdict" and e.body["seq"] % 4 == 0),
    checks.diversions_are_justified: drop(lambda e: e.body.get("event") == "release"),
    checks.open_alarms_are_diverted: shift(1.5, lambda e: e.body.get("event") == "divert"),
    checks.releases_wait_for_the_hold: shift(-1, lambda e: e.body.get("event") == "release"),
    checks.holds_stand_still_under_unknown: shift(-2, lambda e: e.body.get("event") == "release"),
}


def caught(record: Record) -> set[str]:
    """The checks that find more in a damaged copy of the record than in the record."""
    facts, names = Facts(record), set()
    for promise, damage in DAMAGES.items():
        entries = sorted((new for old in record.entries for new in damage(old)), key=lambda e: e.got)
        if len(list(promise(Facts(replace(record, entries=entries))))) > len(list(promise(facts))):
            names.add(promise.__name__)
    return names
