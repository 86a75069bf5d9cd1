//! Carries the ledger of an earlier release over to the present format, before the node starts.
//!
//! The members tell each other how their old histories end. One of them converts the whole, and founds a ledger on
//! it. Every other server checks that its own verdicts are there, converts them to the same slots, and fetches those that
//! differ. A first start needs every member, so the ledger begins with its history on all their disks. An old disk that
//! comes later joins as an empty one does. The old files never change, so a crash at any point only starts this again.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, ensure};
use floodwatch_ledger::{Slot, Stored};
use floodwatch_model::names::{RegionName, ServerName, list};
use floodwatch_model::verdict::Verdict as NewVerdict;
use floodwatch_record::Entry;
use serde::{Deserialize, Serialize};
use tracing::info;

use super::{FILE, OldLedger, Plan, Summary, Verdict, settle};

/// What one server asks of another meanwhile.
#[derive(Serialize, Deserialize)]
pub enum Question {
    Disk,
    /// Verdicts from the old ledger.
    Old {
        region: RegionName,
        after: u64,
    },
    Verdict {
        region: RegionName,
        seq: u64,
    },
    /// A page of slots, from this one backwards.
    Slots(u64),
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    /// With the founding slot, while that is its last.
    NewDisk(Option<Slot>),
    OldDisk(Option<Summary>),
    Old(Vec<Verdict>),
    /// As JSON, since a verdict leaves out its empty fields, and postcard cannot.
    Verdict(Option<String>),
    Slots(Vec<Slot>),
}

/// Why a round did not end the upgrade.
pub enum Setback {
    Wait(String),
    Refuse(anyhow::Error),
}

impl<E: Into<anyhow::Error>> From<E> for Setback {
    fn from(error: E) -> Self {
        Self::Refuse(error.into())
    }
}

/// A server's store, in the present format.
pub trait NewStore {
    fn has_ledger(&self) -> bool;
    /// While that is its last.
    fn founding_slot(&self) -> Option<Slot>;
    fn verdict(&self, region: &RegionName, seq: u64) -> Result<Option<NewVerdict>>;
    fn slots_up_to(&self, last: u64) -> Vec<Slot>;
    fn found(&self, history: impl Iterator<Item = Result<Entry>>, members: Vec<ServerName>)
    -> Result<Stored>;
    /// Ends the history in a peer's founding slot, and fetches the slots that differ.
    fn found_like(
        &self,
        history: impl Iterator<Item = Result<Entry>>,
        founding: &Slot,
        fetch: impl Fn(u64) -> Result<Vec<Slot>, Setback>,
    ) -> Result<Stored, Setback>;
}

trait Ask: Fn(&ServerName, Question) -> Result<Answer, Setback> {}

impl<F: Fn(&ServerName, Question) -> Result<Answer, Setback>> Ask for F {}

pub fn answer(question: Question, old: Option<&OldLedger>, store: &impl NewStore) -> Result<Answer> {
    Ok(match question {
        Question::Disk if store.has_ledger() => Answer::NewDisk(store.founding_slot()),
        Question::Disk => Answer::OldDisk(old.map(|old| old.summary().clone())),
        Question::Old { region, after } => {
            Answer::Old(old.context("it has no ledger of format 1")?.page(&region, after)?)
        }
        Question::Verdict { region, seq } => {
            Answer::Verdict(store.verdict(&region, seq)?.as_ref().map(serde_json::to_string).transpose()?)
        }
        Question::Slots(last) => Answer::Slots(store.slots_up_to(last)),
    })
}

/// One round, which waits for the disk and for the peers. None if the server is to start as an empty one.
pub fn attempt(
    old: &OldLedger,
    store: &impl NewStore,
    me: &ServerName,
    members: &[ServerName],
    ask: impl Fn(&ServerName, Question) -> Result<Answer>,
) -> Result<Option<Stored>, Setback> {
    let ask = |peer: &ServerName, question| {
        ask(peer, question).map_err(|error| Setback::Wait(format!("waiting for {peer}: {error:#}")))
    };
    let (mut disks, mut absent, mut upgraded) = (BTreeMap::new(), Vec::new(), Vec::new());
    for peer in members.iter().filter(|member| *member != me) {
        match ask(peer, Question::Disk) {
            Ok(Answer::NewDisk(founding)) => upgraded.push((peer, founding)),
            Ok(Answer::OldDisk(disk)) => _ = disks.insert(peer.clone(), disk),
            _ => absent.push(peer),
        }
    }
    let mut setback = Setback::Wait(format!("waiting for ledger members {}", list(&absent)));
    upgraded.sort_by_key(|(_, founding)| founding.is_none());
    for (peer, founding) in &upgraded {
        match (check_heads(old.summary(), peer, &ask), founding) {
            (Err(wait @ Setback::Wait(_)), _) => setback = wait,
            (Ok(()), Some(founding)) => return convert_like(old, store, (peer, founding), &ask).map(Some),
            (checked, _) => return checked.map(|()| None),
        }
    }
    if !absent.is_empty() || !upgraded.is_empty() {
        return Err(setback);
    }
    disks.extend(members.contains(me).then(|| (me.clone(), Some(old.summary().clone()))));
    let plan = settle(&disks).map_err(|unsettled| Setback::Wait(unsettled.to_string()))?;
    if plan.founder != *me {
        return Err(Setback::Wait(format!("waiting for {} to convert the history", plan.founder)));
    }
    info!("converting the ledger of an earlier release");
    let stored = convert(old, store, &fetch_rest(old.summary(), &plan, &ask)?, &disks)?;
    info!("converted the ledger. {FILE} stays as it is, and is no longer used");
    Ok(Some(stored))
}

fn convert(
    old: &OldLedger,
    store: &impl NewStore,
    rest: &[Verdict],
    disks: &BTreeMap<ServerName, Option<Summary>>,
) -> Result<Stored> {
    let mut heads = BTreeMap::<_, Vec<_>>::new();
    for (server, disk) in disks {
        for head in disk.iter().flat_map(Summary::heads) {
            heads.entry((head.region.clone(), head.seq)).or_default().push((server, head));
        }
    }
    let history = old.verdicts_with(rest).map(|verdict| {
        let verdict = verdict?;
        for (server, head) in heads.get(&(verdict.region.clone(), verdict.seq)).into_iter().flatten() {
            ensure!(**head == verdict, "{}: empty the data folder that is wrong", differs(head, server));
        }
        Ok(verdict.into_entry())
    });
    store.found(history, disks.keys().cloned().collect())
}

fn convert_like(
    old: &OldLedger,
    store: &impl NewStore,
    (peer, founding): (&ServerName, &Slot),
    ask: &impl Ask,
) -> Result<Stored, Setback> {
    info!("converting this server's copy of the ledger of an earlier release");
    let fetch = |last| match ask(peer, Question::Slots(last)) {
        Ok(Answer::Slots(page)) if !page.is_empty() => Ok(page),
        _ => Err(Setback::Wait(format!("{peer} did not send its slots"))),
    };
    let stored =
        store.found_like(old.verdicts_with(&[]).map(|verdict| Ok(verdict?.into_entry())), founding, fetch)?;
    info!("{FILE} stays as it is, and is no longer used");
    Ok(stored)
}

/// What the founder's own history lacks.
fn fetch_rest(own: &Summary, plan: &Plan, ask: &impl Ask) -> Result<Vec<Verdict>, Setback> {
    let mut rest = Vec::new();
    for (region, end) in &plan.ends {
        let head = own.tips.get(region).and_then(|tip| tip.head.as_ref());
        let mut seq = head.map_or(0, |head| head.seq);
        while seq < end.seq {
            // From one before, to see that the two histories are one.
            let question = Question::Old { region: region.clone(), after: seq.saturating_sub(1) };
            let page = match ask(&end.holder, question)? {
                Answer::Old(page) if page.last().is_some_and(|last| last.seq > seq) => page,
                _ => return Err(Setback::Wait(format!("{} did not send its verdicts", end.holder))),
            };
            if let Some(head) = head.filter(|head| head.seq == page[0].seq && **head != page[0]) {
                return Err(
                    anyhow!("{}: empty the data folder that is wrong", differs(head, &end.holder)).into()
                );
            }
            let after = std::mem::replace(&mut seq, page[page.len() - 1].seq);
            rest.extend(page.into_iter().filter(|verdict| verdict.seq > after));
        }
        rest.extend(end.voted.clone());
    }
    Ok(rest)
}

/// An old disk may join only the ledger that has its verdicts.
fn check_heads(own: &Summary, peer: &ServerName, ask: &impl Ask) -> Result<(), Setback> {
    for head in own.heads() {
        let ours = serde_json::to_string(&NewVerdict::from(head.clone()))?;
        match ask(peer, Question::Verdict { region: head.region.clone(), seq: head.seq })? {
            Answer::Verdict(Some(theirs)) if theirs == ours => {}
            Answer::Verdict(Some(_)) => {
                let advice = "Back this history up if you want it, and empty the data folder";
                return Err(anyhow!("{}. {advice}", differs(head, peer)).into());
            }
            _ => return Err(Setback::Wait(format!("{peer} lacks verdict {} of {}", head.seq, head.region))),
        }
    }
    Ok(())
}

fn differs(verdict: &Verdict, peer: &ServerName) -> String {
    format!(
        "this server and {peer} have different histories, as verdict {} of {} shows",
        verdict.seq, verdict.region
    )
}
