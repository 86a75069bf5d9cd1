"""What readers are promised: verdicts that last, and statuses that only go forward. Each check yields its breaches."""

from itertools import pairwise

from .facts import LAG_S, STOPPERS, Breaches, Facts, check, is_plain, overlapping, where
from .record import SETTLE_S, Json, Record

STREAMS = ("follow", "hop", "fresh", "late", "lister")
WATCHERS = ("watch", "sleeper")


@check
def clients_keep_running(facts: Facts) -> Breaches:
    """Nothing exits by itself, the drill finds no breach, and no server disowns the cluster's own cursor."""
    for entry in facts.record.of("exit"):
        if entry.body["early"] is not None:
            yield f"{entry.client} ended with {entry.body['early']}"
    for entry in facts.record.of("refused"):
        if entry.body["code"] != 503 and not (entry.body["code"] == 409 and facts.record.is_refounded(entry.got)):
            yield f"{where(entry)}: HTTP {entry.body['code']}"
    yield from (f"{where(e)}: restored" for e in facts.record.of("restored") if not facts.record.is_refounded(e.got))


@check
def commands_do_as_documented(facts: Facts) -> Breaches:
    """Each step of an operator's story ends as the manual says."""
    for entry in facts.record.of("step"):
        if not entry.body["held"]:
            yield f"{where(entry)}: {entry.body['what']}: {entry.body['said'][-300:]}"


@check
def verdicts_never_change(facts: Facts) -> Breaches:
    for entry, verdict in facts.record.verdicts():
        if verdict != facts.ledger[verdict["region"]][verdict["seq"]]:
            yield f"{where(entry, verdict['region'])}: another #{verdict['seq']}"
    yield from (f"{new['region']} #{new['seq']}: epoch" for old, new in facts.news() if new["epoch"] <= old["epoch"])


@check
def streams_lose_nothing(facts: Facts) -> Breaches:
    """Each verdict comes once and in order, no status is out of step, and all streams reach the end."""
    position: dict[tuple[str, str], int] = {}
    for entry in facts.record.entries:
        if entry.kind == "restored" or (entry.kind == "refused" and entry.body["code"] == 409):
            voided = [key for key in position if key[0] == entry.client and entry.body.get("region", key[1]) == key[1]]
            position = {key: seq for key, seq in position.items() if key not in voided}
        if entry.role not in STREAMS + WATCHERS or entry.kind not in ("verdict", "status"):
            continue
        for item in entry.body.get("regions", [entry.body]):
            key, seq = (entry.client, item["region"]), item["seq"]
            # `watch` does not hold the present status back behind the verdicts that it is catching up on.
            if seq is None or (entry.role in WATCHERS and entry.kind == "status" and seq > position.get(key, 0)):
                continue
            if key in position and seq != position[key] + (entry.kind == "verdict"):
                yield f"{where(entry, item['region'])}: {entry.kind} #{seq} after #{position[key]}"
            position[key] = seq
    servers = facts.record.present()
    for client in ["hop", *WATCHERS, *(f"{role}/{n}" for role in ("follow", "late") for n in servers)]:
        for region in facts.ledger:
            if position.get((client, region)) != facts.highest(region):
                yield f"{client} {region} ended at #{position.get((client, region))} of {facts.highest(region)}"


@check
def reads_are_never_behind(facts: Facts) -> Breaches:
    """For polls, `status` and new streams: no seq below one shown before the request began."""
    for entry, status in facts.record.statuses("poll", "status", "fresh"):
        if status["seq"] is not None and status["seq"] < facts.highest(status["region"], entry.asked):
            yield f"{where(entry, status['region'])}: #{status['seq']}"


@check
def histories_are_complete(facts: Facts) -> Breaches:
    """An empty page is the end. `history` and `backup` exit 0 only with every verdict shown before they began."""
    for entry in facts.record.of("page"):
        page = entry.body
        for region in [page["region"]] if "region" in page else facts.ledger:
            seqs = [v["seq"] for v in page["verdicts"] if v["region"] == region]
            if any(b != a + 1 for a, b in pairwise(([page["after"]] if "after" in page else []) + seqs)):
                yield f"{where(entry, region)}: {seqs}"
            claims_end = page["exit"] == 0 if "exit" in page else not seqs
            if claims_end and max(seqs, default=page.get("after", 0)) < facts.highest(region, entry.asked):
                yield f"{where(entry, region)}: ends early"


@check
def statuses_match_verdicts(facts: Facts) -> Breaches:
    """Unknown has a reason and never hides an open alarm; anything else is its verdict's status."""
    for entry, status in facts.record.statuses():
        verdict = facts.ledger[status["region"]].get(status["seq"])
        if status["status"] == "unknown" and not status["reason"]:
            yield f"{where(entry, status['region'])}: no reason"
        if status["seq"] is None and (status["alarm_open"] is False or status["status"] != "unknown"):
            yield f"{where(entry, status['region'])}: vouches with no verdict"
        if verdict and (
            status["status"] not in ("unknown", verdict["status"])
            or status["epoch"] != verdict["epoch"]
            or status["alarm_open"] not in ((True,) if verdict["status"] == "attack" else (False, None))
        ):
            yield f"{where(entry, status['region'])}: {status}"


@check
def leases_are_short(facts: Facts) -> Breaches:
    record = facts.record
    for entry, status in record.statuses():
        if status["status"] != "unknown" and record.since_t0(status["valid_until_ms"]) > entry.got + 1 + record.skew_s:
            yield where(entry, status["region"])


@check
def no_clear_in_a_flood(facts: Facts) -> Breaches:
    """No lease of a clear reaches more than a second into a plain flood, whatever has failed."""
    record = facts.record
    floods = {region: [s for s in record.floods(region) if is_plain(s.table)] for region in facts.ledger}
    for entry, status in (pair for pair in record.statuses() if pair[1]["status"] == "clear"):
        until = record.since_t0(status["valid_until_ms"])
        if any(s.start + 1 + LAG_S < until < s.end for s in floods.get(status["region"], [])):
            yield f"{where(entry, status['region'])}: clear until {until:.3f}"


@check
def regions_are_known(facts: Facts) -> Breaches:
    """While the ledger can spare what has failed, and one collector works, `status` never reads unknown twice running."""
    record = facts.record
    faint = {region for region in facts.ledger if any(not is_plain(s.table) for s in record.floods(region))}
    for region in facts.ledger.keys() - faint:
        reads = [(e, s) for e, s in record.statuses("status") if s["region"] == region]
        for (first, old), (entry, new) in pairwise(reads):
            owed = record.working(first.asked, entry.got) and not record.is_blind(region, first.asked, entry.got)
            if old["status"] == new["status"] == "unknown" and owed and 0 < entry.got < record.duration + SETTLE_S:
                yield f"{where(entry, region)}: {new['reason']}"


@check
def commands_show_nothing_stale(facts: Facts) -> Breaches:
    """`watch` and `status` print no expired status, and `watch` shows no clear a second into a flood or silence."""
    record = facts.record
    for entry, status in record.statuses("status", *WATCHERS):
        printed = record.since_t0(status["at_ms"]) if "at_ms" in status else entry.got - LAG_S
        if status["status"] != "unknown" and record.since_t0(status["valid_until_ms"]) < printed - record.network_s:
            yield f"{where(entry, status['region'])}: expired"
    for region in facts.ledger:
        lines = [(e.got, s["status"]) for e, s in record.statuses("watch") if s["region"] == region]
        blind = [s for s in record.spans("flood", region) if s.table.get("expect") != "eventually"]
        blind += [s for s in record.spans("attack", region) if is_plain(s.table)]
        blind += [s for s in record.spans("fault", region) if s.table["action"] == "restart-vantages"]
        blind += [s for s in record.spans("fault") if s.table.get("servers") == "all" and "disk" not in s.table["action"]
                  and s.table["action"] not in ("clock-step", "split", "cut", "outside")]  # fmt: skip
        for (since, shown), (until, _) in pairwise([*lines, (float("inf"), "")]):
            for span in blind if shown == "clear" else ():
                if max(since, span.start + 1 + record.skew_s + LAG_S) < min(until, span.end):
                    yield f"watch {region}: clear from {since:.3f} to {until:.3f}"


@check
def status_exits_truthfully(facts: Facts) -> Breaches:
    for entry in facts.record.of("status", "status"):
        regions = entry.body["regions"]
        unknown = any(r["status"] == "unknown" for r in regions)
        due = 2 if not regions else 1 if any(r["alarm_open"] for r in regions) else 3 if unknown else 0
        if entry.body["exit"] != due:
            yield f"{where(entry)}: exit {entry.body['exit']}, not {due}"


@check
def one_failure_is_not_felt(facts: Facts) -> Breaches:
    """With a server out, or two of five, commands still work, and `watch` has each verdict about as soon as anyone."""
    record = facts.record
    for entry in record.of("status", "status") + record.of("page", "history", "backup"):
        regions = entry.body.get("regions", [])
        failed = entry.body["exit"] == 2 or any(r["seq"] is None for r in regions)
        lingering = entry.got < record.duration + SETTLE_S
        if failed and lingering and record.working(entry.asked, entry.got):
            yield f"{where(entry)}: no confirmed answer"
    # `watch` knows only the servers that there were when it started.
    later = {n for s in record.faults(0, 0.1) if s.table["action"] == "absent" for n in record.victims(s)}
    known = set(range(record.servers)) - later
    for entry in record.of("verdict", "watch"):
        first = facts.shown_at[entry.body["region"], entry.body["seq"]]
        late = record.awake(first, entry.got) > record.delay_s(first, entry.got) + LAG_S
        reachable = known - {n for s in record.faults(first, entry.got) for n in record.victims(s)}
        if first > 0 and late and (reachable or not later) and record.working(first, entry.got):
            yield f"{where(entry, entry.body['region'])}: {entry.got - first:.3f} s late"


@check
def verdicts_are_prompt(facts: Facts) -> Breaches:
    """A working cluster shows a verdict soon after its epoch, not when the matter is long past."""
    record = facts.record
    for _, verdict in facts.news():
        decided, shown = record.decided(verdict), facts.shown_at[verdict["region"], verdict["seq"]]
        if record.awake(decided, shown) > 1.5 + record.network_s and record.working(decided, decided + 1.5):
            yield f"{verdict['region']} #{verdict['seq']}: decided at {decided:.3f}, shown at {shown:.3f}"


@check
def streams_keep_beating(facts: Facts) -> Breaches:
    record = facts.record
    for client in {entry.client for entry in record.of("status", "follow")}:
        for a, b in pairwise(e.got for e in record.of("status", "follow") if e.client == client):
            silent = b - a > 0.25 + LAG_S and record.awake(a, b) > 0.25 + LAG_S
            if silent and not any(s.table["action"] in (*STOPPERS, "outside") for s in record.faults(a, b)):
                yield f"{client}: no status from {a:.3f} to {b:.3f}"


@check
def stepped_clocks_are_outvoted(facts: Facts) -> Breaches:
    """A server whose clock alone jumps passes on every verdict in time, and after 0.6 s reads as the others do."""
    record = facts.record
    silences = record.spans("drowning") + [s for s in record.spans("fault") if "regions" in s.table]
    for step in (s for s in record.spans("fault") if s.table["action"] == "clock-step" and "servers" in s.table):
        victims = record.victims(step)
        others = [s for s in record.faults(step.start, step.end) if s != step]
        twice = any(s.table["action"] == "clock-step" or victims & record.victims(s) for s in others)
        if len(victims) > 1 or twice or not record.working(step.start, step.end):
            continue
        (server,) = victims
        for entry in (e for e in record.of("verdict", "follow") if e.client == f"follow/{server}"):
            first = facts.shown_at[entry.body["region"], entry.body["seq"]]
            if step.start < first < step.end and record.awake(first, entry.got) > record.network_s + LAG_S:
                yield f"{where(entry, entry.body['region'])}: {entry.got - first:.3f} s late"
        for entry in (e for e in record.of("status", "poll") if e.client == f"poll/{server}"):
            settled = step.start + 0.6 + record.network_s < entry.asked < step.end
            hindered = overlapping(silences, entry.asked - 3, entry.got)
            if settled and not hindered and all(status["status"] == "unknown" for status in entry.body["regions"]):
                yield f"{where(entry)}: all unknown"


def is_split_off(record: Record, server: int, fault: Json) -> bool:
    """Whether the fault leaves the server's own side without a majority, and closes one direction to all the rest."""
    everyone = range(record.servers)
    side, to, from_ = (
        set(everyone if fault.get(key) == "all" else fault.get(key, [])) for key in ("servers", "to", "from")
    )
    if server not in side or fault["action"] not in ("split", "cut"):
        return False
    if fault["action"] == "split" or set(everyone) - {server} in (to - {server}, from_ - {server}):
        side = {server}
    elif set(everyone) not in (side | to, side | from_):
        return False
    return 2 * len(side & set(range(record.members))) <= record.members


@check
def readiness_is_honest(facts: Facts) -> Breaches:
    """A server that is split off is not ready, and an untroubled cluster is."""
    record = facts.record
    for entry in record.of("ready"):
        server, faults = int(entry.client.split("/")[1]), record.faults(entry.asked, entry.got)
        if entry.body["code"] != 200 and not faults and server in record.present():
            yield f"{where(entry)}: not ready"
        for span in faults if entry.body["code"] == 200 else ():
            throughout = span.start + 1 + LAG_S < entry.asked and entry.got < span.end
            if throughout and is_split_off(record, server, span.table):
                yield f"{where(entry)}: ready with no quorum"
