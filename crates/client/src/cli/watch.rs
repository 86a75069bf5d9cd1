//! `floodwatch watch`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::Attack;
use floodwatch_model::mitigation::Order;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::RegionStatus;
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::Verdict;
use serde::Serialize;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::times::Dated;
use super::{ClusterArgs, attacks, colour, diversions, write_json_line};
use crate::table::Names;
use crate::{Board, Client, Error, Feed, Seen, Update, clock, table};

/// How often the board is read, which is how a lease that runs out is noticed.
const REFRESH: Duration = Duration::from_millis(20);
/// Sizes are measured about this often.
const POLL_ATTACKS: Duration = Duration::from_secs(1);
/// A long list is fetched less often.
const PAUSE_FOR_AN_ATTACK: Duration = Duration::from_millis(2);
const ATTACKS_ON_SCREEN: usize = 10;
const ORDERS_ON_SCREEN: usize = 5;

#[derive(clap::Args)]
#[group(id = "watch")]
pub struct Args {
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
    /// Show the operators' orders too: all that stand, at the start and whenever they change
    #[arg(long)]
    orders: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.cluster.client()?;
    client.check_access().await?;
    let (cluster, clients) = (Arc::new(args.cluster), watch::Sender::new(client));
    if io::stdout().is_terminal() && !args.json {
        let (latest, open) = watch::channel(Open::default());
        tokio::spawn(poll_attacks(clients.subscribe(), latest));
        let screen = Screen {
            open,
            orders: String::new(),
            drawn: String::new(),
            last_trouble: String::new(),
            restores: BTreeMap::new(),
        };
        follow(cluster, clients, args.orders, screen).await
    } else {
        follow(cluster, clients, args.orders, Lines { json: args.json, shown: BTreeMap::new() }).await
    }
}

trait View {
    fn verdict(&mut self, verdict: &Verdict) -> io::Result<()>;
    fn orders(&mut self, standing: &[Order]) -> io::Result<()>;
    fn trouble(&mut self, error: &Error);
    fn restored(&mut self, gone: &Seen) -> io::Result<()>;
    fn refresh(&mut self, board: &Board) -> io::Result<()>;
}

async fn follow(
    cluster: Arc<ClusterArgs>,
    clients: watch::Sender<Client>,
    wants_orders: bool,
    mut view: impl View,
) -> anyhow::Result<()> {
    let for_feed = |client: &Client| if wants_orders { client.following_orders() } else { client.clone() };
    let (mut feed, mut rereading) = (Feed::new(&for_feed(&clients.borrow()), []), JoinSet::new());
    let mut refresh = interval(REFRESH);
    refresh.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = refresh.tick() => {
                view.refresh(feed.board())?;
                if rereading.is_empty() && !feed.board().is_in_touch(clock::now()) {
                    rereading.spawn(cluster.clone().reread(clients.borrow().clone()));
                }
            }
            Some(reread) = rereading.join_next() => {
                if let Ok(Some(client)) = reread {
                    feed.change_client(&for_feed(&client));
                    clients.send_replace(client);
                }
            }
            update = feed.next() => match update {
                Update::Verdict(verdict) => view.verdict(&verdict)?,
                Update::Orders(standing) => view.orders(&standing)?,
                Update::Trouble(error) => view.trouble(&error),
                Update::Restored(gone) => gone.iter().try_for_each(|gone| view.restored(gone))?,
                Update::Statuses => {}
            },
        }
    }
}

fn restored_line(gone: &Seen) -> String {
    let now = table::timestamp(clock::now().wall);
    format!(
        "{now:.3} {gone} NO LONGER COUNTS: the ledger was restored or replaced, so its region starts over"
    )
}

struct Lines {
    json: bool,
    shown: BTreeMap<RegionName, RegionStatus>,
}

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "lowercase")]
enum Line<'a> {
    Verdict(Dated<'a>),
    Restored(&'a Seen),
    Orders {
        orders: &'a [Order],
    },
    Status {
        at_ms: UnixMs,
        at: String,
        #[serde(flatten)]
        status: &'a RegionStatus,
    },
}

impl Lines {
    fn print(&self, line: Line) -> io::Result<()> {
        let mut out = io::stdout().lock();
        match line {
            _ if self.json => write_json_line(&mut out, &line),
            Line::Verdict(Dated { verdict, .. }) => {
                writeln!(out, "{}", table::verdict_lines(verdict).join("\n"))
            }
            Line::Restored(gone) => writeln!(out, "{}", restored_line(gone)),
            Line::Orders { orders: [] } => writeln!(out, "No order stands."),
            Line::Orders { orders } => write!(out, "{}", diversions::orders(orders)),
            Line::Status { at_ms, status, .. } => writeln!(out, "{}", table::status_line(at_ms, status)),
        }
    }
}

impl View for Lines {
    fn verdict(&mut self, verdict: &Verdict) -> io::Result<()> {
        self.print(Line::Verdict(verdict.into()))
    }

    fn orders(&mut self, standing: &[Order]) -> io::Result<()> {
        self.print(Line::Orders { orders: standing })
    }

    fn trouble(&mut self, error: &Error) {
        _ = writeln!(io::stderr(), "warning: {error}");
    }

    fn restored(&mut self, gone: &Seen) -> io::Result<()> {
        self.shown.remove(&gone.region);
        self.print(Line::Restored(gone))
    }

    fn refresh(&mut self, board: &Board) -> io::Result<()> {
        let now = clock::now();
        let gist = |status: &RegionStatus| {
            let unconfirmed: BTreeSet<_> = status.unconfirmed.iter().map(|flood| flood.victim).collect();
            (status.status, status.seq, status.alarm_open, unconfirmed)
        };
        let mut statuses = board.statuses(now);
        let dropped = self.shown.values().filter(|shown| statuses.iter().all(|it| it.region != shown.region));
        let dropped = dropped.filter_map(|shown| board.status(now, &shown.region)).map(|last| RegionStatus {
            reason: Some("the servers no longer list this region".into()),
            calm_as_of_ms: None,
            ..last
        });
        statuses.extend(Vec::from_iter(dropped));
        for status in statuses {
            if self.shown.get(&status.region).map(gist) != Some(gist(&status)) {
                self.print(Line::Status { at_ms: now.wall, at: now.wall.plain(), status: &status })?;
                self.shown.insert(status.region.clone(), status);
            }
        }
        Ok(())
    }
}

#[derive(Default)]
struct Open {
    /// The largest first.
    attacks: Vec<Attack>,
    names: Names,
    fresh_until: Option<Instant>,
}

async fn poll_attacks(clients: watch::Receiver<Client>, latest: watch::Sender<Open>) {
    let mut named = BTreeSet::new();
    loop {
        let (mut pause, client) = (POLL_ATTACKS, clients.borrow().clone());
        if let Ok(mut open) = client.open_attacks().await.map(|page| page.attacks) {
            pause = pause.max(PAUSE_FOR_AN_ATTACK * open.len() as u32);
            // A victim's attacks stay together, so that its row has the total.
            let mut totals = HashMap::<_, u64>::new();
            for attack in &open {
                let total = totals.entry(attack.victim).or_default();
                *total = total.saturating_add(attack.size().reported.bps);
            }
            open.sort_by_key(|attack| (Reverse(totals[&attack.victim]), attack.victim));
            let shown = on_screen(&open);
            let unnamed = shown
                .map(|attack| attack.region.clone())
                .filter(|region| named.insert(region.clone()))
                .collect();
            latest.send_modify(|latest| {
                (latest.attacks, latest.fresh_until) = (open, Some(Instant::now() + 3 * pause))
            });
            let names = attacks::names(&client, unnamed).await;
            latest.send_modify(|latest| latest.names.extend(names));
        }
        sleep(pause).await;
    }
}

/// The attacks on the first few victims.
fn on_screen(attacks: &[Attack]) -> impl Iterator<Item = &Attack> {
    attacks
        .chunk_by(|one, other| one.victim.is_some() && one.victim == other.victim)
        .take(ATTACKS_ON_SCREEN)
        .flatten()
}

struct Screen {
    open: watch::Receiver<Open>,
    orders: String,
    drawn: String,
    last_trouble: String,
    /// These stay on the screen, for whoever was not looking.
    restores: BTreeMap<RegionName, String>,
}

impl View for Screen {
    fn verdict(&mut self, _: &Verdict) -> io::Result<()> {
        Ok(())
    }

    fn orders(&mut self, standing: &[Order]) -> io::Result<()> {
        let newest = diversions::orders(&standing[standing.len().saturating_sub(ORDERS_ON_SCREEN)..]);
        self.orders = match standing.len() {
            0 => "\nNo order stands.\n".into(),
            count => format!("\nStanding orders: {count}. The newest:\n{newest}"),
        };
        Ok(())
    }

    fn trouble(&mut self, error: &Error) {
        self.last_trouble =
            format!("\nlast trouble, at {:.0}: {error}\n", table::timestamp(clock::now().wall));
    }

    fn restored(&mut self, gone: &Seen) -> io::Result<()> {
        self.restores.insert(gone.region.clone(), restored_line(gone) + "\n");
        Ok(())
    }

    fn refresh(&mut self, board: &Board) -> io::Result<()> {
        let now = clock::now();
        // The ticking time tells a calm network from a frozen terminal.
        let time = table::timestamp(now.wall);
        let open = self.open.borrow();
        // Old sizes must not pass for live ones.
        let is_fresh = open.fresh_until > Some(Instant::now());
        let attacks = if is_fresh { &open.attacks[..] } else { &[] };
        let mut table = table::regions(board, board.statuses(now), attacks, colour());
        if !attacks.is_empty() {
            let largest = table::attacks(on_screen(attacks), &open.names, now.wall);
            table += &format!("\nOpen attacks: {}. The largest:\n{largest}", attacks.len());
        }
        if board.is_in_touch(now) {
            table += &self.orders;
        }
        let restores = String::from_iter(self.restores.values().cloned());
        let frame = format!("{table}\n{time:.0}\n{restores}{}", self.last_trouble);
        if frame != self.drawn {
            // Home, each line with the rest of it erased, then the rest of the screen erased: no flicker.
            // Long lines are cut off.
            let mut out = io::stdout().lock();
            write!(out, "\x1b[?7l\x1b[H{}\x1b[J\x1b[?7h", frame.replace('\n', "\x1b[K\n"))?;
            out.flush()?;
            self.drawn = frame;
        }
        Ok(())
    }
}
