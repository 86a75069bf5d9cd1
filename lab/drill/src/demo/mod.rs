//! `floodwatch demo`: a drill with a live table in place of a verdict on the run.

mod effects;
mod rules_log;
mod story;

use std::collections::VecDeque;
use std::fmt::Write as _;
use std::io::{self, BufRead, BufReader, IsTerminal, Read, Write};
use std::process::ExitCode;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_client::{Event, Subscription, begun, table};
use floodwatch_config::ClientFile;
use floodwatch_model::attack::Attack;
use floodwatch_synth::Scenario;

pub(crate) use self::rules_log::{RulesLog, leaking_router};
use self::story::Story;
use crate::children::{self, Child};
use crate::cluster::{Cluster, until_interrupted};
use crate::options::seconds;
use crate::{clock, vantages};

const SCENARIO: &str = include_str!("scenario.toml");
const A_ZONE_IS_CUT_OFF: &str = include_str!("zones.toml");
const RULES: &str = include_str!("rules.toml");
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
    let script = cluster.stage.script().context("the demo has no routers")?;
    let zones = zones.map_or(String::new(), |zones| format!(" in {zones} zones, under 2 hubs"));
    let token = ClientFile::load(&cluster.admin_file)?.token.context("the demo has no admin token")?;
    let heading = format!(
        "Floodwatch: {} routers in {} regions send sFlow to {} collectors, which report to {} servers{zones}.\n\
         One router in each region lies. They all obey the controller's rules and mark what they drop, but for {}.\n\
         The operators' page is at {}/    Orders need the token {}\n\
         Commands take --config {}\n\
         Enter a server's number, from 0 to {}, to stop or start it. Ctrl-C stops everything.\n",
        fleet.vantages,
        fleet.regions,
        cluster.collectors.len(),
        fleet.servers,
        script.carrier.routers[leaking_router(&script.carrier).context("the demo has too few regions")?].name,
        cluster.client.servers()[0],
        token.expose(),
        cluster.admin_file.display(),
        fleet.servers - 1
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
    let typed = typed_lines();
    cluster.servers.iter_mut().for_each(|server| server.may_be_stopped = true);
    let story = Story::new(script, t0);
    let (teller, effects) = mpsc::channel();
    tokio::spawn(effects::keep_telling(cluster.client.clone(), teller));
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
        for line in actions.try_iter() {
            line.split(" is done: ")
                .skip(1)
                .try_for_each(|action| screen.tell(format!("controller: {action}")))?;
        }
        effects.try_iter().try_for_each(|line| screen.tell(line))?;
        for number in typed.try_iter().filter_map(|line| line.trim().parse::<usize>().ok()) {
            cluster.servers.get_mut(number).into_iter().for_each(|server| server.toggle());
        }
        screen.draw(cluster, &subscription)?;
    }
}

/// With the lines of its log.
fn start_controller(cluster: &Cluster) -> Result<(Child, mpsc::Receiver<String>)> {
    std::fs::write(cluster.stage.dir.join("rules.toml"), RULES)?;
    let mut command =
        children::floodwatch(["controller", "--name=demo", "--rules=rules.toml", "--state-dir=controller"]);
    let (log, stderr) = io::pipe()?;
    command.arg("--config").arg(&cluster.admin_file).current_dir(&cluster.stage.dir).stderr(stderr);
    Ok((Child::start("the controller".into(), &mut command)?, lines_of(log)))
}

fn lines_of(input: impl Read + Send + 'static) -> mpsc::Receiver<String> {
    let (sender, lines) = mpsc::channel();
    std::thread::spawn(move || {
        BufReader::new(input).lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
    });
    lines
}

/// A job in the background would be stopped if it read its terminal.
fn typed_lines() -> mpsc::Receiver<String> {
    let is_in_front =
        procfs::process::Process::myself().and_then(|me| me.stat()).is_ok_and(|me| me.tpgid == me.pgrp);
    if is_in_front || !io::stdin().is_terminal() { lines_of(io::stdin()) } else { lines_of(io::empty()) }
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

    fn draw(&mut self, cluster: &Cluster, subscription: &Subscription) -> Result<()> {
        let (board, now) = (subscription.board(), floodwatch_client::clock::now());
        self.story
            .on_statuses(&board.statuses(now), clock::now())
            .into_iter()
            .try_for_each(|line| self.tell(line))?;
        let (mut doing, table) = (
            self.story.truth(cluster.stage.scenario(), clock::now()),
            table::regions(board, board.statuses(now), &self.open, self.live),
        );
        for (number, _) in cluster.servers.iter().enumerate().filter(|(_, server)| server.is_stopped()) {
            write!(doing, "; you have stopped server {number}")?;
        }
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
