//! Judges a run's records, and says what came of it.

use std::fmt;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_audit::{Record, Report, TimesToAlarm, Truth, UnixUs, audit};
use serde::Serialize;

use crate::excuses;
use crate::options::milliseconds;
use crate::plan::Plan;
use crate::records::{self, FaultLags, Generated, Junked, Part, RecordFile};
use crate::stage::Stage;
use crate::usage::Usage;

/// Lag beyond this is a noticeable part of a time to alarm.
const NOTABLE_LAG_MS: f64 = 10.0;

/// What the scenario cannot say about a run on real hosts.
#[derive(clap::Args, Default)]
pub struct Conditions {
    /// Servers failed at times that the scenario does not list. Times to alarm and availability are
    /// then measured but not demanded, and a clear may come late; the four safety checks still bind
    #[arg(long)]
    outside_faults: bool,
    /// How far apart the clocks of the hosts of vantages and readers may be
    #[arg(long, value_name = "MS", default_value = "0", value_parser = milliseconds)]
    host_skew_ms: Duration,
}

#[derive(Serialize)]
pub struct Summary {
    held: bool,
    duration_s: f64,
    readers: usize,
    time_to_alarm: Option<TimesToAlarm>,
    wrong_verdicts: usize,
    /// From t0 to the end. Empty if the servers were not this process's children.
    pub servers: Vec<Usage>,
    pub collectors: Vec<Usage>,
    generator: Generated,
    fault_lag_ms: f64,
    junk: Junked,
    #[serde(flatten)]
    report: Report,
}

impl Summary {
    /// `paths` are records, or folders of them.
    pub fn judge(stage: &Stage, paths: &[PathBuf], conditions: &Conditions) -> Result<Self> {
        let (mut t0, mut record, mut lags) = (None, Record::default(), FaultLags::default());
        let (mut generator, mut junk) = (Generated::default(), Junked::default());
        for path in paths.iter().map(|path| records::find(path)).collect::<Result<Vec<_>>>()?.concat() {
            let (file, path) = (RecordFile::read(&path)?, path.display());
            ensure!(*t0.get_or_insert(file.t0) == file.t0, "{path} is from a run with another t0");
            match file.part {
                Part::Readers(part) => ensure!(record.merge(part), "{path} is damaged, or repeats a reader"),
                Part::Vantages(part) => generator.add(part),
                Part::Junk(part) => junk.add(part),
                Part::FaultLags(part) => lags = part,
            }
        }
        let t0 = t0.context("there are no records")?;
        ensure!(record.has_histories(), "the record of reader 0, which holds the histories, is missing");
        let traffic_lag = Duration::try_from_secs_f64(generator.lag_max_ms / 1e3).unwrap_or_default();
        let report = audit(&record, &Truth { traffic_lag, ..truth(stage, t0, conditions, &lags) });
        Ok(Self {
            held: report.broken.is_empty(),
            duration_s: stage.scenario().duration_s,
            readers: record.readers(),
            time_to_alarm: report.times_to_alarm(),
            wrong_verdicts: report.wrong_verdicts(),
            servers: Vec::new(),
            collectors: Vec::new(),
            generator,
            fault_lag_ms: lags.longest.as_secs_f64() * 1e3,
            junk,
            report,
        })
    }

    /// Returns the exit code that it calls for.
    pub fn print(&self, json: bool) -> Result<ExitCode> {
        let text = if json { serde_json::to_string(self)? } else { self.to_string() };
        writeln!(std::io::stdout(), "{text}")?;
        Ok(if self.held { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn truth(stage: &Stage, t0: UnixUs, conditions: &Conditions, lags: &FaultLags) -> Truth {
    let mut truth = Truth {
        reader_skew: conditions.host_skew_ms,
        fault_lag: lags.longest,
        ..Truth::of(&stage.world, t0)
    };
    excuses::add_to(&mut truth, &Plan::new(&stage.world, stage.topology(), t0), &stage.scenario().fleet);
    if let Some(script) = stage.script() {
        script.add_to(&mut truth, t0);
        excuses::add_collectors_to(
            &mut truth,
            &Plan::of_collectors(stage.scenario(), t0),
            &script.carrier,
            lags,
        );
    }
    if conditions.outside_faults {
        truth.allow_unlisted_faults(stage.server_count());
    }
    truth
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { report, generator, junk, readers, duration_s, .. } = self;
        match self.time_to_alarm {
            Some(TimesToAlarm { p50_ms, p99_ms, max_ms }) => writeln!(
                f,
                "time to alarm   p50 {p50_ms:.0} ms, p99 {p99_ms:.0} ms, max {max_ms:.0} ms, \
                 over {} floods, at the slowest of {readers} readers",
                report.onsets.len()
            )?,
            None => writeln!(f, "time to alarm   no flood was timed")?,
        }
        if report.untimed_onsets > 0 {
            writeln!(f, "                {} more began while an alarm was open", report.untimed_onsets)?;
        }
        if report.victims > 0 {
            writeln!(f, "victims named   {} of {}", report.victims_named, report.victims)?;
        }
        let (wrong, Report { verdicts, attacks, .. }) = (self.wrong_verdicts, report);
        writeln!(f, "wrong verdicts  {wrong} ({verdicts} were shown, with {attacks} attacks)")?;
        writeln!(f, "availability    {:.2}%", (report.availability * 1e4).floor() / 1e2)?;
        for (role, daemons) in [("servers", &self.servers), ("collectors", &self.collectors)] {
            if !daemons.is_empty() {
                describe_daemons(f, role, daemons, *duration_s)?;
            }
        }
        if generator.processes > 0 {
            generator.describe(f, *duration_s)?;
        }
        if self.fault_lag_ms > NOTABLE_LAG_MS {
            writeln!(f, "fault lag       max {:.1} ms", self.fault_lag_ms)?;
        }
        if junk.planned > 0 {
            let share = junk.sent as f64 / junk.planned as f64 * 1e2;
            writeln!(f, "junk            {} datagrams sent, {share:.1}% of the plan", junk.sent)?;
        }
        write!(f, "{report}{}", if self.held { "all promises held" } else { "promises were broken" })
    }
}

fn describe_daemons(
    f: &mut fmt::Formatter<'_>,
    role: &str,
    daemons: &[Usage],
    duration_s: f64,
) -> fmt::Result {
    let Usage { cpu_s, waited_s, peak_memory_mb } =
        daemons.iter().copied().fold(Usage::default(), Usage::and);
    let most_s = daemons.iter().map(|daemon| daemon.cpu_s).fold(0.0, f64::max);
    let [all, most, waited] = [cpu_s, most_s, waited_s].map(|seconds| seconds / duration_s);
    writeln!(f, "{role:16}{all:.2} cores in all; each at most {most:.2} cores and {peak_memory_mb:.0} MB")?;
    if waited > all {
        writeln!(
            f,
            "                the machine was busy: on average, {waited:.1} of their threads waited for a core"
        )?;
    }
    Ok(())
}

impl Generated {
    fn describe(&self, f: &mut fmt::Formatter<'_>, duration_s: f64) -> fmt::Result {
        let Self { vantages, processes, unsent, lag_p99_ms, lag_max_ms, .. } = *self;
        let [datagrams, notes, cores] =
            [self.datagrams as f64, self.notes as f64, self.cpu_s].map(|n| n / duration_s);
        writeln!(f, "generator       {vantages} vantages in {processes} processes, on {cores:.2} cores")?;
        writeln!(f, "                {datagrams:.0} datagrams/s out, {notes:.0} notes/s in")?;
        writeln!(f, "generator lag   p99 {lag_p99_ms:.1} ms, max {lag_max_ms:.1} ms")?;
        if lag_p99_ms > NOTABLE_LAG_MS || unsent > 0 {
            writeln!(
                f,
                "                it was overloaded ({unsent} datagrams unsent), which counts against the servers"
            )?;
        }
        Ok(())
    }
}
