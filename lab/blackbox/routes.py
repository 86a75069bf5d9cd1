"""What is promised of the controller's routes, and of operators' orders."""

from collections import defaultdict
from collections.abc import Iterator
from ipaddress import ip_network
from math import inf

from .attacks import target_of
from .facts import LAG_S, Breaches, Facts, check, inside, overlapping, where
from .record import ALLOW, HOLD_S, Entry, Record


def attacked(facts: Facts) -> Iterator[tuple[str, float, float]]:
    """The route of each attack, from when its beginning was shown until its end was."""
    for attack in facts.attacks.values():
        if attack.victim and attack.is_open_at(attack.first_seq):
            yield target_of(attack.victim), attack.opened, attack.closed


def ordered(record: Record) -> Iterator[tuple[str, float, float]]:
    """Each ordered route, from when the order was answered until its release was first sent."""
    orders = record.of("order")
    for entry in (e for e in orders if e.body["sent"]["kind"] == "divert"):
        prefix = entry.body["sent"]["prefix"]
        later = [e.asked for e in orders if e.body["sent"]["prefix"] == prefix and e.asked > entry.asked]
        yield prefix, entry.got, min(later, default=inf)


def unpaused(record: Record, spans: list[tuple[str, float, float]]) -> list[tuple[str, float, float]]:
    """Routes are wanted only until an operator withdraws everything."""
    pauses = [s for s in record.spans("fault") if s.table["action"] == "release-all"]
    return [(p, start, min([end, *(s.start for s in overlapping(pauses, start, end))])) for p, start, end in spans]


@check
def outputs_get_every_verdict(facts: Facts) -> Breaches:
    """At least once, in order, unaltered and under one key, through kills and refusals."""
    for actions in facts.outputs():
        reached: dict[str, int] = {}
        keys: dict[tuple[str, int], str] = {}
        for entry in (e for e in actions if e.body["event"] == "verdict"):
            event = entry.body
            region, seq = event["region"], int(event["seq"])
            if seq > reached.get(region, seq) + 1 and not facts.record.is_refounded(entry.got):
                yield f"{where(entry, region)}: #{seq} after #{reached[region]}"
            if not facts.ledger[region].get(seq, {}).items() <= event.items():
                yield f"{where(entry, region)}: another #{seq}"
            key = keys.setdefault((region, seq), event["key"])
            if key != event["key"] or event["argv"] != [event["status"], region]:
                yield f"{where(entry, region)}: wrong key or arguments"
            reached[region] = max(seq, reached.get(region, 0))
        for region in (r for r in facts.ledger if reached.get(r) != facts.highest(r)):
            yield f"an output ended {region} at #{reached.get(region)}"


@check
def diversions_are_justified(facts: Facts) -> Breaches:
    """Only allowed routes of attacks that were open, or of orders. None is left, at an output or in a server's list."""
    record = facts.record
    routes = {prefix for prefix, _, _ in (*attacked(facts), *ordered(record))}
    routes |= {e.body["what"].split()[1] for e in record.of("step") if e.body["what"].startswith("divert ")}
    for actions in facts.outputs():
        last = {e.body["prefix"]: e for e in actions if "prefix" in e.body}
        yield from (f"{where(e)}: {p} stays diverted" for p, e in last.items() if e.body["event"] == "divert")
        for entry in (e for e in actions if e.body["event"] == "divert"):
            if entry.body["prefix"] not in routes or not inside(entry.body["prefix"], ALLOW):
                yield f"{where(entry)}: {entry.body['prefix']}"
    yield from (f"{where(e)}: lists {e.body['diversions'][0]}" for e in record.of("diversions") if e.body["diversions"])


@check
def attacks_and_orders_are_diverted(facts: Facts) -> Breaches:
    """Within a second, if a controller runs, the cluster works, and the output is not busy with other events."""
    record = facts.record
    actions = facts.outputs()[0]
    for prefix, opened, closed in unpaused(record, [*attacked(facts), *ordered(record)]):
        for life in (life for life in record.of("exit", "controller") if opened < life.got and life.asked < closed):
            start = max(opened, life.asked)
            due = start + 1 + record.delay_s(start, start + 1)
            for entry in actions:
                if due - LAG_S < entry.got <= due:
                    due = entry.got + LAG_S
            if due < min(closed, life.got) and record.working(start, due) and inside(prefix, ALLOW):
                told = [e.body["event"] for e in actions if e.got <= due and e.body.get("prefix") == prefix]
                if told[-1:] != ["divert"] and ip_network(prefix).prefixlen >= (16 if ":" in prefix else 8):
                    yield f"{prefix}: not diverted at {due:.3f}"


@check
def releases_wait_for_the_hold(facts: Facts) -> Breaches:
    """A route is not released during its attack, within the hold that follows, or while its order stands."""
    record = facts.record
    spans = [*((p, opened, closed + HOLD_S - LAG_S) for p, opened, closed in attacked(facts)), *ordered(record)]
    spans = unpaused(record, spans)
    for actions, lag in zip(facts.outputs(), (LAG_S, 2), strict=True):
        diverted: set[str] = set()
        for entry in (e for e in actions if "prefix" in e.body):
            prefix = entry.body["prefix"]
            if entry.body["event"] == "divert":
                diverted.add(prefix)
            elif prefix in diverted:
                diverted.remove(prefix)
                for opened, until in (span[1:] for span in spans if span[0] == prefix):
                    if opened + lag + record.network_s < entry.got < until:
                        yield f"{where(entry)}: {prefix}, wanted from {opened:.3f} to {until:.3f}"


@check
def holds_stand_still_under_unknown(facts: Facts) -> Breaches:
    """A prefix is not released while its region has been silent for longer than a lease."""
    record = facts.record
    for entry in (e for e in facts.outputs()[0] if e.body["event"] == "release"):
        for span in record.spans("drowning", entry.body["region"]) if entry.body["region"] in facts.ledger else ():
            silent = span.table["fraction"] == 1 and span.table.get("loss") == 1
            # A controller that has just started tells the output again what it had decided before.
            settled = any(life.asked + 1 < entry.got < life.got for life in record.of("exit", "controller"))
            if silent and settled and span.start + 1 + record.network_s + LAG_S < entry.got < span.end:
                yield f"{where(entry)}: {entry.body['prefix']}"


@check
def orders_count_once_and_last(facts: Facts) -> Breaches:
    """However often one is sent, it has one id, and at the end every server lists just those that were given."""
    record = facts.record
    answers: dict[str, list[Entry]] = defaultdict(list)
    for entry in record.of("order"):
        if entry.body["code"] == 200:
            answers[entry.body["sent"]["key"]].append(entry)
        else:
            yield f"{where(entry)}: HTTP {entry.body['code']}"
    given = sorted({(o["id"], o["kind"], o["prefix"]) for e in record.of("order") if (o := e.body["answer"])})
    if len(given) != len(answers):
        yield f"{len(answers)} orders have {len(given)} ids"
    stock = {entry.client: entry.body["orders"] for entry in record.of("orders")}
    for client in (f"stock/{server}" for server in record.present()):
        listed = sorted((o["id"], o["kind"], o["prefix"]) for o in stock.get(client, []) if o["by"] == "check")
        if listed != given:
            yield f"{client}: {len(listed)} of {len(given)}, differing in {sorted(set(listed) ^ set(given))[:2]}"
