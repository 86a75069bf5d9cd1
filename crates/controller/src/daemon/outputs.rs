//! The outputs that the rules name, and the deliveries that are under way.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use smol_str::SmolStr;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::event::News;
use crate::output::Output;
use crate::plan::{Delivery, Failure};
use crate::relay::Identity;
use crate::rules::{Destination, Rules};

/// Lines for syslog that may be on their way. It is told of what other outputs did, as well as it can be.
const MOST_MENTIONS: usize = 1_000;

pub enum Outcome {
    Of(Box<Delivery>, Result<(), Failure>),
    /// That output has lost what it was told.
    Reset(SmolStr),
}

/// Each with the destination that it was made for. A dry run's have none.
pub type Built = BTreeMap<SmolStr, (Option<Destination>, Arc<Output>)>;

pub struct Outputs {
    /// Where relative paths start.
    folder: PathBuf,
    /// That of the state folder.
    pub place: [u64; 2],
    /// In a dry run, whether to print JSON.
    prints: Option<bool>,
    built: Built,
    flights: JoinSet<(Delivery, Result<(), Failure>)>,
    mentions: JoinSet<()>,
    /// An output resets at most once for each delivery, and those wait for this to be read.
    resets: (mpsc::UnboundedSender<SmolStr>, mpsc::UnboundedReceiver<SmolStr>),
    pub counts: BTreeMap<(SmolStr, bool), u64>,
}

impl Outputs {
    pub fn new(folder: PathBuf, prints: Option<bool>) -> Self {
        let (built, flights, mentions, counts) = Default::default();
        Self {
            folder,
            place: [0; 2],
            prints,
            built,
            flights,
            mentions,
            resets: mpsc::unbounded_channel(),
            counts,
        }
    }

    /// Checks every output, even in a dry run. Nothing changes until `install`.
    pub fn build(&self, rules: &Rules) -> Result<Built> {
        let mut built = Built::new();
        let known = self.built.values().find_map(|(_, output)| match &**output {
            Output::ExaBgp(own) => Some(own.identity.controller),
            _ => None,
        });
        let bgp =
            rules.profiles.iter().filter(|(_, own)| own.replaces).map(|(name, own)| (name, &own.receiver));
        // An output speaks only under identities that name it, so the relay recalls nothing of one that is gone.
        let controller = Identity::of_controller(self.place, Vec::from_iter(bgp));
        for (name, destination) in &rules.destinations {
            let (resets, own) = (self.resets.0.clone(), SmolStr::from(name));
            let output = match self.built.get(&own) {
                // Its connection tells when ExaBGP has lost its routes, so that must not lapse.
                Some((Some(old @ Destination::ExaBgp(_)), output))
                    if old == destination && known == Some(controller) =>
                {
                    output.clone()
                }
                _ => {
                    let identity = Identity::new(controller, name);
                    let output = Output::new(destination, &self.folder, identity, move || {
                        _ = resets.send(own.clone())
                    });
                    Arc::new(output.with_context(|| format!("in output.{name}"))?)
                }
            };
            built.insert(name.into(), (Some(destination.clone()), output));
        }
        let Some(json) = self.prints else { return Ok(built) };
        let printer =
            |name: &String| Output::DryRun { json, name: (rules.profiles.len() > 1).then(|| name.clone()) };
        Ok(rules.profiles.keys().map(|name| (name.into(), (None, Arc::new(printer(name))))).collect())
    }

    /// Returns the outputs that now lead elsewhere, or say things differently.
    pub fn install(&mut self, built: Built) -> Vec<SmolStr> {
        let old = std::mem::replace(&mut self.built, built);
        let has_changed = |(name, (new, output)): (&SmolStr, &(_, Arc<Output>))| {
            let is_bgp = matches!(**output, Output::ExaBgp(_));
            old.get(name).is_some_and(|(old, before)| old != new || (is_bgp && !Arc::ptr_eq(before, output)))
        };
        self.built.iter().filter(|&own| has_changed(own)).map(|(name, _)| name.clone()).collect()
    }

    /// It begins once `first` has completed.
    pub fn deliver(&mut self, delivery: Delivery, timeout: Duration, first: impl Future + Send + 'static) {
        let output = self.built[&delivery.output].1.clone();
        self.flights.spawn(async move {
            first.await;
            let outcome = output.deliver(&delivery.event, timeout).await;
            (delivery, outcome)
        });
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Outcome {
        let (delivery, outcome) = tokio::select! {
            biased;
            Some(output) = self.resets.1.recv() => return Outcome::Reset(output),
            Some(flown) = self.flights.join_next() => flown.expect("a delivery does not panic"),
        };
        let (output, news) = (&delivery.output, &delivery.event.news);
        *self.counts.entry((output.clone(), outcome.is_ok())).or_default() += 1;
        match &outcome {
            Err(Failure { why, .. }) => {
                tracing::warn!("{output} could not {news}, and will try again: {why}")
            }
            Ok(()) if delivery.event.repeat || self.prints.is_some() || matches!(news, News::Verdict(_)) => {}
            Ok(()) => {
                tracing::info!("{output} is done: {news}");
                self.mention(output, news);
            }
        }
        Outcome::Of(delivery.into(), outcome)
    }

    fn mention(&mut self, done_by: &SmolStr, news: &News) {
        while self.mentions.try_join_next().is_some() {}
        for (_, output) in self.built.values().filter(|(_, output)| matches!(**output, Output::Syslog(_))) {
            if self.mentions.len() >= MOST_MENTIONS {
                return tracing::warn!("syslog is too slow, and has missed a line");
            }
            let (output, done_by, news) = (output.clone(), done_by.clone(), news.clone());
            self.mentions.spawn(async move {
                if let Output::Syslog(syslog) = &*output
                    && let Err(error) = syslog.mention(&done_by, &news).await
                {
                    tracing::warn!("syslog has missed a line: {error:#}");
                }
            });
        }
    }

    /// This also kills any command that is still running.
    pub async fn stop(&mut self) {
        self.flights.shutdown().await;
    }
}
