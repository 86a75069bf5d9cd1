//! What the samples of one victim have in common: the ports and lengths from which a shape takes its bearings.

use floodwatch_model::shape::Class;
use rustc_hash::FxHashMap;

use crate::trim::{honest_most, share_out, trimmed};

/// Each router has this many votes on which length or port is the commonest.
const VOTES: usize = 8;
/// The routers share this many votes on which source ports are shared. A port with a sixteenth of the samples then
/// has sixteen of them.
const VOTES_ON_SHARING: usize = 256;
/// A port that this many sources send from was not drawn at random by each. Among 256 clients with 16,384 ports to
/// choose from, four agree once in 25,000 times.
const SHARING_SOURCES: usize = 4;
/// A router may have this many times the samples of the loudest one that cannot be a liar.
const UNEVEN: usize = 4;

/// What the shapes need to know about one sampled packet.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub class: Class,
    pub length: u16,
    /// A digest of the source address.
    pub source: u16,
    pub source_port: u16,
    pub destination_port: u16,
}

/// One victim's samples in one window. Each vote is trimmed, so that f liars cannot turn a test to another value.
pub trait Survey {
    /// Each router's samples, newest first.
    fn routers(&self) -> impl Iterator<Item = impl Iterator<Item = Header>>;

    /// How many of those routers may lie.
    fn liars(&self) -> usize;

    /// The share of the group's routers whose samples are at hand.
    fn share_of_group(&self) -> f32 {
        1.0
    }

    /// How many samples are wanted, without the loudest routers'.
    fn count(&self, is_wanted: impl Fn(&Header) -> bool) -> f32 {
        trimmed(self.routers().map(|own| own.filter(&is_wanted).count() as f32), self.liars())
    }

    /// The commonest value in a class. None if no two samples agree.
    fn commonest(&self, class: Class, value: fn(&Header) -> u16) -> Option<u16> {
        let votes = votes(self, class, VOTES, value);
        let tally = |same: &[Vote]| {
            let each = same.chunk_by(|a, b| a.router == b.router).map(|own| own.len() as f32);
            let sure = if same.len() > self.liars() { trimmed(each, self.liars()) as usize } else { 0 };
            (sure, same.len(), same[0].value)
        };
        let contenders = votes.chunk_by(|a, b| a.value == b.value).filter(|same| same.len() > 1);
        contenders.map(tally).max().map(|(.., value)| value)
    }

    /// The ports from which several sources each send plain UDP, as reflectors do. The most shared comes first.
    fn shared_source_ports(&self) -> Vec<u16> {
        let senders = self.routers().filter_map(|mut own| own.find(|it| it.class == Class::Udp)).count();
        let votes_each = (VOTES_ON_SHARING / senders.max(1)).max(VOTES);
        let votes = votes(self, Class::Udp, votes_each, |header| header.source_port);
        let tally = |same: &[Vote]| {
            let by_router = same.chunk_by(|a, b| a.router == b.router);
            let mut sources: Vec<Vec<_>> =
                by_router.map(|own| own.iter().map(|it| it.source).collect()).collect();
            share_out(&mut sources.iter_mut().collect::<Vec<_>>());
            let sources = trimmed(sources.iter().map(|own| own.len() as f32), self.liars()) as usize;
            (sources >= SHARING_SOURCES).then_some((sources, same[0].value))
        };
        // Each router that is left out takes at least one vote with it.
        let fewest = SHARING_SOURCES + self.liars();
        let contenders = votes.chunk_by(|a, b| a.value == b.value).filter(|same| same.len() >= fewest);
        let mut shared: Vec<_> = contenders.filter_map(tally).collect();
        shared.sort_unstable();
        shared.into_iter().rev().map(|(_, port)| port).collect()
    }

    /// How often each destination port of plain UDP comes up.
    ///
    /// Two samples are too few to trim. A liar cannot know which packets the other routers will sample, but it could claim
    /// every port. So what a router has beyond a few times an honest one's samples says nothing of the others' ports.
    fn destination_ports(&self) -> FxHashMap<u16, Recurrence> {
        let each = || self.routers().map(|own| own.filter(|header| header.class == Class::Udp));
        let most = honest_most(each().map(Iterator::count), self.liars()).map_or(0, |count| UNEVEN * count);
        let mut ports = recurrences(each().flat_map(|own| own.skip(most)));
        ports.extend(recurrences(each().flat_map(|own| own.take(most))));
        ports
    }
}

fn recurrences(headers: impl Iterator<Item = Header>) -> FxHashMap<u16, Recurrence> {
    let mut ports = FxHashMap::default();
    for header in headers {
        let once_more = |seen: &mut Recurrence| {
            *seen = match *seen {
                Recurrence::Once { source } => Recurrence::Twice { is_one_source: source == header.source },
                Recurrence::Twice { .. } | Recurrence::Often => Recurrence::Often,
            }
        };
        ports
            .entry(header.destination_port)
            .and_modify(once_more)
            .or_insert(Recurrence::Once { source: header.source });
    }
    ports
}

#[derive(Clone, Copy, Debug)]
pub enum Recurrence {
    Once { source: u16 },
    Twice { is_one_source: bool },
    Often,
}

struct Vote {
    value: u16,
    router: u32,
    source: u16,
}

/// The values of each router's newest samples of a class, sorted by value and then by router.
fn votes(survey: &(impl Survey + ?Sized), class: Class, each: usize, value: fn(&Header) -> u16) -> Vec<Vote> {
    let mut votes = Vec::new();
    for (router, own) in (0..).zip(survey.routers()) {
        let own = own.filter(|header| header.class == class).take(each);
        votes.extend(own.map(|header| Vote { value: value(&header), router, source: header.source }));
    }
    // Plain numbers sort several times faster than structs do.
    votes.sort_unstable_by_key(|it| {
        u64::from(it.value) << 48 | u64::from(it.router) << 16 | u64::from(it.source)
    });
    votes
}
