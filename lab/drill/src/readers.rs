//! A process of readers, which write down all that they are told.
//!
//! Reader k follows servers k and k + 1. The process that has reader 0 also probes: it polls every
//! server, carries one cursor from server to server, and reads every history at the end.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use floodwatch_audit::{Record, StatusesId, StreamId, UnixUs, VerdictId};
use floodwatch_client::{Client, Contents, Follower, RawEvent};
use floodwatch_model::names::RegionName;
use floodwatch_model::verdict::Verdict;
use futures_util::future::join_all;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{sleep, timeout};

use crate::children::{self, Child};
use crate::clock;
use crate::options::Shared;
use crate::records::{Part, RecordFile};
use crate::stage::Stage;

/// One thread keeps up with this many, so that arrival times stay sharp.
pub const A_PROCESS: usize = 125;
const RETRY: Duration = Duration::from_millis(100);
const POLL_EVERY: Duration = Duration::from_millis(50);
/// How long the roaming stream stays with a server, and then how long it is away, missing news.
const ROAM: [Duration; 2] = [Duration::from_millis(600), Duration::from_millis(300)];
const HISTORY_PATIENCE: Duration = Duration::from_secs(30);
/// How many of a server's latest bodies are recognised without parsing.
const RECENT_BODIES: usize = 32;

/// The servers that a reader subscribes to.
pub fn followed(reader: usize, servers: usize) -> impl Iterator<Item = usize> {
    (0..servers.min(2)).map(move |lane| (reader + lane) % servers)
}

/// Starts a process for each `A_PROCESS` of `readers`.
pub fn start(shared: &Shared, readers: Range<usize>, settle: Duration) -> Result<Vec<Child>> {
    let start = |range: Range<usize>| {
        let mut command = shared.command("readers");
        command.arg(format!("--range={}-{}", range.start, range.end - 1));
        command.arg(format!("--settle-s={}", settle.as_secs_f64()));
        Child::start(format!("the process of reader {}", range.start), &mut command)
    };
    children::shares(readers, A_PROCESS).map(start).collect()
}

/// Listens until `settle` after the scenario's end, and writes a record.
pub fn run(
    shared: &Shared,
    stage: &Stage,
    readers: Range<usize>,
    t0: UnixUs,
    settle: Duration,
) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (client, servers) = (stage.client()?, stage.server_count());
    let notebook = Rc::new(RefCell::new(Notebook::default()));
    LocalSet::new().block_on(&runtime, async {
        let mut tasks = JoinSet::new();
        for reader in readers.clone() {
            for (lane, server) in followed(reader, servers).enumerate() {
                let stream = StreamId::Reader { reader: reader as u32, lane: lane as u8 };
                let mut listener = Listener::new(&client, server, stream, &notebook);
                tasks.spawn_local(async move { listener.listen().await });
            }
        }
        if readers.contains(&0) {
            tasks.spawn_local(Listener::new(&client, 0, StreamId::Probe(0), &notebook).roam(servers));
            for server in 0..servers {
                tasks.spawn_local(poll(client.clone(), server, notebook.clone()));
            }
        }
        clock::sleep_until(t0 + Duration::from_secs_f64(stage.scenario().duration_s) + settle).await;
        tasks.shutdown().await;
        if readers.contains(&0) {
            let regions = stage.topology().regions();
            join_all((0..servers).map(|server| read_histories(&client, server, regions, &notebook))).await;
        }
    });
    let part = Part::Readers(notebook.take().record);
    RecordFile { t0, part }.write(&shared.records(), &format!("readers-{}", readers.start))
}

/// A record, and what it takes to keep each body only once.
#[derive(Default)]
struct Notebook {
    record: Record,
    verdicts: BTreeMap<String, VerdictId>,
    recent: BTreeMap<usize, VecDeque<(String, Heard)>>,
    /// For each region, the lowest seq that has come up. The history before it is not read.
    lowest: BTreeMap<RegionName, u64>,
}

impl Notebook {
    fn verdict(&mut self, body: &str) -> Result<VerdictId> {
        if let Some(&id) = self.verdicts.get(body) {
            return Ok(id);
        }
        let verdict: Verdict = serde_json::from_str(body)?;
        self.came_up(&verdict.region, verdict.seq);
        Ok(*self.verdicts.entry(body.into()).or_insert(self.record.keep_verdict(verdict)))
    }

    fn statuses(&mut self, body: &str) -> Result<StatusesId> {
        let statuses: floodwatch_model::status::Statuses = serde_json::from_str(body)?;
        for status in &statuses.regions {
            status.seq.inspect(|&seq| self.came_up(&status.region, seq));
        }
        Ok(self.record.keep_statuses(statuses))
    }

    /// Most readers of a server get the same bytes. To scan those for each would delay the last one's arrival time.
    fn update(&mut self, server: usize, body: String) -> Result<Heard> {
        if let Some((_, heard)) =
            self.recent.entry(server).or_default().iter().find(|(known, _)| *known == body)
        {
            return Ok(heard.clone());
        }
        let UpdateBodies { verdicts, statuses } = serde_json::from_str(&body)?;
        let heard = Heard {
            verdicts: verdicts.into_iter().map(|it| self.verdict(it.get())).collect::<Result<_>>()?,
            statuses: statuses.map(|it| self.statuses(it.get())).transpose()?,
        };
        let recent = self.recent.entry(server).or_default();
        recent.truncate(RECENT_BODIES - 1);
        recent.push_front((body, heard.clone()));
        Ok(heard)
    }

    fn came_up(&mut self, region: &RegionName, seq: u64) {
        let lowest = self.lowest.entry(region.clone()).or_insert(seq);
        *lowest = seq.min(*lowest);
    }
}

/// What one event held.
#[derive(Clone)]
struct Heard {
    verdicts: Vec<VerdictId>,
    statuses: Option<StatusesId>,
}

/// The parts of an update, unparsed.
#[derive(Deserialize)]
struct UpdateBodies<'a> {
    #[serde(borrow)]
    verdicts: Vec<&'a RawValue>,
    statuses: Option<&'a RawValue>,
}

struct Listener {
    follower: Follower,
    stream: StreamId,
    notebook: Rc<RefCell<Notebook>>,
}

impl Listener {
    fn new(client: &Client, server: usize, stream: StreamId, notebook: &Rc<RefCell<Notebook>>) -> Self {
        notebook.borrow_mut().record.subscribed(stream);
        // Readers ask for what the client library does, and the probe checks the default stream.
        let is_reader = matches!(stream, StreamId::Reader { .. });
        let contents = if is_reader { Contents::Updates } else { Contents::VerdictsAndStatuses };
        let follower = Follower::new(client.clone(), server).carrying(contents);
        Self { follower, stream, notebook: notebook.clone() }
    }

    async fn listen(&mut self) {
        loop {
            // The follower reconnects by itself. An event that cannot be parsed was not heard, and
            // the audit will miss it.
            if let Ok((_, event)) = self.follower.next().await {
                _ = self.note(clock::now(), event);
            }
        }
    }

    fn note(&self, at: UnixUs, event: RawEvent) -> Result<()> {
        let (notebook, server) = (&mut *self.notebook.borrow_mut(), self.follower.server());
        let Heard { verdicts, statuses } = match event {
            RawEvent::Connected(_) => return Ok(()),
            RawEvent::Verdict(body) => Heard { verdicts: vec![notebook.verdict(&body)?], statuses: None },
            RawEvent::Statuses(body) => {
                Heard { verdicts: Vec::new(), statuses: Some(notebook.statuses(&body)?) }
            }
            RawEvent::Update(body) => notebook.update(server, body)?,
        };
        verdicts.into_iter().for_each(|id| notebook.record.heard_verdict(self.stream, server, at, id));
        statuses.into_iter().for_each(|id| notebook.record.heard_statuses(self.stream, server, at, id));
        Ok(())
    }

    async fn roam(mut self, servers: usize) {
        loop {
            _ = timeout(ROAM[0], self.listen()).await;
            self.follower.move_to((self.follower.server() + 1) % servers);
            sleep(ROAM[1]).await;
        }
    }
}

async fn poll(client: Client, server: usize, notebook: Rc<RefCell<Notebook>>) {
    loop {
        let asked = clock::now();
        let answer = client.statuses_of(server).await.ok();
        let at = clock::now();
        let answer = answer.map(|statuses| notebook.borrow_mut().record.keep_statuses(statuses));
        notebook.borrow_mut().record.polled(server, asked, at, answer);
        sleep(POLL_EVERY).await;
    }
}

async fn read_histories(
    client: &Client,
    server: usize,
    regions: &[RegionName],
    notebook: &RefCell<Notebook>,
) {
    let (client, give_up) = (client.only(&[server]), clock::now() + HISTORY_PATIENCE);
    for region in regions {
        let mut after = notebook.borrow().lowest.get(region).map_or(0, |lowest| lowest.saturating_sub(1));
        let (asked, mut verdicts) = (clock::now(), Vec::new());
        let history = loop {
            match client.verdicts(region, after).await {
                Ok(page) if page.end(after) == after => break Some(verdicts),
                Ok(page) => {
                    after = page.end(after);
                    verdicts.extend(page.verdicts);
                }
                Err(_) if clock::now() < give_up => sleep(RETRY).await,
                Err(_) => break None,
            }
        };
        notebook.borrow_mut().record.read_history(server, region.clone(), asked, history);
    }
}
