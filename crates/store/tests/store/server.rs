//! A store under the real log, with one member, and a made-up history for it.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use floodwatch_ledger::{Action, Ledger, LedgerId, Proposal, Setup, Standing, Stored};
use floodwatch_model::attack::{Basis, Rate, Vector};
use floodwatch_model::names::{ClusterName, RegionName, ServerName};
use floodwatch_model::time::{Epoch, Mono, TICK, UnixMs};
use floodwatch_model::verdict::{Ruling, Verdict};
use floodwatch_record::{Begin, Change, End, Entry, Key, Profile, Record, State};
use floodwatch_store::{Folder, Store, StoreError, Upkeep};
use tempfile::{TempDir, tempdir};

pub const REGIONS: [&str; 2] = ["r0", "r1"];

pub fn cluster() -> ClusterName {
    "test".parse().unwrap()
}

pub fn me() -> ServerName {
    "a".parse().unwrap()
}

pub fn region(name: &str) -> RegionName {
    name.parse().unwrap()
}

/// An odd `seq` begins two attacks, and the next ends them.
pub fn record(name: &str, seq: u64) -> Record {
    let victim = |place| Some(format!("192.0.2.{place}/32").parse().unwrap());
    let profile =
        Profile { vectors: vec![Vector::Syn], peak: Rate { pps: seq, bps: 480 * seq }, ..Profile::default() };
    let at = UnixMs(1_800_000_000_000 + 50 * seq);
    let begin = |place| Begin {
        victim: victim(place),
        customer: Some("acme".into()),
        basis: Basis::Cell,
        is_slow: false,
        began: at,
        profile: profile.clone(),
        within: None,
    };
    let end = |place| {
        let last =
            Change { key: Key { seq: seq - 1, place }, victim: victim(place), profile: profile.clone() };
        End { last, began: None, ended: at, calm_until: at }
    };
    let (status, began, ended) = match seq % 2 {
        1 => (Ruling::Attack, vec![begin(1), begin(2)], Vec::new()),
        _ => (Ruling::Clear, Vec::new(), vec![end(1), end(2)]),
    };
    let (region, epoch) = (region(name), Epoch(at.0 / 50));
    Record { region, seq, epoch, status, began, changed: Vec::new(), ended, summary: Default::default() }
}

pub fn expected(name: &str, count: u64) -> Vec<Verdict> {
    (1..=count).map(|seq| record(name, seq).to_verdict()).collect()
}

pub fn open(dir: &Path) -> (Store, Stored) {
    Store::open(Folder::writable(dir).unwrap(), &cluster()).unwrap()
}

pub fn history(store: &Store, name: &str) -> Result<Vec<Verdict>, StoreError> {
    let mut all = Vec::new();
    loop {
        match store.verdicts(&region(name), all.len() as u64, 100)? {
            page if page.is_empty() => return Ok(all),
            page => all.extend(page),
        }
    }
}

/// Does the work of the upkeep's first ten seconds.
pub fn keep_up(store: &Store) -> Result<(), StoreError> {
    let began = Instant::now();
    let (mut upkeep, mut now) = (Upkeep::new(store.clone(), began), began);
    while now < began + Duration::from_secs(10) {
        now = upkeep.step(now)?;
    }
    Ok(())
}

pub fn copy_of(dir: &Path) -> TempDir {
    let copy = tempdir().unwrap();
    fs::create_dir(copy.path().join("log")).unwrap();
    for name in files(dir).keys() {
        fs::copy(dir.join(name), copy.path().join(name)).unwrap();
    }
    copy
}

pub fn files(dir: &Path) -> std::collections::BTreeMap<String, Vec<u8>> {
    let paths = [dir.to_owned(), dir.join("log")].into_iter().flat_map(fs::read_dir).flatten();
    let read = |path: &Path| Some((path.strip_prefix(dir).ok()?.to_str()?.to_owned(), fs::read(path).ok()?));
    paths.filter_map(|entry| read(&entry.unwrap().path())).collect()
}

pub struct Server {
    pub store: Store,
    pub ledger: Ledger,
    pub state: State,
    now: Mono,
}

impl Server {
    pub fn start((store, stored): (Store, Stored)) -> Result<Self, StoreError> {
        let token = store.ledger().is_none().then(|| LedgerId(rand::random()));
        let setup =
            Setup { me: me(), members: vec![me()], servers: vec![me()], token, nonce: rand::random() };
        let (ledger, now) = (Ledger::new(setup, stored, Mono::default()), Mono::default());
        let mut server = Self { store, ledger, state: State::default(), now };
        (0..4).try_for_each(|_| server.tick())?;
        assert_eq!(server.ledger.standing(), Standing::Ready);
        Ok(server)
    }

    /// With that many verdicts in each region.
    pub fn with(dir: &Path, count: u64) -> Self {
        let mut server = Self::start(open(dir)).unwrap();
        (0..count).for_each(|_| server.commit().unwrap());
        server
    }

    pub fn seq(&self) -> u64 {
        self.state.region(&region("r0")).head().map_or(0, |head| head.seq)
    }

    /// One slot, with the next verdict of each region.
    pub fn commit(&mut self) -> Result<(), StoreError> {
        self.propose();
        self.tick()?;
        self.tick()
    }

    /// The same, but the server dies just as it has shown the slot. Its disk holds that only as a vote.
    pub fn show_and_die(mut self) {
        self.propose();
        while let Some(action) = self.ledger.poll(self.now) {
            match action {
                Action::Write(write) => {
                    self.store.write(&write).unwrap();
                    self.ledger.on_synced();
                }
                Action::Chosen(_) => return,
                _ => {}
            }
        }
        panic!("nothing was shown");
    }

    fn propose(&mut self) {
        self.propose_these(REGIONS.map(|name| record(name, self.seq() + 1)));
    }

    pub fn commit_these(&mut self, records: impl IntoIterator<Item = Record>) {
        self.propose_these(records);
        self.tick().and_then(|()| self.tick()).unwrap();
    }

    fn propose_these(&mut self, records: impl IntoIterator<Item = Record>) {
        self.propose_entries(records.into_iter().map(Entry::Verdict));
    }

    pub fn propose_entries(&mut self, entries: impl IntoIterator<Item = Entry>) {
        let entries = entries.into_iter().map(|entry| entry.encode().into()).collect();
        self.ledger.propose(Proposal { after: self.ledger.head(), rank: 0, entries });
    }

    pub fn tick(&mut self) -> Result<(), StoreError> {
        self.now = self.now + TICK;
        while let Some(action) = self.ledger.poll(self.now) {
            match action {
                Action::Write(write) => {
                    self.store.write(&write)?;
                    self.ledger.on_synced();
                }
                Action::Restore(checkpoint) => self.state = State::restore(&checkpoint.state).unwrap(),
                Action::Chosen(slot) => {
                    slot.entries().iter().for_each(|entry| self.state.apply(&Entry::decode(entry).unwrap()));
                }
                Action::TakeCheckpoint(link) => {
                    self.ledger.on_checkpoint(link, self.state.checkpoint().into())
                }
                _ => {}
            }
        }
        Ok(())
    }
}
