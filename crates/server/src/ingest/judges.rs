//! This server's judges, each behind its own lock, and what the node has told them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_config::ServerConfig;
use floodwatch_judge::{Assignment, Authenticator, Entrances, RegionJudge, Verified};
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{CellName, RegionName, VantageId};
use floodwatch_model::run::Period;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::note::Relearn;
use floodwatch_model::wire::runs::ReceiptPage;
use floodwatch_model::wire::{DropReason, Room};
use floodwatch_node::REVISION_GRACE;
use floodwatch_owner::{LedgerView, Saved};
use parking_lot::{Mutex, MutexGuard};

/// From the node. A reader carries it out at its next step, since the node must never wait for a judge.
pub enum Order {
    Relearn(CellName, Relearn),
    Alarm(RegionName, Alarm),
    /// A region that is left out has none.
    Entrances(HashMap<RegionName, Entrances>),
    Receipt(ReceiptPage),
    Ledger(LedgerView),
    /// Whether the server has no quorum.
    CutOff(bool),
    /// The vantages that are out of service from now on.
    Maintenance(Arc<BTreeMap<VantageId, Period>>),
}

/// Senders take a revision a moment after the servers. For this long the judges that it replaces work on beside
/// the new ones, so that no report goes unheard and no evidence is lost.
const OVERLAP: Duration = Duration::from_secs(2);
/// For this long from its date, a router that a revision adds is not missed before its first vote.
const JOINING: Duration = Duration::from_secs(600);

pub struct Judges {
    pub current: Revision,
    pub topology: Topology,
    /// Those of recent revisions, and when each has had its time.
    pub former: Vec<(Mono, Revision)>,
    /// Every vantage of the revision, and for those that were added lately, until when they are joining.
    vantages: HashMap<VantageId, Option<Mono>>,
    /// For the judges that a new revision brings.
    alarms: HashMap<RegionName, Alarm>,
    out: Arc<BTreeMap<VantageId, Period>>,
}

/// The judges of one revision.
pub struct Revision {
    authenticator: Authenticator,
    /// While the fleet secret is rotated, with the keys of the old one.
    outgoing: Option<Authenticator>,
    /// In the authenticator's order. None for a judge that the next revision has kept.
    regions: Vec<Option<Mutex<RegionJudge>>>,
    places: HashMap<RegionName, usize>,
}

impl Revision {
    /// The page in a datagram, and the judge that it is for. Each fleet secret gets a room.
    pub fn open<'a>(
        &'a self,
        bytes: &[u8],
        [room, other]: &'a mut [Room; 2],
    ) -> Result<(Verified<'a>, &'a Mutex<RegionJudge>), DropReason> {
        let page = match (self.authenticator.open(bytes, room), &self.outgoing) {
            (Err(DropReason::Forged), Some(outgoing)) => outgoing.open(bytes, other),
            (page, _) => page,
        }?;
        let judge = self.region(page.region()).ok_or(DropReason::UnknownKey)?;
        Ok((page, judge))
    }

    pub fn region(&self, place: usize) -> Option<&Mutex<RegionJudge>> {
        self.regions.get(place)?.as_ref()
    }

    pub fn regions(&self) -> impl Iterator<Item = &Mutex<RegionJudge>> {
        self.regions.iter().flatten()
    }
}

impl Judges {
    /// `saved` is for the owners that no earlier judge hands on.
    pub fn new(config: &ServerConfig, saved: Arc<[Saved]>) -> Self {
        let mut assignments = Assignment::all(&config.topology, &config.name);
        // The server's own file may never have been applied, so it judges only by a version of the ledger.
        assignments.retain(|_| config.configuration.is_some());
        let judges =
            Self::of(&config.topology, assignments, &config.fleet_secret, config.former_secret.as_ref());
        judges.all().for_each(|judge| judge.lock().set_saved(saved.clone()));
        judges
    }

    fn of(
        topology: &Topology,
        assignments: Vec<Assignment>,
        secret: &FleetSecret,
        former_secret: Option<&FleetSecret>,
    ) -> Self {
        let authenticator = Authenticator::new(&assignments, secret);
        let outgoing = former_secret.map(|secret| Authenticator::new(&assignments, secret));
        let places = assignments.iter().map(|it| it.region.clone()).zip(0..).collect();
        let regions = assignments.into_iter().map(|it| Some(Mutex::new(RegionJudge::new(it)))).collect();
        let seats = topology.cells().iter().flat_map(|cell| &cell.roster);
        Self {
            current: Revision { authenticator, outgoing, regions, places },
            topology: topology.clone(),
            former: Vec::new(),
            vantages: seats.map(|seat| (seat.vantage, None)).collect(),
            alarms: HashMap::new(),
            out: Arc::default(),
        }
    }

    /// The former ones too.
    pub fn all(&self) -> impl Iterator<Item = &Mutex<RegionJudge>> {
        self.current.regions().chain(self.former.iter().flat_map(|(_, former)| former.regions()))
    }

    pub fn obey(&mut self, now: Now, order: Order) {
        match order {
            Order::Relearn(cell, order) => {
                self.all().for_each(|judge| judge.lock().relearn(now.mono, &cell, order))
            }
            Order::Receipt(page) => {
                self.judges_of(&page.region).for_each(|mut judge| judge.on_receipt(&page))
            }
            Order::Ledger(view) => self.judges_of(&view.region).for_each(|judge| judge.on_ledger(&view)),
            Order::Maintenance(out) => {
                self.all().for_each(|judge| judge.lock().set_maintenance(&out));
                self.out = out;
            }
            Order::Entrances(all) => {
                for mut judge in self.all().map(Mutex::lock) {
                    let own = all.get(&judge.assignment().region).cloned();
                    judge.set_entrances(own.unwrap_or_default());
                }
            }
            Order::CutOff(is_cut_off) => self.all().for_each(|judge| judge.lock().set_cut_off(is_cut_off)),
            Order::Alarm(region, alarm) => {
                self.judges_of(&region).for_each(|mut judge| judge.set_alarm(alarm));
                self.alarms.insert(region, alarm);
            }
        }
    }

    /// It waits for no other region's.
    pub fn judges_of(&self, region: &RegionName) -> impl Iterator<Item = MutexGuard<'_, RegionJudge>> {
        let revisions = [&self.current].into_iter().chain(self.former.iter().map(|(_, former)| former));
        revisions.filter_map(move |it| it.region(*it.places.get(region)?)).map(Mutex::lock)
    }

    /// Goes on to the revision of `next`. A region whose cells and senders are the same keeps its judge.
    pub fn revise(&mut self, now: Mono, mut next: Self, age: Option<Duration>) {
        // A server that comes late cannot tell which routers have been heard since, and have fallen silent.
        let age = age.filter(|&age| age < REVISION_GRACE);
        let added = age.map(|age| now + (JOINING - age));
        // A router that has been heard never joins again.
        let unheard: BTreeSet<_> = self.current.regions().flat_map(|judge| judge.lock().joining()).collect();
        for (vantage, joining) in &mut next.vantages {
            *joining =
                self.vantages.get(vantage).map_or(added, |until| until.filter(|_| unheard.contains(vantage)));
        }
        for judge in next.current.regions.iter_mut().flatten().map(Mutex::get_mut) {
            let is_same = |old: &mut Mutex<RegionJudge>| old.get_mut().carries_on_with(judge.assignment());
            match self.current.regions.iter_mut().find_map(|old| old.take_if(is_same)) {
                Some(same) => *judge = same.into_inner(),
                None => {
                    let region = judge.assignment().region.clone();
                    self.alarms.get(&region).into_iter().for_each(|&alarm| judge.set_alarm(alarm));
                    judge.set_maintenance(&self.out);
                    judge.set_joining(|vantage| *next.vantages.get(&vantage)?);
                    let old =
                        self.current.regions().map(Mutex::lock).find(|old| old.assignment().region == region);
                    old.into_iter().for_each(|mut old| judge.succeed(&mut old));
                }
            }
        }
        self.vantages = next.vantages;
        let former = mem::replace(&mut self.current, next.current);
        // Those of a server that was behind know too few routers, and what they say now goes out as current.
        match age {
            Some(_) if former.regions().next().is_none() => {}
            Some(_) => self.former.push((now + OVERLAP, former)),
            None => self.former.clear(),
        }
        self.topology = next.topology;
        for (_, Revision { authenticator, outgoing, .. }) in &mut self.former {
            outgoing.iter_mut().chain([authenticator]).for_each(|it| it.withdraw_keys(&self.topology));
        }
    }
}

#[test]
fn a_key_that_a_later_revision_withdraws_opens_nothing() {
    use floodwatch_model::wire::{Header, Kind, MAX_LEN};

    let secret = FleetSecret([7; 32]);
    let judges = |keys: &str| {
        let server =
            "{name = 's0', reports = '[::1]:1', peer = '[::1]:2', api = 'http://[::1]:3', member = true}";
        let cell = "{name = 'c', region = 'r', vantages = '1-4', judges = ['s0']}";
        let text = format!("name = 'x'\nrevision = 1\nserver = [{server}]\ncell = [{cell}]\n{keys}");
        let topology = floodwatch_config::parse_toml::<floodwatch_config::ClusterFile>(&text)
            .unwrap()
            .topology()
            .unwrap();
        Judges::of(&topology, Assignment::all(&topology, &"s0".parse().unwrap()), &secret, None)
    };
    let mut both = judges("");
    both.revise(Mono::default(), judges("key = [{vantage = 1, generations = [1]}]"), Some(Duration::ZERO));
    let opens = |vantage| {
        let (cell, stamp, sequence, is_urgent, asks_for_note) = Default::default();
        let (header, mut page) =
            (Header { kind: Kind::Links, cell, stamp, sequence, is_urgent, asks_for_note }, [0; MAX_LEN]);
        both.former[0]
            .1
            .open(header.seal(&secret.key(VantageId(vantage), 0).into(), &mut page, |_| 0), &mut [[0; _]; _])
            .is_ok()
    };
    assert_eq!([1, 2].map(opens), [false, true]);
}
