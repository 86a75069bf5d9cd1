//! What a campaign costs the outboxes, the fold and the ledger's state: `cost VICTIMS OWNERS WITNESSES`.
//!
//! All floods begin at once, last 38 s and end at once. One or two owners see each.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/runs/parts.rs"]
mod parts;

use std::net::{IpAddr, Ipv4Addr};
use std::time::{Duration, Instant};

use floodwatch_model::attack::Vector;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{OwnerClock, Period, Run, RunId, RunState, Witness};
use floodwatch_model::time::{Now, TICK_MS};
use floodwatch_model::wire::runs::encoded_len;
use floodwatch_record::{Entry, State};
use floodwatch_runs::{Inbox, Outbox, Write, fold};

use crate::parts::{Ledger, ROSTER, collector, date, mono, run, time};

#[derive(Default)]
struct Cost {
    outbox: Duration,
    inbox: Duration,
    fold: Duration,
    apply: Duration,
    /// On the thread of consensus.
    outline: Duration,
    longest_fold: Duration,
    sent_bytes: usize,
    written_bytes: usize,
    stored_bytes: usize,
    largest_entry_bytes: usize,
    most_in_a_verdict: usize,
    last_verdict_ms: u64,
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *total += start.elapsed();
    result
}

struct Campaign {
    victims: u32,
    outboxes: Vec<Outbox>,
    inbox: Inbox,
    ledger: Ledger,
    without_runs: State,
}

impl Campaign {
    fn tick(&mut self, now_ms: u64, cost: &mut Cost) {
        let now = mono(now_ms);
        for (owner, outbox) in self.outboxes.iter_mut().enumerate() {
            let (batches, write) = timed(&mut cost.outbox, || {
                outbox.on_receipt(now, self.ledger.receipt(collector(owner, 1), time(now_ms)));
                (outbox.poll(now), outbox.take_write(now).map(|write| write.encode()))
            });
            cost.written_bytes +=
                write.map_or(0, |(Write::Append(bytes) | Write::Replace(bytes))| bytes.len());
            for batch in batches {
                cost.sent_bytes += encoded_len(&batch);
                timed(&mut cost.inbox, || self.inbox.add(now, self.ledger.folds(), batch));
            }
        }
        let (context, before) = (self.ledger.context(&ROSTER, time(now_ms)), cost.fold);
        let bytes =
            timed(&mut cost.fold, || Some(Entry::Folded(fold(&context, &self.inbox)?.into()).encode()));
        cost.longest_fold = cost.longest_fold.max(cost.fold - before);
        let Some(bytes) = bytes else { return };
        let entry = timed(&mut cost.apply, || {
            Entry::decode(&bytes).inspect(|entry| self.ledger.state.apply(entry)).unwrap()
        });
        timed(&mut cost.inbox, || self.inbox.prune(now, self.ledger.folds()));
        timed(&mut cost.outline, || self.without_runs.apply(&Entry::decode_without_runs(&bytes).unwrap()));
        cost.stored_bytes += bytes.len();
        cost.largest_entry_bytes = cost.largest_entry_bytes.max(bytes.len());
        if let Some(record) = entry.verdict() {
            cost.most_in_a_verdict = cost.most_in_a_verdict.max(record.began.len() + record.ended.len());
            cost.last_verdict_ms = now_ms;
        }
    }

    fn phase(&mut self, name: &str, from_ms: u64, runs: impl Iterator<Item = (usize, Run)>) {
        let mut cost = Cost::default();
        for (owner, run) in runs {
            timed(&mut cost.outbox, || self.outboxes[owner].put(mono(from_ms), run));
        }
        for now_ms in (from_ms..from_ms + PHASE_MS).step_by(TICK_MS as usize) {
            self.tick(now_ms, &mut cost);
        }
        let (count, each) = if cost.last_verdict_ms == 0 {
            ((PHASE_MS / TICK_MS) as u32, "tick")
        } else {
            (self.victims, "victim")
        };
        let [outbox, inbox, fold, apply, outline] =
            [cost.outbox, cost.inbox, cost.fold, cost.apply, cost.outline].map(|total| total / count);
        let [sent, written, stored] =
            [cost.sent_bytes, cost.written_bytes, cost.stored_bytes].map(|total| total / count as usize);
        println!(
            "{name}, for each {each}: outboxes {outbox:.1?}, inbox {inbox:.1?}, fold {fold:.1?}, apply {apply:.1?}, or {outline:.1?} without runs"
        );
        println!("    bytes sent {sent}, written by the owners {written}, stored {stored}");
        let (took_ms, largest_kib) =
            (cost.last_verdict_ms.saturating_sub(from_ms), cost.largest_entry_bytes >> 10);
        println!(
            "    last verdict after {took_ms} ms; at most {} victims, {largest_kib} KiB, {:.1?}",
            cost.most_in_a_verdict, cost.longest_fold
        );
        let mut took = Duration::ZERO;
        let checkpoint_kib = timed(&mut took, || self.ledger.state.checkpoint()).len() >> 10;
        println!(
            "    {} open; a checkpoint takes {checkpoint_kib} KiB, {took:.1?}",
            self.ledger.region().open().len()
        );
    }
}

const PHASE_MS: u64 = 20_000;

fn main() {
    let numbers: Vec<u32> = std::env::args().skip(1).map_while(|arg| arg.parse().ok()).collect();
    let &[victims, owners, witnesses] = &numbers[..] else {
        return eprintln!("cost VICTIMS OWNERS WITNESSES");
    };
    let run_of = |owner: usize, number: u32| {
        let victim =
            IpAddr::from(Ipv4Addr::from_bits(0x0a00_0000 | number.wrapping_mul(0x9e_3779) & 0xff_ffff));
        let (id, pps) = (
            RunId { by: collector(owner, 1), number: number.into() },
            50_000 + 20_000_000 / u64::from(number + 1),
        );
        let witness = |vantage| Witness {
            vantage: VantageId(vantage),
            pps: pps / u64::from(witnesses),
            baseline_pps: 100,
        };
        let plain = run(id, 0, Some(victim.into()), Vector::Syn, pps, date(0));
        (
            owner,
            Run {
                routers: witnesses,
                witnesses: (0..witnesses).map(witness).collect(),
                confirmed_at: date(100),
                ..plain
            },
        )
    };
    let runs =
        || (0..owners as usize).flat_map(|owner| (0..victims).map(move |number| run_of(owner, number)));
    let clock = OwnerClock::new(Now { wall: date(0), mono: mono(0) });
    let outboxes = (0..owners as usize).map(|owner| Outbox::new(collector(owner, 1), clock)).collect();
    let mut campaign = Campaign {
        victims,
        outboxes,
        inbox: Inbox::default(),
        ledger: Ledger::default(),
        without_runs: State::default().to_outline(),
    };
    let calm = Period { from: date(2 * PHASE_MS - 1900), until: date(2 * PHASE_MS + 100) };
    let close =
        |(owner, run)| (owner, Run { last_seen_at: calm.from, state: RunState::Closed { calm }, ..run });
    campaign.phase("begin", 100, runs());
    campaign.phase("steady", PHASE_MS + 100, std::iter::empty());
    campaign.phase("end", 2 * PHASE_MS + 100, runs().map(close));
}
