"""What is promised of attacks: each real one is begun, named and ended, and none is false."""

from ipaddress import ip_network
from math import inf

from .facts import LAG_S, STOPPERS, Attack, Breaches, Facts, check, inside, is_plain, overlapping, where
from .record import Record, Span

# A flood's last samples, and the routers' flush, can date it this much after its end.
TAIL_S = 1.5


def aims(flood: Span) -> list[str]:
    """Its victims, if the scenario names them."""
    return [flood.table["victim"]] if "victim" in flood.table else list(flood.table.get("targets", []))


def may_hit(flood: Span, victim: str | None) -> bool:
    return victim is None or not aims(flood) or any(ip_network(victim).overlaps(ip_network(a)) for a in aims(flood))


def dates(record: Record, attack: Attack) -> tuple[float, float]:
    return record.since_t0(attack.began_ms), record.since_t0(attack.ended["ended_ms"]) if attack.ended else inf


def floods_behind(record: Record, attack: Attack) -> list[Span]:
    began, ended = dates(record, attack)
    return [s for s in overlapping(record.floods(attack.region), began - 3, ended + 1) if may_hit(s, attack.victim)]


def target_of(victim: str) -> str:
    prefix = ip_network(victim)
    return str(prefix.supernet(new_prefix=min(prefix.prefixlen, 24 if prefix.version == 4 else 48)))


@check
def attacks_keep_their_order(facts: Facts) -> Breaches:
    """Each begins once, on a victim that none covers, and changes and ends only while open. Verdicts sum them up."""
    peaks: dict[str, int] = {}
    for _, verdict in facts.news():
        region, seq = verdict["region"], verdict["seq"]
        name, before, after = f"{region} #{seq}", facts.open_at(region, seq - 1), facts.open_at(region, seq)
        new = [began["id"] for began in verdict["began"]]
        if new != [f"{region}-{seq}-{n + 1}" for n in range(len(new))]:
            yield f"{name}: begins {new}"
        for news in verdict["changed"] + verdict["ended"]:
            # Only an end may restate a peak.
            has_fallen = "ended_ms" not in news and news["peak_pps"] < peaks.get(news["id"], 0)
            if news["id"] not in before | set(new) or has_fallen:
                yield f"{name}: {news}"
            peaks[news["id"]] = news["peak_pps"]
        victims = {key: victim for key in after if (victim := facts.attacks[key].victim)}
        for key in victims.keys() & new:
            if inside(victims[key], [victim for other, victim in victims.items() if other != key]):
                yield f"{name}: {victims[key]} is under attack twice"
        wanted, targets = [target_of(victim) for victim in victims.values()], verdict["evidence"]["targets"]
        listed = len(wanted) > 256 or all(inside(target, targets) for target in wanted)
        if (verdict["status"] == "attack") != bool(after) or not listed or not set(targets) <= set(wanted):
            yield f"{name}: {verdict['status']} on {targets}, with {sorted(after)} open"


@check
def no_attack_is_false(facts: Facts) -> Breaches:
    """Each has a flood on its victim at its date, and a plain flood's is as narrow as it and has its vector."""
    record = facts.record
    for name, attack in facts.attacks.items():
        (began, ended), floods = dates(record, attack), floods_behind(record, attack)
        if not any(s.start - 1 < began < s.end + 3 for s in floods) or ended < began:
            yield f"{name}: on {attack.victim} from {began:.3f} to {ended:.3f}"
        elif attack.victim and all("victim" in s.table and is_plain(s.table) for s in floods):
            vectors = {vector for s in floods for vector in s.table["vectors"]} | {"fragment"}
            if not inside(attack.victim, [s.table["victim"] for s in floods]) or set(attack.began["vectors"]) - vectors:
                yield f"{name}: {attack.began['vectors']} on {attack.victim}"


@check
def unconfirmed_floods_are_real(facts: Facts) -> Breaches:
    """Where no router lies, each is a flood that was seen in the last 2 s and a lease, and whose attack has not ended."""
    record = facts.record
    if record.scenario.get("liars") or record.scenario.get("routers", {}).get("liars"):
        return
    for entry, status in record.statuses("poll", "follow"):
        floods = record.floods(status["region"]) + record.spans("lone", status["region"])
        for listed in status["unconfirmed"]:
            since = entry.asked if entry.role == "poll" else entry.got
            seen = [s for s in overlapping(floods, since - 3 - TAIL_S, entry.got) if may_hit(s, listed["victim"])]
            own = [a for a in facts.attacks.values() if (a.region, a.victim) == (status["region"], listed["victim"])]
            ends = [dates(record, attack)[1] for attack in own if attack.closed < since - LAG_S]
            if all(s.end < max(ends, default=-inf) + TAIL_S for s in seen):
                yield f"{where(entry, status['region'])}: {listed}"


@check
def kinds_and_sizes_are_right(facts: Facts) -> Breaches:
    """A verdict's kind is that of a flood behind it. A peak is within a factor of two, where the truth is known."""
    record = facts.record
    alike = {"mimic": ["volume"], "carpet": ["carpet", "udp"]}
    shown = dict.fromkeys(facts.attacks, 0)
    for _, verdict in facts.news():
        shown.update((news["id"], news["peak_pps"]) for news in verdict["changed"])
        region, kind = verdict["region"], verdict["evidence"]["kind"]
        causes = [facts.attacks[name] for name in facts.open_at(region, verdict["seq"])]
        kinds = [s.table["kind"] for attack in causes for s in floods_behind(record, attack) if "kind" in s.table]
        if kind and kinds and not any(kind in alike.get(true, [true]) for true in kinds):
            yield f"{region} #{verdict['seq']}: {kinds} called {kind}"
    for name, attack in facts.attacks.items():
        for flood in (s for s in floods_behind(record, attack) if "pps" in s.table and is_plain(s.table)):
            heard = not record.is_blind(attack.region, flood.start, flood.end) and not is_unheard(record, flood)
            if attack.victim and attack.ended and heard:
                # Policies act on a peak that was shown, even if the end takes it back.
                last, highest = attack.ended["peak_pps"], max(attack.ended["peak_pps"], shown[name])
                if last <= flood.table["pps"] / 2 or highest >= 2 * flood.table["pps"]:
                    yield f"{name}: a peak of {last}, and at most {highest}, for {flood.table['pps']}"


def is_unheard(record: Record, flood: Span) -> bool:
    """Whether every server may have been deaf to it, or have lost its disk before the flood could be recorded."""
    faults = [s for s in record.faults(flood.start, flood.end + 10) if s.table["action"] != "absent"]
    deaf = [s for s in faults if s.start < flood.end and s.table["action"] in (*STOPPERS, "deaf")]
    lost = [s for s in faults if s.table["action"] in ("wipe", "rollback", "refound") or "disk" in s.table["action"]]
    judges = min(3, record.servers)
    return (
        not record.working(flood.start, flood.end)
        and len({n for s in deaf + lost for n in record.victims(s)}) >= judges
    )


@check
def every_flood_is_named(facts: Facts) -> Breaches:
    """A plain flood is recorded, after an outage if need be. In a working cluster that is by its deadline."""
    record = facts.record
    for region in facts.ledger:
        for flood in (s for s in record.floods(region) if is_plain(s.table)):
            if record.is_blind(region, flood.start, flood.end) or is_unheard(record, flood):
                continue
            # Counters carry too few samples to be sure of a victim within a short flood.
            named = [
                attack.opened
                for attack in facts.attacks.values()
                if attack.region == region
                and overlapping([flood], dates(record, attack)[0] - 1, dates(record, attack)[1] + 2)
                and ("gbps" not in flood.table or (attack.victim and may_hit(flood, attack.victim)))
            ]
            shown, allowed = min(named, default=inf), flood.table.get("within_ms", 150) / 1000 + record.network_s
            late = record.awake(flood.start, shown) > allowed + LAG_S and record.working(flood.start, flood.start + 1)
            if late or (not named and flood.end - flood.start > 0.3):
                yield f"{region}: {aims(flood)} from {flood.start:.3f}, shown at {shown:.3f}"


@check
def attacks_end_with_their_floods(facts: Facts) -> Breaches:
    """Never during a plain flood, nor dated far from its end, and soon after it unless something stands in the way."""
    record = facts.record
    for name, attack in facts.attacks.items():
        (began, ended), floods = dates(record, attack), floods_behind(record, attack)
        if attack.ended is None:
            yield f"{name}: never ended"
        elif floods:
            end, plain = max(s.end for s in floods), all(is_plain(s.table) for s in floods)
            hindered = record.is_blind(attack.region, began, attack.closed) or not record.working(began, attack.closed)
            own = [s for s in floods if attack.victim and "victim" in s.table and is_plain(s.table)]
            if any(s.start + 0.5 < ended < s.end - TAIL_S and attack.closed < s.end for s in own):
                yield f"{name}: ended at {attack.closed:.3f}, in the middle of its flood"
            elif own and not hindered and ended < max(s.end for s in own if s.start < ended + 1) - TAIL_S:
                yield f"{name}: dated {ended:.3f}, but its flood ended at {end:.3f}"
            held = any(s.table.get("lie") == "hold" for s in floods) or record.scenario.get("liars")
            if ended > end + (TAIL_S if attack.victim and not held else 3) and plain:
                yield f"{name}: dated {ended:.3f}, long after {end:.3f}"
            if own and attack.closed < max(s.end for s in own if s.start < ended + 1) + 1.8 and not hindered:
                yield f"{name}: ended at {attack.closed:.3f}, too soon after {end:.3f}"
            # Counters carry few samples, and an attack that was seldom sampled is held for longer.
            longest = 23 if not plain else 3 + LAG_S + record.network_s if own else 5
            # Silence ends nothing, so a collector that fails is waited for until its last report lapses.
            longest += any("collectors" in s.table for s in overlapping(record.spans("fault"), end, attack.closed))
            if attack.closed > end + longest and not hindered:
                yield f"{name}: open until {attack.closed:.3f}, long after {end:.3f}"


@check
def open_lists_join_their_streams(facts: Facts) -> Breaches:
    """The open attacks are those after one verdict, no older than the request, and the cursor goes on from there."""
    goes_on: dict[tuple[str, str], int] = {}
    for entry in (e for e in facts.record.entries if e.role == "lister" and e.kind in ("verdict", "status")):
        for item in (item for item in entry.body.get("regions", [entry.body]) if item["seq"] is not None):
            goes_on.setdefault((entry.client, item["region"]), item["seq"] - (entry.kind == "verdict"))
    for entry in facts.record.of("open"):
        for region in facts.ledger:
            listed = {attack["id"] for attack in entry.body["attacks"] if attack["region"] == region}
            seqs = range(facts.highest(region, entry.asked), facts.highest(region) + 1)
            seq = goes_on.get((entry.client, region))
            if not any(listed == facts.open_at(region, n) for n in seqs if seq in (None, n)):
                yield f"{where(entry, region)}: {sorted(listed)}, and the stream goes on from #{seq}"


@check
def every_server_lists_every_attack(facts: Facts) -> Breaches:
    """At the end, each once, with the victim and dates of its verdicts."""
    record = facts.record
    stock = {entry.client: entry.body["attacks"] for entry in record.of("attacks")}
    told = sorted(
        (name, a.victim, a.began_ms, a.ended and a.ended["ended_ms"]) for name, a in facts.attacks.items()
    )
    for client in (f"stock/{server}" for server in record.present()):
        listed = sorted((a["id"], a["victim"], a["began_ms"], a["ended_ms"]) for a in stock.get(client, []))
        if listed != told:
            yield f"{client}: {len(listed)} of {len(told)}, differing in {sorted(set(listed) ^ set(told), key=str)[:2]}"
