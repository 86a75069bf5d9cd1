//! `floodwatch demo`: a drill with a live table in place of a verdict on the run.

mod story;

use std::collections::VecDeque;
use std::fmt::Write as _;
use std::io::{self, BufRead, BufReader, IsTerminal, Write};
use std::process::{ExitCode, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_client::{Event, Subscription, begun, table};
use floodwatch_model::attack::Attack;
use floodwatch_synth::Scenario;

use self::story::Story;
use crate::children::{self, Child};
use crate::cluster::{Cluster, until_interrupted};
use crate::options::seconds;
use crate::stage::{LOGS, Stage};
use crate::{clock, vantages};

const SCENARIO: &str = include_str!("scenario.toml");
const A_ZONE_IS_CUT_OFF: &str = include_str!("zones.toml");
const FRAME: Duration = Duration::from_millis(100);
const LOG_LINES: usize = 10;

#[derive(clap::Args)]
pub struct Options {
    /// Stop after this many seconds, warm-up included [default: at Ctrl-C]
    #[arg(long, value_name = "N", value_parser = seconds)]
    for_s: Option<Duration>,
    /// How many routers. Two cores play about 1,000
    #[arg(long, value_name = "N", default_value_t = 160, value_parser = clap::value_parser!(u32).range(48..=60_000))]
    vantages: u32,
    /// Split the regions among this many zones, with three servers each, under two hubs
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(2..=4))]
    zones: Option<u8>,
}

pub fn run(options: &Options) -> Result<ExitCode> {
    let dir = tempfile::Builder::new().prefix("floodwatch-demo-").tempdir()?;
    let mut text = SCENARIO.replace("VANTAGES", &options.vantages.to_string());
    if let Some(zones) = options.zones {
        text = text.replace("[fleet]\n", &format!("[fleet]\nservers = {}\n", 3 * zones));
        text = text.replace("[routers]\n", &format!("[routers]\ncollectors = {}\n", 2 * zones))
            + A_ZONE_IS_CUT_OFF;
    }
    let scenario = Scenario::parse(&text)?;
    let limit = options.for_s.unwrap_or(Duration::from_secs_f64(scenario.duration_s));
    until_interrupted(async {
        let mut cluster = match options.zones {
            Some(_) => Cluster::start_in_zones(dir.path(), &text, &scenario).await?,
            None => Cluster::start(dir.path(), &text, &scenario, vantages::A_PROCESS.get()).await?,
        };
        tokio::time::timeout(limit, play(&mut cluster, options.zones)).await.unwrap_or(Ok(()))
    })?;
    _ = say("\nThe demo has stopped, and left nothing behind.\n");
    Ok(ExitCode::SUCCESS)
}

fn say(text: &str) -> io::Result<()> {
    let mut out = io::stdout().lock();
    out.write_all(text.as_bytes()).and_then(|()| out.flush())
}

async fn play(cluster: &mut Cluster, zones: Option<u8>) -> Result<()> {
    let fleet = cluster.stage.scenario().fleet.clone();
    let zones = zones.map_or(String::new(), |zones| format!(" in {zones} zones, under 2 hubs"));
    let heading = format!(
        "Floodwatch: {} routers in {} regions send sFlow to {} collectors, which report to {} servers{zones}.\n\
         One router in each region lies.\n\
         The operators' page is at {}/    Ctrl-C stops everything.\n",
        fleet.vantages,
        fleet.regions,
        cluster.collectors.len(),
        fleet.servers,
        cluster.client.servers()[0]
    );
    say(&heading)?;
    let (live, started, mut said) = (io::stdout().is_terminal(), clock::now(), None);
    let warming = cluster.warm_up(|clear| {
        let state = (clock::now().since(started).as_secs(), clear);
        if said.replace(state) != Some(state) {
            let line = format!(
                "Collectors are learning what is normal: {} s, {clear} of {} regions clear",
                state.0, fleet.regions
            );
            _ = say(&if live { format!("\r{line}") } else { format!("{line}\n") });
        }
    });
    let t0 = warming.await?;
    let (_controller, actions) = start_controller(cluster)?;
    let story = Story::new(cluster.stage.script().context("the demo has no routers")?, t0);
    let mut screen = Screen {
        heading,
        live,
        story,
        log: VecDeque::new(),
        doing: String::new(),
        shown: Vec::new(),
        open: Vec::new(),
    };
    let mut subscription = Subscription::new(&cluster.client);
    let mut latest = std::collections::BTreeMap::new();
    loop {
        let frame = cluster.play_until(clock::now() + FRAME);
        let listen = async {
            loop {
                // Each verdict comes on both streams.
                if let Event::Verdict(verdict) = subscription.next().await.event
                    && latest.get(&verdict.region) < Some(&verdict.seq)
                {
                    latest.insert(verdict.region.clone(), verdict.seq);
                    screen.open.extend(verdict.began.iter().cloned().map(begun));
                    screen.open.retain(|attack| verdict.ended.iter().all(|ended| ended.id != attack.id));
                    let lines = screen.story.on_verdict(&verdict, clock::now());
                    lines.into_iter().try_for_each(|line| screen.tell(line))?;
                }
            }
        };
        tokio::select! {
            played = frame => played?,
            failed = listen => return failed,
        }
        let mut diversions = actions.try_iter().filter(|line| line.contains(" would "));
        diversions.try_for_each(|action| screen.tell(format!("controller: {action}")))?;
        screen.draw(&cluster.stage, &subscription)?;
    }
}

/// A controller that only says what it would do, and the lines in which it says so.
fn start_controller(Cluster { stage, client, .. }: &Cluster) -> Result<(Child, mpsc::Receiver<String>)> {
    let mut command = children::floodwatch(["controller", "--dry-run", "--hold-s=3"]);
    command.args(client.servers().iter().map(|api| format!("--server={api}")));
    command.stdout(Stdio::piped()).stderr(children::log(&stage.dir.join(LOGS).join("controller.log"))?);
    let mut controller = Child::start("the controller".into(), &mut command)?;
    let output = BufReader::new(controller.stdout().context("the controller has no output")?);
    let (sender, lines) = mpsc::channel();
    std::thread::spawn(move || output.lines().map_while(Result::ok).try_for_each(|line| sender.send(line)));
    Ok((controller, lines))
}

/// A terminal is redrawn in place. Anything else gets each line once, and the table when it changes.
struct Screen {
    heading: String,
    live: bool,
    story: Story,
    log: VecDeque<String>,
    doing: String,
    shown: Vec<floodwatch_model::status::Status>,
    open: Vec<Attack>,
}

impl Screen {
    fn tell(&mut self, line: String) -> Result<()> {
        if !self.live {
            return Ok(say(&format!("{line}\n"))?);
        }
        self.log.truncate(LOG_LINES - 1);
        self.log.push_front(line);
        Ok(())
    }

    fn draw(&mut self, stage: &Stage, subscription: &Subscription) -> Result<()> {
        let (board, now) = (subscription.board(), floodwatch_client::clock::now());
        self.story
            .on_statuses(&board.statuses(now), clock::now())
            .into_iter()
            .try_for_each(|line| self.tell(line))?;
        let (doing, table) = (
            self.story.truth(stage.scenario(), clock::now()),
            table::regions(board, board.statuses(now), &self.open, self.live),
        );
        let mut text = String::new();
        if self.live {
            let log = self.log.iter().rev().fold(String::new(), |log, line| log + line + "\n");
            let frame = format!("{}\nThe truth: {doing}\n\n{table}\n{log}", self.heading);
            // Overwriting, with long lines cut off, does not flicker as clearing does.
            write!(text, "\x1b[?7l\x1b[H{}\x1b[J\x1b[?7h", frame.replace('\n', "\x1b[K\n"))?;
        } else {
            if self.doing != doing {
                writeln!(text, "The truth: {doing}")?;
            }
            let statuses: Vec<_> = board.statuses(now).iter().map(|region| region.status).collect();
            if self.shown != statuses {
                write!(text, "\n{table}\n")?;
            }
            (self.doing, self.shown) = (doing, statuses);
        }
        Ok(say(&text)?)
    }
}
