//! `floodwatch demo`: a drill with a live table in place of a verdict on the run.

use std::collections::VecDeque;
use std::fmt::Write as _;
use std::io::{self, BufRead, BufReader, IsTerminal, Write};
use std::process::{ExitCode, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_audit::{Span, UnixUs};
use floodwatch_client::{Event, Subscription, table};
use floodwatch_model::verdict::{Ruling, Verdict};
use floodwatch_synth::scenario::Action;
use floodwatch_synth::{Scenario, TrueFlood};

use crate::children::{self, Child};
use crate::cli::seconds;
use crate::cluster::{Cluster, until_interrupted};
use crate::stage::{LOGS, Stage};
use crate::{clock, vantages};

const SCENARIO: &str = include_str!("demo.toml");
const FULL_SIZE: usize = 10_000;
/// The generator and the servers together then use about half of each core.
const VANTAGES_A_CORE: usize = 2_500;
const FRAME: Duration = Duration::from_millis(100);
const LOG_LINES: usize = 8;

#[derive(clap::Args)]
pub struct Options {
    /// Stop after this many seconds, warm-up included [default: at Ctrl-C]
    #[arg(long, value_name = "N", value_parser = seconds)]
    for_s: Option<Duration>,
    /// How many vantages [default: 10000, or as many as the machine can play]
    #[arg(long, value_name = "N")]
    vantages: Option<usize>,
}

pub fn run(options: &Options) -> Result<ExitCode> {
    let dir = tempfile::Builder::new().prefix("floodwatch-demo-").tempdir()?;
    let size = options.vantages.map_or_else(size_that_fits, Ok)?;
    let text = SCENARIO.replace("VANTAGES", &size.to_string());
    let scenario = Scenario::parse(&text)?;
    let limit = options.for_s.unwrap_or(Duration::from_secs_f64(scenario.duration_s));
    until_interrupted(async {
        let mut cluster = Cluster::start(dir.path(), &text, &scenario, vantages::A_PROCESS.get()).await?;
        tokio::time::timeout(limit, play(&mut cluster)).await.unwrap_or(Ok(()))
    })?;
    _ = say("\nThe demo has stopped, and left nothing behind.\n");
    Ok(ExitCode::SUCCESS)
}

fn size_that_fits() -> Result<usize> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let size = FULL_SIZE.min(cores * VANTAGES_A_CORE);
    if size < FULL_SIZE {
        let needed = FULL_SIZE.div_ceil(VANTAGES_A_CORE);
        say(&format!("{FULL_SIZE} vantages need {needed} cores. With {cores}, this demo runs {size}.\n"))?;
    }
    Ok(size)
}

fn say(text: &str) -> io::Result<()> {
    let mut out = io::stdout().lock();
    out.write_all(text.as_bytes()).and_then(|()| out.flush())
}

async fn play(cluster: &mut Cluster) -> Result<()> {
    let fleet = cluster.stage.scenario().fleet.clone();
    let heading = format!(
        "Floodwatch: {} servers, and {} vantages in {} regions. A quarter of the vantages lie.\n\
         The operators' page is at {}/    Ctrl-C stops everything.\n",
        fleet.servers,
        fleet.vantages,
        fleet.regions,
        cluster.stage.apis()[0]
    );
    say(&heading)?;
    let (live, started, mut said) = (io::stdout().is_terminal(), clock::now(), None);
    let warming = cluster.warm_up(|clear| {
        let state = (clock::now().since(started).as_secs(), clear);
        if said.replace(state) != Some(state) {
            let line = format!(
                "Vantages are learning what is normal: {} s, {clear} of {} regions clear",
                state.0, fleet.regions
            );
            _ = say(&if live { format!("\r{line}") } else { format!("{line}\n") });
        }
    });
    let t0 = warming.await?;
    let (_controller, actions) = start_controller(&cluster.stage)?;
    let floods = cluster.stage.world.floods().collect();
    let mut screen =
        Screen { heading, live, t0, floods, log: VecDeque::new(), doing: String::new(), shown: Vec::new() };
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
                    screen.tell_verdict(&verdict)?;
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
fn start_controller(stage: &Stage) -> Result<(Child, mpsc::Receiver<String>)> {
    let mut command = children::floodwatch(["controller", "--dry-run", "--hold-s=3"]);
    command.args(stage.apis().iter().map(|api| format!("--server={api}")));
    // The user's own settings are for a real cluster.
    for (name, _) in std::env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with("FLOODWATCH_"))
    {
        command.env_remove(name);
    }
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
    t0: UnixUs,
    floods: Vec<TrueFlood>,
    log: VecDeque<String>,
    doing: String,
    shown: Vec<floodwatch_model::status::Status>,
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

    fn raging(&self, now: UnixUs) -> impl Iterator<Item = (&TrueFlood, Span)> {
        let spans = self.floods.iter().map(|flood| (flood, Span::of(flood.spell, self.t0)));
        spans.filter(move |(_, span)| span.contains(now))
    }

    fn tell_verdict(&mut self, verdict: &Verdict) -> Result<()> {
        let (now, Verdict { region, seq, .. }) = (clock::now(), verdict);
        let onset = self.raging(now).find(|(flood, _)| flood.region == *region).map(|(_, span)| span.start);
        self.tell(match (verdict.status, onset) {
            (Ruling::Attack, Some(onset)) => {
                format!("{region} #{seq}: ATTACK, {} ms after the flood began", now.since(onset).as_millis())
            }
            (Ruling::Attack, None) => format!("{region} #{seq}: ATTACK"),
            (Ruling::Clear, _) => format!("{region} #{seq}: clear"),
        })
    }

    /// What the generator is doing, which the servers are not told.
    fn truth(&self, stage: &Stage, now: UnixUs) -> String {
        let flooded: Vec<_> = self.raging(now).map(|(flood, _)| flood.region.as_str()).collect();
        let mut text = match flooded.is_empty() {
            true => "no flood, though the liars claim one everywhere".to_owned(),
            false => format!("a flood in {}, which the liars deny", flooded.join(", ")),
        };
        for fault in &stage.scenario().faults {
            let mut spells = fault.schedule(stage.scenario().duration_s).spells();
            if spells.any(|spell| Span::of(spell, self.t0).contains(now)) {
                text += if fault.action == Action::Kill {
                    "; a server is dead"
                } else {
                    "; a region's vantages are down"
                };
            }
        }
        text
    }

    fn draw(&mut self, stage: &Stage, subscription: &Subscription) -> Result<()> {
        let (board, now) = (subscription.board(), floodwatch_client::clock::now());
        let (doing, table) = (self.truth(stage, clock::now()), table::render(board, now, self.live));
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
