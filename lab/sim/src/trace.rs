//! Short forms for the trace. Each time is in seconds from t0.

use floodwatch_audit::UnixUs;
use floodwatch_model::run::{Batch, Incarnation, Owner, Run, RunState};
use floodwatch_model::time::UnixMs;
use floodwatch_record::folded::{Fold, Victim, VictimEdit};
use floodwatch_record::{Entry, Record};

use crate::time::T0;

pub fn entry(bytes: &[u8]) -> String {
    match Entry::decode(bytes) {
        Ok(Entry::Folded(folded)) => fold(&folded),
        Ok(Entry::Verdict(record)) => verdict(&record),
        other => format!("{other:?}"),
    }
}

pub fn batch(Batch { id, heartbeat, runs, .. }: &Batch) -> String {
    let runs = list(runs.iter().map(|own| format!("{} {}", name(own.victim), run(own))));
    format!("{:?} {}/{} as of {}: {runs}", id.lane, id.round, id.number, date(heartbeat.current_at))
}

fn fold(fold: &Fold) -> String {
    let senders = fold.senders.iter().map(|(sender, state)| match state {
        Some(state) if state.is_live => format!("{}@{}", owner(*sender), date(state.current_at)),
        _ => format!("{} lapses", owner(*sender)),
    });
    let victims = fold.victims.iter().map(|(victim, edit)| match edit {
        VictimEdit::Removed => format!("[{} done]", name(*victim)),
        VictimEdit::Changed { put, progress, .. } => {
            let waits = progress.waiting_since.map(|_| "waits".into());
            let unowned = progress.handovers.first().map(|_| "is handed over".into());
            format!(
                "[{} {}]",
                name(*victim),
                list(put.iter().map(|held| run(&held.run)).chain(waits).chain(unowned))
            )
        }
    });
    let set_back = (fold.set_back_ms > 0).then(|| format!("set back {} ms", fold.set_back_ms));
    let parts = fold.verdict.iter().map(verdict).chain(set_back).chain(senders).chain(victims);
    format!("{} at {}: {}", fold.region, date(fold.position.at), list(parts))
}

fn verdict(record: &Record) -> String {
    let began = record.began.iter().map(|begin| format!("+{}@{}", name(begin.victim), date(begin.began)));
    let changed = record.changed.iter().map(|change| format!("~{}", name(change.victim)));
    let ended = record.ended.iter().map(|end| format!("-{}@{}", name(end.last.victim), date(end.ended)));
    format!(
        "<{} #{} {:?} {}>",
        record.region,
        record.seq,
        record.status,
        list(began.chain(changed).chain(ended))
    )
}

fn run(run: &Run) -> String {
    let state = match run.state {
        RunState::Closed { calm } => format!("closed {}..{}", date(calm.from), date(calm.until)),
        RunState::Absent { calm } => format!("absent {}..{}", date(calm.from), date(calm.until)),
        RunState::Active => "active".into(),
        RunState::Unheard => "unheard".into(),
    };
    format!(
        "{}#{} {}..{} {state}",
        owner(run.id.by),
        run.id.number,
        date(run.first_seen_at),
        date(run.last_seen_at)
    )
}

fn owner(Incarnation { owner, boot }: Incarnation) -> String {
    match owner {
        Owner::Collector(id) => format!("c{id}.{:x}", boot.0 as u8),
        Owner::Judge(id) => format!("j{:x}.{:x}", id.0 as u8, boot.0 as u8),
    }
}

fn name(victim: Victim) -> String {
    victim.map_or("links".into(), |net| net.to_string())
}

fn date(at: UnixMs) -> String {
    format!("{:.2}", UnixUs::from(at).seconds_from(T0))
}

fn list(parts: impl Iterator<Item = String>) -> String {
    Vec::from_iter(parts).join(" ")
}
