"""Shows that each check can fail: does one piece of damage to a real record, and expects a new breach."""

from collections.abc import Callable
from dataclasses import replace

from . import attacks, readers, routes
from .facts import Check, Facts
from .record import Entry, Json, Record

# Gives what replaces an entry, which is the entry itself if the damage does not apply to it.
Damage = Callable[[Entry], list[Entry]]


def edit(role: str, kind: str, change: Callable[[Json], Json]) -> Damage:
    return lambda e: [replace(e, body=e.body | change(e.body)) if (e.role, e.kind) == (role, kind) and e.got > 5 else e]


def edit_statuses(role: str, change: Callable[[Json], Json]) -> Damage:
    return edit(role, "status", lambda body: {"regions": [s | change(s) if s["seq"] else s for s in body["regions"]]})


def edit_news(which: str, change: Callable[[Json], Json]) -> Damage:
    """Changes a list in every verdict that a stream carried."""

    def changed(entry: Entry) -> Entry:
        return replace(entry, body=entry.body | {which: [news | change(news) for news in entry.body[which]]})

    return lambda e: [changed(e) if e.kind == "verdict" else e]


def drop(unwanted: Callable[[Entry], bool]) -> Damage:
    return lambda e: [] if unwanted(e) else [e]


def shift(seconds: float, chosen: Callable[[Entry], bool]) -> Damage:
    return lambda e: [replace(e, got=e.got + seconds) if chosen(e) else e]


DAMAGES: dict[Check, Damage] = {
    readers.clients_keep_running: edit("controller", "exit", lambda _: {"early": 101}),
    readers.commands_do_as_documented: edit("operator", "step", lambda _: {"held": False}),
    readers.no_clear_in_a_flood: edit_statuses("poll", lambda s: {"status": s["status"].replace("attack", "clear")}),
    readers.regions_are_known: edit_statuses("status", lambda _: {"status": "unknown"}),
    readers.verdicts_never_change: edit("sleeper", "verdict", lambda v: {"epoch": v["epoch"] + 1}),
    readers.streams_lose_nothing: drop(lambda e: (e.role, e.kind) == ("hop", "verdict") and e.body["seq"] % 4 == 0),
    readers.reads_are_never_behind: edit_statuses("status", lambda s: {"seq": s["seq"] - 1}),
    readers.histories_are_complete: edit("history", "page", lambda page: {"verdicts": page["verdicts"][:-1]}),
    readers.statuses_match_verdicts: edit_statuses("watch", lambda _: {"alarm_open": False}),
    readers.leases_are_short: edit_statuses("poll", lambda s: {"valid_until_ms": (s["valid_until_ms"] or 0) + 500}),
    readers.commands_show_nothing_stale: drop(
        lambda e: (e.role, e.kind) == ("watch", "status") and e.body["regions"][0]["status"] != "clear"
    ),
    readers.status_exits_truthfully: edit("status", "status", lambda _: {"exit": 0}),
    readers.one_failure_is_not_felt: shift(0.8, lambda e: e.role == "watch"),
    readers.verdicts_are_prompt: shift(2, lambda e: e.kind in ("verdict", "page")),
    readers.streams_keep_beating: drop(lambda e: e.role == "follow" and e.kind == "status" and int(e.got) % 2 == 0),
    readers.stepped_clocks_are_outvoted: edit_statuses("poll", lambda _: {"status": "unknown"}),
    readers.readiness_is_honest: edit("poll", "ready", lambda _: {"code": 200}),
    attacks.attacks_keep_their_order: edit_news("ended", lambda _: {"id": "r0-0-1"}),
    attacks.no_attack_is_false: edit_news("began", lambda _: {"victim": "172.16.0.77/32"}),
    attacks.unconfirmed_floods_are_real: edit_statuses("poll", lambda _: {"unconfirmed": [{"victim": "172.16.0.7"}]}),
    attacks.kinds_and_sizes_are_right: edit_news("ended", lambda news: {"peak_pps": 3 * news["peak_pps"]}),
    attacks.every_flood_is_named: shift(1, lambda e: e.kind in ("verdict", "page")),
    attacks.attacks_end_with_their_floods: edit_news("ended", lambda news: {"ended_ms": news["ended_ms"] + 4000}),
    attacks.open_lists_join_their_streams: edit("lister", "open", lambda page: {"attacks": page["attacks"][1:]}),
    attacks.every_server_lists_every_attack: edit("stock", "attacks", lambda page: {"attacks": page["attacks"][1:]}),
    routes.orders_count_once_and_last: edit("stock", "orders", lambda page: {"orders": page["orders"] * 2}),
    routes.outputs_get_every_verdict: drop(lambda e: e.body.get("event") == "verdict" and e.body["seq"] % 4 == 0),
    routes.diversions_are_justified: drop(lambda e: e.body.get("event") == "release"),
    routes.attacks_and_orders_are_diverted: shift(1.5, lambda e: e.body.get("event") == "divert"),
    routes.releases_wait_for_the_hold: shift(-1, lambda e: e.body.get("event") == "release"),
    routes.holds_stand_still_under_unknown: shift(-2, lambda e: e.body.get("event") == "release"),
}


def caught(record: Record) -> set[str]:
    """The checks that find more in a damaged copy of the record than in the record."""
    facts, names = Facts(record), set()
    for promise, damage in DAMAGES.items():
        entries = sorted((new for old in record.entries for new in damage(old)), key=lambda e: e.got)
        if len(list(promise(Facts(replace(record, entries=entries))))) > len(list(promise(facts))):
            names.add(promise.__name__)
    return names
