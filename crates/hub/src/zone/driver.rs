//! The thread that drives one zone's [`Replica`]. No other zone waits for it.

use std::convert::Infallible;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Error, Result, bail};
use floodwatch_client::{Client, Error as ClientError, Follower, RawEvent, clock};
use floodwatch_daemon::hops;
use floodwatch_model::time::{Mono, Now, TICK};
use floodwatch_model::topology::Topology;
use floodwatch_node::Shipment;
use floodwatch_server::shared::{Disk, DiskEvent, Head, Skip};
use reqwest::StatusCode;
use tokio::runtime::Builder;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::{error, info, warn};

use super::attempts::Attempts;
use super::{Zone, mending};
use crate::merge::{HangUp, Replica, Ticket, View, ZoneView};

/// Before a server is tried again.
const PAUSE: Duration = Duration::from_millis(100);
/// The same, after it has answered with something of no use.
const LONG_PAUSE: Duration = Duration::from_millis(500);
const OVERLAP: Duration = Duration::from_secs(2);

pub enum Input {
    Connected(usize, Mono),
    Shipment(usize, Now, Box<Shipment>, oneshot::Sender<Result<(), HangUp>>),
    Refused(String),
    Skip(Skip),
    Read(Now, Ticket, Head),
    Topology(Arc<Topology>),
}

pub struct Driver {
    pub(super) zone: Arc<Zone>,
    pub(super) replica: Replica,
    pub(super) disk: Disk,
    pub(super) inbox: mpsc::Receiver<Input>,
    pub(super) from_disk: mpsc::Receiver<DiskEvent>,
    pub(super) fresh: watch::Sender<Option<Mono>>,
}

impl Driver {
    pub fn first_view(&mut self) -> ZoneView {
        self.replica.poll_view(clock::now()).expect("the first call gives a view")
    }

    /// It runs until the disk fails.
    pub fn start(self, views: watch::Sender<Arc<View>>, fail: mpsc::UnboundedSender<Error>) -> Result<()> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let name = format!("zone-{}", self.zone.name);
        thread::Builder::new().name(name).spawn(move || _ = fail.send(runtime.block_on(self.run(views))))?;
        Ok(())
    }

    async fn run(mut self, views: watch::Sender<Arc<View>>) -> Error {
        tokio::spawn(follow_all(self.zone.clone()));
        let mut mending = JoinSet::new();
        loop {
            let rest = self.replica.due().map_or(TICK, |due| due.since(clock::now().mono).min(TICK));
            tokio::select! {
                biased;
                Some(event) = self.from_disk.recv() => match event {
                    DiskEvent::Synced => self.replica.on_synced(),
                    DiskEvent::Failed(error) => return error.context(format!("in zone {}", self.zone.name)),
                    DiskEvent::Damaged(gap) if mending.is_empty() => {
                        mending.spawn(mending::fetch(self.zone.clone(), self.zone.route().own_client.clone(), gap));
                    }
                    DiskEvent::Damaged(_) | DiskEvent::Loaded(..) => {}
                },
                Some(slots) = mending.join_next() => {
                    self.replica.on_mended(slots.expect("a panic aborts").unwrap_or_default());
                }
                Some(input) = self.inbox.recv(), if self.replica.has_room() => self.take(input),
                () = sleep(rest) => {}
            }
            self.replica.take_write().into_iter().for_each(|write| self.disk.write(write));
            self.disk.store().on_lost(self.replica.holes());
            self.zone.received.send_replace((self.replica.received(), self.replica.is_synced()));
            if let Some(view) = self.replica.poll_view(clock::now()) {
                self.publish(&views, view);
            }
            let fresh_as_of = self.replica.fresh_as_of();
            self.fresh.send_if_modified(|told| std::mem::replace(told, fresh_as_of) != fresh_as_of);
        }
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Connected(server, asked) => self.replica.on_connected(server, asked),
            Input::Shipment(server, arrived, shipment, reply) => {
                _ = reply.send(self.replica.on_shipment(arrived, server, *shipment));
            }
            Input::Refused(why) => self.replica.on_refused(why),
            Input::Skip(skip) => self.replica.on_skip(clock::now(), skip),
            Input::Read(arrived, ticket, head) => self.replica.on_read(arrived, ticket, head),
            Input::Topology(topology) => self.replica.on_topology(topology),
        }
    }

    fn publish(&self, views: &watch::Sender<Arc<View>>, own: ZoneView) {
        let (index, trouble) = (self.zone.index, own.trouble.clone());
        let is_news = views.borrow().zones[index].trouble != trouble;
        hops::stamp("shown", || own.feed.heads_since(&views.borrow().zones[index].feed));
        views.send_modify(|view| *view = view.with(clock::now(), index, own).into());
        match trouble.filter(|_| is_news) {
            Some(why) => warn!("{why}"),
            None if is_news => {
                info!("zone {} is in reach, and its copy has caught up", self.zone.name);
                // Streams that began meanwhile wait for a read.
                self.zone.is_read_wanted.notify_one();
            }
            None => {}
        }
    }
}

/// The streams of a route go on for a while after its end, so that no lease runs out before the next route's have begun.
async fn follow_all(zone: Arc<Zone>) {
    let (mut routes, mut numbers) = (zone.route.subscribe(), 0..);
    loop {
        let client = routes.borrow_and_update().own_client.clone();
        let start = |place| follow(zone.clone(), client.clone(), place);
        let streams: JoinSet<_> = (0..client.servers().len()).zip(&mut numbers).map(start).collect();
        _ = routes.changed().await;
        tokio::spawn(async move { (sleep(OVERLAP).await, drop(streams)) });
    }
}

/// Keeps a stream from one server flowing. Each new one starts after all that any server has brought.
async fn follow(zone: Arc<Zone>, client: Client, (server, stream): (usize, usize)) {
    let (name, url, mut last_complaint) = (&zone.name, &client.servers()[server], String::new());
    let mut attempts = Attempts::default();
    let connect = || {
        let mut follower = zone.follower(&client, server, zone.received.borrow().0);
        async move { follower.next().await.map(|first| (first, follower)) }
    };
    loop {
        let Err(why) = match attempts.next(connect).await {
            Ok((first, follower)) => deliver(&zone, first, follower, stream, &mut last_complaint).await,
            Err(why) => Err(why.into()),
        };
        let refusal = match why.downcast_ref() {
            Some(&ClientError::Refused { status, .. }) => Some(status),
            _ => None,
        };
        if refusal == Some(StatusCode::GONE)
            && let Some(skip) = mending::skip(&zone).await
        {
            _ = zone.inputs.send(Input::Skip(skip)).await;
        } else if refusal.is_some() {
            _ = zone.inputs.send(Input::Refused(why.to_string())).await;
        }
        let (complaint, hang_up) = (why.to_string(), why.downcast_ref::<HangUp>());
        match hang_up {
            _ if complaint == last_complaint => {}
            Some(HangUp::Behind | HangUp::OtherLedger) => {}
            Some(_) => error!("zone {name}: {url}: {complaint}"),
            None => warn!("zone {name}: {complaint}"),
        }
        last_complaint = complaint;
        if refusal.is_some() || hang_up.is_some() {
            attempts = Attempts::default();
            sleep(LONG_PAUSE).await;
        } else {
            attempts.overlap();
            sleep(PAUSE).await;
        }
    }
}

async fn deliver(
    zone: &Zone,
    mut event: (Now, RawEvent),
    mut follower: Follower,
    stream: usize,
    last_complaint: &mut String,
) -> Result<Infallible> {
    loop {
        match event {
            (_, RawEvent::Connected(asked)) => _ = zone.inputs.send(Input::Connected(stream, asked)).await,
            (arrived, RawEvent::Update(json)) => {
                let (shipment, (reply, outcome)) = (serde_json::from_str(&json)?, oneshot::channel());
                _ = zone.inputs.send(Input::Shipment(stream, arrived, shipment, reply)).await;
                outcome.await??;
                last_complaint.clear();
            }
            _ => bail!("a server sends no slots"),
        }
        event = follower.next().await?;
    }
}
