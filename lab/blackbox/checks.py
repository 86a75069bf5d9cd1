"""One function for each promise. Each yields a line for every breach."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator
from ipaddress import ip_network
from itertools import pairwise

from .record import ALLOW, HOLD_S, SETTLE_S, Entry, Json, Record, Span

Breaches = Iterator[str]
Check = Callable[["Facts"], Breaches]
CHECKS: list[Check] = []

STREAMS = ("follow", "hop", "fresh", "late")
WATCHERS = ("watch", "sleeper")
STOPPERS = ("kill", "power-cut", "wipe", "rollback", "pause", "isolate")
# The recorder shares a machine with the drill, so what it times can be this late.
LAG_S = 0.25


def check(function: Check) -> Check:
    CHECKS.append(function)
    return function


def where(entry: Entry, region: str = "") -> str:
    return f"{entry.client} {region} at {entry.got:.3f}"


def inside(prefix: str, others: list[str]) -> bool:
    inner = ip_network(prefix)
    return any(inner.overlaps(o) and inner.prefixlen >= o.prefixlen for o in map(ip_network, others))


def overlapping(spans: list[Span], start: float, end: float) -> list[Span]:
    return [s for s in spans if s.start < end and start < s.end]


class Facts:
    """A record, with the ledger that its clients saw between them."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.ledger: dict[str, dict[int, Json]] = defaultdict(dict)
        self.shown_at: dict[tuple[str, int], float] = {}
        self.rises: dict[str, list[tuple[float, int]]] = defaultdict(list)
        for entry, verdict in record.verdicts():
            region, seq = verdict["region"], verdict["seq"]
            self.ledger[region].setdefault(seq, verdict)
            self.shown_at.setdefault((region, seq), entry.got)
            if seq > self.highest(region):
                self.rises[region].append((entry.got, seq))

    def highest(self, region: str, before: float = float("inf")) -> int:
        count = bisect_left(self.rises[region], (before, 0))
        return self.rises[region][count - 1][1] if count else 0

    def news(self) -> Iterator[tuple[Json, Json]]:
        """Each verdict that was decided during the run, after the one before it."""
        for verdicts in self.ledger.values():
            for seq, verdict in verdicts.items():
                if seq - 1 in verdicts and self.record.decided(verdict) > -0.2:
                    yield verdicts[seq - 1], verdict

    def outputs(self) -> list[list[Entry]]:
        actions = self.record.of("action")
        return [[e for e in actions if e.client == f"output/{name}"] for name in ("steady", "flaky")]


@check
def clients_keep_running(facts: Facts) -> Breaches:
    """Nothing exits by itself, the drill finds no breach, and no server disowns the cluster's own cursor."""
    for entry in facts.record.of("exit"):
        if entry.body["early"] is not None:
            yield f"{entry.client} ended with {entry.body['early']}"
    yield from (f"{where(e)}: HTTP {e.body['code']}" for e in facts.record.of("refused") if e.body["code"] != 503)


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
    servers = range(facts.record.servers)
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
        blind += [s for s in record.spans("fault", region) if s.table["action"] == "restart-vantages"]
        blind += [s for s in record.spans("fault") if s.table.get("servers") == "all" and "disk" not in s.table["action"]
                  and s.table["action"] not in ("clock-step", "split", "cut")]  # fmt: skip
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
        lingering = entry.got < record.scenario["duration_s"] + SETTLE_S
        if failed and lingering and record.working(entry.asked, entry.got):
            yield f"{where(entry)}: no confirmed answer"
    for entry in record.of("verdict", "watch"):
        first = facts.shown_at[entry.body["region"], entry.body["seq"]]
        late = record.awake(first, entry.got) > record.delay_s(first, entry.got) + LAG_S
        if first > 0 and late and record.working(first, entry.got):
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
            if silent and not any(s.table["action"] in STOPPERS for s in record.faults(a, b)):
                yield f"{client}: no status from {a:.3f} to {b:.3f}"


@check
def stepped_clocks_are_outvoted(facts: Facts) -> Breaches:
    """A server whose clock alone jumps passes on every verdict in time, and after 0.6 s reads as the others do."""
    record = facts.record
    silences = record.spans("drowning") + [s for s in record.spans("fault") if "regions" in s.table]
    for step in (s for s in record.spans("fault") if s.table["action"] == "clock-step"):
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
        if entry.body["code"] != 200 and not faults:
            yield f"{where(entry)}: not ready"
        for span in faults if entry.body["code"] == 200 else ():
            throughout = span.start + 1 + LAG_S < entry.asked and entry.got < span.end
            if throughout and is_split_off(record, server, span.table):
                yield f"{where(entry)}: ready with no quorum"


@check
def alarms_close_on_time(facts: Facts) -> Breaches:
    """Not within 2 s of a flood that was plain to see, and not much later if nothing stands in the way."""
    record = facts.record
    for _, verdict in (pair for pair in facts.news() if pair[1]["status"] == "clear"):
        region, at = verdict["region"], facts.shown_at[verdict["region"], verdict["seq"]]
        decided = record.decided(verdict)
        floods = [s for s in record.spans("flood", region) if s.start + 0.3 + record.network_s < decided]
        plain = [s.end for s in floods if s.table.get("expect", "deadline") == "deadline"]
        end = max((s.end for s in floods), default=at)
        hindered = record.spans("drowning", region) or record.spans("fault", region) or not record.working(end - 3, at)
        if plain and at < max(plain) + 1.8 and record.working(max(plain) - 1, at):
            yield f"{region} #{verdict['seq']}: clear at {at:.3f}, too soon after {max(plain):.3f}"
        if at > end + 3 + record.network_s and not hindered:
            yield f"{region} #{verdict['seq']}: clear at {at:.3f}, long after {end:.3f}"
    for region, verdicts in facts.ledger.items():
        if verdicts[max(verdicts)]["status"] != "clear":
            yield f"{region}: never closed"


def floods_behind(record: Record, verdict: Json) -> list[Span]:
    at = record.decided(verdict)
    return overlapping(record.spans("flood", verdict["region"]), at - 3, at + 0.15)


def is_plain(flood: Json) -> bool:
    """Whether it is abrupt, changes the mix, at least doubles the rate, and reaches most vantages."""
    strong = flood["intensity"] >= 1 and flood.get("seen_by", 1) >= 0.7
    return bool(strong and flood["kind"] != "mimic" and not flood.get("ramp_s"))


@check
def evidence_is_sound(facts: Facts) -> Breaches:
    """Alarms have a flood, and more witnesses than liars or a far median. Their targets only grow."""
    record = facts.record
    tolerated = record.scenario.get("fleet", {}).get("tolerated_liars", 0.25)
    for old, new in (pair for pair in facts.news() if pair[1]["status"] == "attack"):
        name, evidence, at = f"{new['region']} #{new['seq']}", new["evidence"], record.decided(new)
        if not floods_behind(record, new):
            yield f"{name}: no flood at {at:.3f}"
        # An alarm opens only beyond the honest radius of docs/detection.md, and is then held nearer.
        far = 2 + (3.5 / evidence["roster"] ** 0.5 if old["status"] == "clear" else 0)
        proven = evidence["witnesses"] > int(tolerated * evidence["roster"]) or evidence["distance"] > far
        if not proven or not evidence["witnesses"] <= evidence["heard"] <= evidence["roster"]:
            yield f"{name}: {evidence}"
        before = old["evidence"]["targets"]
        if old["status"] == "attack" and (
            before == evidence["targets"] or not all(inside(t, evidence["targets"]) for t in before)
        ):
            yield f"{name}: targets went from {before} to {evidence['targets']}"


@check
def kinds_are_right(facts: Facts) -> Breaches:
    """An alarm's kind is that of a flood behind it. A plain flood that is unsampled, alone and heard has one."""
    record = facts.record
    alike = {"mimic": ["volume"], "carpet": ["carpet", "udp"]}
    sampled = record.scenario.get("traffic", {}).get("sampling", 1) > 1
    for _, verdict in (pair for pair in facts.news() if pair[1]["status"] == "attack"):
        region, kind, at = verdict["region"], verdict["evidence"]["kind"], record.decided(verdict)
        floods = floods_behind(record, verdict)
        if kind is None:
            # A report counts for a second, so a flood that ended within it still has votes.
            fresh = overlapping(floods, at - 1, at + 0.15)
            plain = len(fresh) == 1 and is_plain(fresh[0].table) and at < fresh[0].end
            lost = overlapping(record.spans("drowning", region) + record.spans("fault", region), at - 1, at)
            wrong = plain and not sampled and not lost and record.working(at - 1, at)
        else:
            wrong = not any(kind in alike.get(s.table["kind"], [s.table["kind"]]) for s in floods)
        if wrong:
            yield f"{region} #{verdict['seq']}: called {kind}"


@check
def targets_are_added_slowly(facts: Facts) -> Breaches:
    """An open alarm that has targets gets more at most once in 500 ms, which is ten epochs."""
    for old, new in facts.news():
        adds = old["status"] == new["status"] == "attack" and old["evidence"]["targets"]
        if adds and new["epoch"] < old["epoch"] + 10:
            yield f"{new['region']} #{new['seq']}: {new['epoch'] - old['epoch']} epochs after the last"


@check
def every_flood_is_named(facts: Facts) -> Breaches:
    """A plain flood's one target is named within 2 s, even if it lands in an alarm that another flood opened."""
    record = facts.record
    for region, verdicts in facts.ledger.items():
        for span in record.spans("flood", region):
            targets, due = span.table.get("targets", []), span.start + 2 + record.network_s
            plain = is_plain(span.table) and span.table["kind"] != "carpet" and len(targets) == 1
            others = [s for s in overlapping(record.spans("flood", region), span.start, due) if s != span]
            # A prefix with a small share of the packets is a stated blind spot.
            plain &= sum(s.table["intensity"] for s in others) < 10 * span.table["intensity"]
            blind = record.spans("drowning", region) + record.spans("fault", region)
            if plain and due < span.end and record.working(span.start, due) and not overlapping(blind, span.start, due):
                named = verdicts.get(facts.highest(region, due), {}).get("evidence", {}).get("targets", [])
                if not any(ip_network(targets[0]).overlaps(ip_network(prefix)) for prefix in named):
                    yield f"{region}: {targets[0]} from {span.start:.3f}, but {named} at {due:.3f}"


@check
def rates_are_lower_bounds(facts: Facts) -> Breaches:
    """No alarm claims more packets than its floods have. The truth is known where all vantages are of one size."""
    record = facts.record
    traffic = record.scenario.get("traffic", {})
    for _, verdict in facts.news() if traffic.get("size_sigma") == 0 else ():
        evidence, floods = verdict["evidence"], [s.table for s in floods_behind(record, verdict)]
        added = sum(f["intensity"] * f.get("seen_by", 1) for f in floods)
        truth = added * traffic.get("median_pps", 200_000) * evidence["roster"]
        if verdict["status"] == "attack" and evidence["pps"] > truth:
            yield f"{verdict['region']} #{verdict['seq']}: {evidence['pps']} pps of {truth:.0f}"


@check
def outputs_get_every_verdict(facts: Facts) -> Breaches:
    """At least once, in order, unaltered and under one key, through kills and refusals."""
    for actions in facts.outputs():
        reached: dict[str, int] = {}
        keys: dict[tuple[str, int], str] = {}
        for entry in (e for e in actions if e.body["event"] == "verdict"):
            event = entry.body
            region, seq = event["region"], int(event["seq"])
            if seq > reached.get(region, seq) + 1:
                yield f"{where(entry, region)}: #{seq} after #{reached[region]}"
            if not facts.ledger[region].get(seq, {}).items() <= event.items():
                yield f"{where(entry, region)}: another #{seq}"
            if keys.setdefault((region, seq), event["key"]) != event["key"] or event["argv"] != [
                event["status"],
                region,
            ]:
                yield f"{where(entry, region)}: wrong key or arguments"
            reached[region] = max(seq, reached.get(region, 0))
        yield from (
            f"an output ended {r} at #{reached.get(r)}" for r in facts.ledger if reached.get(r) != facts.highest(r)
        )


@check
def diversions_are_justified(facts: Facts) -> Breaches:
    """Only allowed prefixes that a verdict names, and none is left diverted."""
    for actions in facts.outputs():
        last = {e.body["prefix"]: e for e in actions if "prefix" in e.body}
        yield from (f"{where(e)}: {p} stays diverted" for p, e in last.items() if e.body["event"] == "divert")
        for entry in (e for e in actions if e.body["event"] == "divert"):
            event = entry.body
            named = facts.ledger[event["region"]][event["seq"]]["evidence"]["targets"]
            if not inside(event["prefix"], named) or not inside(event["prefix"], ALLOW):
                yield f"{where(entry)}: {event['prefix']}"


def alarms(facts: Facts) -> Iterator[tuple[str, float, float]]:
    """Each prefix that an alarm named, from when it was shown until the region's next verdict was."""
    for _, verdict in facts.news():
        region, seq = verdict["region"], verdict["seq"]
        for prefix in verdict["evidence"]["targets"]:
            yield prefix, facts.shown_at[region, seq], facts.shown_at.get((region, seq + 1), float("inf"))


@check
def open_alarms_are_diverted(facts: Facts) -> Breaches:
    """Within a second, if a controller runs, the cluster works, and the output is not busy with other events."""
    record = facts.record
    actions = facts.outputs()[0]
    for prefix, opened, closed in alarms(facts):
        for life in record.of("exit", "controller"):
            start = max(opened, life.asked)
            due = start + 1 + record.delay_s(start, start + 1)
            for entry in actions:
                if due - LAG_S < entry.got <= due:
                    due = entry.got + LAG_S
            if due < min(closed, life.got) and record.working(start, due) and inside(prefix, ALLOW):
                told = [e.body["event"] for e in actions if e.got <= due and e.body.get("prefix") == prefix]
                length = ip_network(prefix).prefixlen
                if told[-1:] != ["divert"] and length >= (32 if ":" in prefix else 20):
                    yield f"{prefix}: not diverted at {due:.3f}"


def uninformed_until(record: Record, shown: float) -> float:
    """How long a controller may act on an old clear: to the end of its lease, if both of its servers are cut off."""
    # It follows the first two servers until they fail. A standby starts up to 2 s before it takes over.
    started = max((life.asked for life in record.of("exit", "controller") if life.asked <= shown), default=shown) - 2
    troubled = {server for span in record.faults(started, shown) for server in record.victims(span)}
    since: dict[int, float] = {}
    for span in overlapping(record.spans("fault"), shown, shown + record.network_s):
        for server in record.victims(span) if span.table["action"] in (*STOPPERS, "split", "cut") else ():
            since[server] = min(span.start, since.get(server, span.start))
    stranded = record.servers > 3 and len(since) > 1 and {0, 1} <= troubled
    return max(shown, max(since.values()) + 1) if stranded else shown


@check
def releases_wait_for_the_hold(facts: Facts) -> Breaches:
    """A diverted prefix is not released in an alarm that names it, nor within the hold that follows."""
    record, spans = facts.record, list(alarms(facts))
    for actions, lag in zip(facts.outputs(), (LAG_S, 2), strict=True):
        diverted: dict[str, float] = {}
        for entry in (e for e in actions if "prefix" in e.body):
            prefix = entry.body["prefix"]
            if entry.body["event"] == "divert":
                diverted[prefix] = entry.got
            elif diverted.pop(prefix, None) is not None:
                for opened, closed in (span[1:] for span in spans if span[0] == prefix):
                    if uninformed_until(record, opened) + lag + record.network_s < entry.got < closed + HOLD_S - LAG_S:
                        yield f"{where(entry)}: {prefix}, named from {opened:.3f} to {closed:.3f}"


@check
def holds_stand_still_under_unknown(facts: Facts) -> Breaches:
    """A prefix is not released while its region has been silent for longer than a lease."""
    record = facts.record
    for entry in (e for e in facts.outputs()[0] if e.body["event"] == "release"):
        for span in record.spans("drowning", entry.body["region"]):
            silent = span.table["fraction"] == 1 and span.table.get("loss") == 1
            # A controller that has just started tells the output again what it had decided before.
            settled = any(life.asked + 1 < entry.got < life.got for life in record.of("exit", "controller"))
            if silent and settled and span.start + 1 + record.network_s + LAG_S < entry.got < span.end:
                yield f"{where(entry)}: {entry.body['prefix']}"


def judge(record: Record) -> dict[str, list[str]]:
    facts = Facts(record)
    return {promise.__name__: found for promise in CHECKS if (found := list(promise(facts)))}
