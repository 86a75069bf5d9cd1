//! What goes wrong in a scene, and what its operators change.

use std::ops::Range;

use floodwatch_model::expected::Expectation;
use floodwatch_model::export::ExportSettings;
use floodwatch_model::groups::{Listing, PrefixList};
use floodwatch_model::wire::{Envelope, Kind};
use ipnet::IpNet;

use crate::Deployment;
use crate::cluster::START;
use crate::program::{Machine, Message};
use crate::spans::Span;

#[derive(Clone, Debug, PartialEq)]
pub enum Machines {
    Servers(Range<usize>),
    Collectors(Range<usize>),
}

/// Something that is wrong for a time.
#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    /// They crash, and start again from their disks.
    Kill(Machines),
    /// They crash, and start again with empty disks.
    Wipe(Machines),
    /// These servers crash, and start again with nothing but their ledger, as after a restore.
    Restore(Machines),
    /// They stand still, while their clocks run on and their sockets fill.
    Pause(Machines),
    /// No server's disk finishes a write.
    StuckDisks,
    /// These servers weigh only so many pages of samples a second. At zero their trackers stand still.
    Overloaded(Machines, f64),
    /// They reach no other server or collector. A collector still hears its routers.
    Isolate(Machines),
    /// They take no revision of the configuration while they run.
    Unrevised(Machines),
    /// Nothing passes between the two sets of machines.
    Cut(Machines, Machines),
    /// They lose this share of what they should judge, each by its own luck: a collector of its routers'
    /// datagrams, and a server of what passes between it and the collectors.
    Lossy(Machines, f64),
    /// That same traffic reaches them this many seconds late.
    Lagging(Machines, f64),
    /// Their wall clocks are this many seconds ahead, or behind if that is negative.
    Clock(Machines, f64),
    /// No collector hears these routers.
    Silence(Range<usize>),
    /// These routers' datagrams are lost or late, and alike for every collector.
    Exports { routers: Range<usize>, loss: f64, delay_s: f64 },
    /// These routers' datagrams are held, and then leave in order at fifty times their speed. They have caught up
    /// at each multiple of so many seconds.
    Held { routers: Range<usize>, period_s: f64 },
    /// Each of these routers' datagrams is late by up to so many seconds, so that they overtake each other.
    Shuffled { routers: Range<usize>, within_s: f64 },
    /// Each IPFIX message of these routers also has three records whose template never comes.
    Unreadable(Range<usize>),
    /// Of the datagrams that collectors send, only their pages of link reports arrive.
    OnlyLinks,
    /// No baselines reach the servers, so a collector that loses its disk starts cold.
    NoDeposits,
    /// An operator has taken these routers out of service, with a window that ends when this does.
    Maintenance(Range<usize>),
}

/// A revision of the configuration. Every running machine takes it at once, and any other when it starts.
#[derive(Clone, Debug)]
pub enum Change {
    /// The routers export to these collectors from now on.
    Move {
        routers: Range<usize>,
        collectors: Vec<usize>,
    },
    /// The routers belong to the cell with this name from now on. The first cell is `r0-c0`.
    Recell {
        routers: Range<usize>,
        cell: &'static str,
    },
    /// The roster says this of the routers' exports.
    Describe {
        routers: Range<usize>,
        export: ExportSettings,
    },
    /// The prefix list is replaced.
    Relist(Vec<Listing>),
    TunnelEnds(Vec<IpNet>),
    /// One more row of expected traffic, which expires at that second of the scene.
    Expect {
        prefix: &'static str,
        traffic: &'static str,
        ceiling_pps: f64,
        until_s: f64,
    },
}

/// All that happens to a cluster, apart from its traffic.
#[derive(Clone, Debug, Default)]
pub struct Plot {
    pub faults: Vec<(Span, Fault)>,
    pub changes: Vec<(f64, Change)>,
}

impl Plot {
    /// What happens in a span of time or within 5 s of it, as the end of a message.
    pub(crate) fn around(&self, span: &Span) -> String {
        let is_near = |from_s: f64, until_s: f64| from_s < span.end + 5.0 && span.start - 5.0 < until_s;
        let faults = self.faults.iter().filter(|(it, _)| is_near(it.start, it.end));
        let changes = self.changes.iter().filter(|&&(at_s, _)| is_near(at_s, at_s));
        let faults = faults.map(|(span, fault)| format!(" | {fault:.2?} {span:.1?}"));
        faults.chain(changes.map(|(at_s, change)| format!(" | {change:?} {at_s:.1}"))).take(6).collect()
    }
}

impl Machines {
    pub(crate) fn contains(&self, machine: Machine) -> bool {
        match (self, machine) {
            (Self::Servers(places), Machine::Server(place))
            | (Self::Collectors(places), Machine::Sender(place)) => places.contains(&place),
            _ => false,
        }
    }
}

/// What a fault does to a message.
#[derive(Clone, Copy, Default)]
pub(crate) struct Damage {
    pub loss: f64,
    pub delay_s: f64,
}

impl Fault {
    /// On the way out of a router. `luck` is the datagram's own, from 0 to 1.
    pub(crate) fn on_export(&self, router: usize, at_s: f64, luck: f64) -> Damage {
        match self {
            &Self::Shuffled { ref routers, within_s } if routers.contains(&router) => {
                Damage { loss: 0.0, delay_s: luck * within_s }
            }
            &Self::Held { ref routers, period_s } if routers.contains(&router) => {
                Damage { loss: 0.0, delay_s: (period_s - at_s % period_s) * 0.98 }
            }
            Self::Silence(routers) if routers.contains(&router) => Damage { loss: 1.0, delay_s: 0.0 },
            &Self::Exports { ref routers, loss, delay_s } if routers.contains(&router) => {
                Damage { loss, delay_s }
            }
            _ => Damage::default(),
        }
    }

    /// On the way to a machine, from another or from a router.
    pub(crate) fn on_message(&self, from: Option<Machine>, to: Machine, message: &Message) -> Damage {
        let judge = match (from, to) {
            (Some(Machine::Server(_)), Machine::Server(_)) => None,
            (Some(server @ Machine::Server(_)), _) => Some(server),
            _ => Some(to),
        };
        let is_judged_by = |machines: &Machines| judge.is_some_and(|judge| machines.contains(judge));
        let passes = |senders: &Machines, receivers: &Machines| {
            from.is_some_and(|from| senders.contains(from)) && receivers.contains(to)
        };
        match self {
            Self::Isolate(machines)
                if from.is_some_and(|from| machines.contains(from) || machines.contains(to)) =>
            {
                Damage { loss: 1.0, delay_s: 0.0 }
            }
            Self::Cut(some, others) if passes(some, others) || passes(others, some) => {
                Damage { loss: 1.0, delay_s: 0.0 }
            }
            Self::NoDeposits if matches!(message, Message::Own { from: Machine::Sender(_), .. }) => {
                Damage { loss: 1.0, delay_s: 0.0 }
            }
            Self::OnlyLinks if is_about_victims(message) => Damage { loss: 1.0, delay_s: 0.0 },
            &Self::Lossy(ref machines, loss) if is_judged_by(machines) => Damage { loss, delay_s: 0.0 },
            &Self::Lagging(ref machines, delay_s) if is_judged_by(machines) => Damage { loss: 0.0, delay_s },
            _ => Damage::default(),
        }
    }
}

fn is_about_victims(message: &Message) -> bool {
    let Message::Datagram { from: Machine::Sender(_), bytes } = message else { return false };
    Envelope::parse(bytes).is_ok_and(|page| page.header.kind != Kind::Links)
}

impl Change {
    pub(crate) fn apply(&self, deployment: &mut Deployment) {
        match self.clone() {
            Self::Move { routers, collectors } => {
                deployment.routers[routers].iter_mut().for_each(|it| it.collectors.clone_from(&collectors));
            }
            Self::Recell { routers, cell } => {
                deployment.routers[routers]
                    .iter_mut()
                    .for_each(|it| it.cell = cell.parse().expect("a valid name"));
            }
            Self::Describe { routers, export } => {
                deployment.routers[routers].iter_mut().for_each(|it| it.export = export)
            }
            Self::Relist(listings) => {
                deployment.prefixes = PrefixList::new(listings).expect("a valid list").into()
            }
            Self::TunnelEnds(ends) => deployment.tunnel_ends = ends,
            Self::Expect { prefix, traffic, ceiling_pps, until_s } => deployment.expected.push(Expectation {
                prefix: floodwatch_model::groups::prefix_or_address(prefix).expect("a valid prefix"),
                traffic: traffic.parse().expect("a valid signature"),
                ceiling_pps: ceiling_pps as u64,
                ceiling_bps: u64::MAX,
                given_ms: START,
                expires_ms: START + std::time::Duration::from_secs_f64(until_s),
                by: String::new(),
                note: None,
            }),
        }
    }
}
