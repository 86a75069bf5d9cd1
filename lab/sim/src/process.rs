//! One life of one server: its judges and its node, wired as the daemon wires them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_judge::{Judges, Output, Reply};
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::run::{Owner, Run, RunState, TrackerNews};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::runs::{News, ReceiptPage};
use floodwatch_model::wire::{Kind, MAX_LEN};
use floodwatch_node::{Feed, Node};
use floodwatch_owner::Saved;
use ipnet::IpNet;

use crate::script;

use crate::sites::{Report, SECRET};
use crate::time::ms;

const VIEW_INTERVAL: Duration = ms(400);
const POLL_INTERVAL: Duration = ms(10);

pub enum Detection {
    Real(Judges),
    Scripted(script::Judges),
}

pub struct Process {
    pub node: Node,
    /// The last that the node published.
    pub feed: Option<Arc<Feed>>,
    pub detection: Detection,
    /// The floods that real trackers have told it of since the checkers last asked, each with its last sight.
    pub sights: Vec<(RegionName, Option<IpNet>, UnixMs)>,
    /// What its real owners can borrow from the other servers.
    baselines: Arc<[Saved]>,
    /// The way back to each real collector.
    replies: BTreeMap<Owner, Reply>,
    /// When the monotonic clock read zero, by a majority's clocks. The judges go by it.
    origin: Option<UnixMs>,
    views_due: Mono,
    poll_due: Mono,
}

impl Process {
    /// With no `baselines` its judges are scripted.
    pub fn new(node: Node, me: &ServerName, baselines: Option<Arc<[Saved]>>) -> Self {
        let detection = if baselines.is_none() {
            let mut judges = script::Judges::default();
            judges.configure(node.topology(), me);
            Detection::Scripted(judges)
        } else {
            Detection::Real(Judges::new(node.topology(), me, &SECRET))
        };
        let (feed, sights, replies, origin, views_due, poll_due) = Default::default();
        let baselines = baselines.unwrap_or_default();
        Self { node, feed, detection, sights, baselines, replies, origin, views_due, poll_due }
    }

    /// None with the real judges, which cannot be copied.
    pub fn snapshot(&self) -> Option<Self> {
        let Detection::Scripted(judges) = &self.detection else { return None };
        let (node, feed, detection) =
            (self.node.clone(), self.feed.clone(), Detection::Scripted(judges.clone()));
        let (sights, baselines, replies) = Default::default();
        Some(Self { node, feed, detection, sights, baselines, replies, ..*self })
    }

    /// Only scripted seeds apply revisions to a running server.
    pub fn reconfigure(&mut self, now: Now, topology: Arc<Topology>, me: &ServerName) {
        if let Detection::Scripted(judges) = &mut self.detection {
            judges.configure(&topology, me);
        }
        self.node.set_topology(now, topology);
    }

    /// Whether it keeps a link to that server. One with a newer revision is let in, and one that the log has.
    pub fn has_link(&self, own: &Topology, peer: &ServerName, theirs: &Topology) -> bool {
        own.servers().iter().any(|server| server.name == *peer)
            || self.node.members().is_none_or(|members| members.all().any(|member| member == peer))
            || theirs.revision() > own.revision()
            || self.node.revision().is_some_and(|logged| {
                let is_stray = logged.number < own.revision();
                logged.members.contains(peer) || (is_stray && logged.number == theirs.revision())
            })
    }

    /// Call it after each round of actions.
    pub fn set_judges_clock(&mut self, now: Now) {
        let time = self.node.time(now);
        self.origin = time.is_known().then(|| time.best - time.mono.0);
    }

    pub fn judges_clock(&self, now: Now) -> Now {
        Now { wall: self.origin.map_or(now.wall, |origin| origin + now.mono.0), ..now }
    }

    pub fn on_report(&mut self, now: Now, report: &Report, send_note: impl FnMut(&[u8])) {
        let (own, now) = (now, self.judges_clock(now));
        match (&mut self.detection, report) {
            (Detection::Real(_), Report::Real(bytes)) => _ = self.on_page(own, bytes, send_note),
            (Detection::Scripted(judges), Report::Owned(page)) => match &page.body {
                script::Body::Runs(runs) if judges.has(&page.cell) => {
                    self.node.on_runs(own, page.stamp, runs.clone())
                }
                _ => judges.on_page(now, page, |region, batch| self.node.holds(region, batch)),
            },
            _ => unreachable!("sites and judges are of one kind"),
        }
    }

    fn on_page(&mut self, own: Now, bytes: &[u8], send_note: impl FnMut(&[u8])) -> Option<()> {
        let now = self.judges_clock(own);
        let Detection::Real(judges) = &mut self.detection else { return None };
        let (page, judge) = judges.open(bytes).ok()?;
        let region = judge.assignment().region.clone();
        let runs = judge.on_page(now, &page, |batch| self.node.holds(&region, batch), send_note).ok()??;
        if let News::Batch(batch) = &runs.news {
            self.sights.extend(sights(&region, &batch.runs, |seen| seen));
        }
        self.replies.insert(runs.sender().owner, page.reply());
        self.node.on_runs(own, page.stamp(), runs);
        Some(())
    }

    /// Passes it on, if it is for a real collector or this server's own trackers.
    pub fn on_receipt(&mut self, page: &ReceiptPage, send: impl FnOnce(&[u8])) {
        if let Some(reply) = self.replies.get(&page.receipt.to.owner) {
            send(reply.seal(Kind::Receipt, &mut [0; MAX_LEN], |body| page.write(body)));
        } else if let (Detection::Real(judges), Owner::Judge(_)) =
            (&mut self.detection, page.receipt.to.owner)
        {
            judges.region(&page.region).into_iter().for_each(|judge| judge.on_receipt(page));
        }
    }

    pub fn on_feed(&mut self, feed: Arc<Feed>) {
        if let Detection::Real(judges) = &mut self.detection {
            judges.regions().iter_mut().for_each(|judge| judge.set_cut_off(feed.is_cut_off()));
        }
        self.feed = Some(feed);
    }

    pub fn set_alarm(&mut self, region: &RegionName, alarm: Alarm) {
        if let Detection::Real(judges) = &mut self.detection {
            judges.region(region).into_iter().for_each(|judge| judge.set_alarm(alarm));
        }
    }

    /// Only the checks are told the `true_time`.
    pub fn poll_judges(&mut self, own: Now, true_time: UnixMs, mut recall: impl FnMut(&[u8])) -> Vec<Output> {
        let (now, mut outputs) = (self.judges_clock(own), Vec::new());
        if let Detection::Real(judges) = &mut self.detection {
            for view in self.node.take_ledger_views() {
                judges.region(&view.region).into_iter().for_each(|judge| judge.on_ledger(&view));
            }
            for judge in judges.regions() {
                if let Some(owners) = judge.owners() {
                    let lacking = Vec::from_iter(owners.lacking_baselines(now).iter().map(|&(it, _)| it));
                    if !lacking.is_empty() {
                        owners.on_baselines(now, &lacking, &self.baselines);
                    }
                }
                let Some(news) = judge.poll_trackers(now, |_, bytes| recall(bytes)) else { continue };
                let date = |seen| true_time - TrackerNews::clock().date(now.mono).since(seen);
                self.sights.extend(sights(&news.region, &news.runs, date));
                self.node.on_tracked(own, news);
            }
            judges.check_invariants();
        }
        self.poll_due = now.mono + POLL_INTERVAL;
        match &mut self.detection {
            Detection::Real(judges) => judges.poll(now, |output| outputs.push(output)),
            Detection::Scripted(judges) => judges.poll(now, |output| outputs.push(output)),
        }
        if now.mono >= self.views_due {
            self.views_due = now.mono + VIEW_INTERVAL;
            let views = match &mut self.detection {
                Detection::Real(judges) => {
                    judges.regions().iter_mut().flat_map(|judge| judge.views(now)).collect()
                }
                Detection::Scripted(judges) => judges.views(now),
            };
            views.into_iter().for_each(|view| self.node.on_view(own, view));
        }
        outputs
    }

    pub fn next_timer(&self) -> Mono {
        let judges = match &self.detection {
            Detection::Real(_) => Some(self.poll_due),
            Detection::Scripted(judges) => judges.next_poll(),
        };
        judges.into_iter().fold(self.node.next_timer(), Mono::min)
    }
}

fn sights(
    region: &RegionName,
    runs: &[Run],
    date: impl Fn(UnixMs) -> UnixMs,
) -> impl Iterator<Item = (RegionName, Option<IpNet>, UnixMs)> {
    let floods = runs.iter().filter(|run| !matches!(run.state, RunState::Absent { .. }));
    floods.map(move |run| (region.clone(), run.victim, date(run.last_seen_at)))
}
