//! The outputs that are sent events, and the deliveries that are under way.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_client::Client;
use smol_str::SmolStr;
use tokio::task::JoinSet;

use crate::delivery::{Delivery, Failure};
use crate::event::News;
use crate::output::Output;
use crate::plan::Plan;
use crate::rules::Rules;

/// Batches of lines for syslog that may be on their way. It is told of what other outputs did, as well as it can be.
const MAX_MENTIONS: usize = 1_000;

pub type Built = BTreeMap<SmolStr, Arc<Output>>;

pub struct Outputs {
    /// Where relative paths start.
    folder: PathBuf,
    /// In a dry run, whether to print JSON.
    prints: Option<bool>,
    built: Built,
    flights: JoinSet<(Delivery, Result<(), Failure>)>,
    mentions: JoinSet<()>,
    /// The deliveries so far, by output and by whether they succeeded.
    pub counts: BTreeMap<(SmolStr, bool), u64>,
}

impl Outputs {
    pub fn new(folder: PathBuf, prints: Option<bool>) -> Self {
        Self {
            folder,
            prints,
            built: Built::new(),
            flights: JoinSet::new(),
            mentions: JoinSet::new(),
            counts: BTreeMap::new(),
        }
    }

    /// Checks every output, even in a dry run. Nothing changes until `install`.
    pub fn build(&self, rules: &Rules, client: &Client) -> Result<Built> {
        let server = client.servers().first().map_or("", String::as_str);
        let mut built = Built::new();
        for (name, destination) in &rules.destinations {
            let output = Output::new(destination, &self.folder, server)
                .with_context(|| format!("in output.{name}"))?;
            built.extend(output.map(|output| (name.clone(), Arc::new(output))));
        }
        let Some(json) = self.prints else { return Ok(built) };
        let printer = |name: &SmolStr| Output::DryRun {
            json,
            name: (rules.profiles.len() > 1).then(|| name.to_string()),
        };
        Ok(rules.profiles.keys().map(|name| (name.clone(), Arc::new(printer(name)))).collect())
    }

    /// Adds the former outputs that the plan is still draining.
    pub fn install(&mut self, built: Built, plan: &Plan) {
        self.built = built;
        for (name, destination) in
            plan.destinations().filter(|(name, _)| !plan.rules().profiles.contains_key(*name))
        {
            let output = match self.prints {
                Some(json) => Some(Output::DryRun { json, name: Some(name.to_string()) }),
                None => Output::new(destination, &self.folder, "")
                    .unwrap_or_else(|error| Some(Output::Unusable(format!("{error:#}")))),
            };
            self.built.extend(output.map(|output| (name.clone(), Arc::new(output))));
        }
    }

    /// It begins once `first` has completed.
    pub fn deliver(&mut self, delivery: Delivery, timeout: Duration, first: impl Future + Send + 'static) {
        let output = self.built[&delivery.output].clone();
        self.flights.spawn(async move {
            first.await;
            let outcome = output.deliver(&delivery.event, timeout).await;
            (delivery, outcome)
        });
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Option<(Delivery, Result<(), Failure>)> {
        let (delivery, outcome) = self.flights.join_next().await?.expect("a delivery does not panic");
        let (output, news) = (&delivery.output, &delivery.event.news);
        match &outcome {
            Ok(()) if !delivery.event.repeat && self.prints.is_none() && news.route().is_some() => {
                self.on_delivered(vec![(output.clone(), news.clone())]);
            }
            _ => *self.counts.entry((output.clone(), outcome.is_ok())).or_default() += 1,
        }
        if let Err(Failure { why, .. }) = &outcome {
            tracing::warn!("{output} could not {news}, and will try again: {why}");
        }
        Some((delivery, outcome))
    }

    /// Counts and logs the routes that have been announced or withdrawn, each with its output's name.
    pub fn on_delivered(&mut self, delivered: Vec<(SmolStr, News)>) {
        for (output, news) in &delivered {
            *self.counts.entry((output.clone(), true)).or_default() += 1;
            tracing::info!("{output} is done: {news}");
        }
        while self.mentions.try_join_next().is_some() {}
        let delivered = Arc::new(delivered);
        let syslogs = self.built.values().filter(|output| matches!(***output, Output::Syslog(_)));
        for output in syslogs.filter(|_| !delivered.is_empty()) {
            if self.mentions.len() >= MAX_MENTIONS {
                return tracing::warn!("syslog is too slow, and has missed a line");
            }
            let (output, delivered) = (output.clone(), delivered.clone());
            self.mentions.spawn(async move {
                let Output::Syslog(syslog) = &*output else { return };
                for (done_by, news) in delivered.iter() {
                    if let Err(error) = syslog.mention(done_by, news).await {
                        tracing::warn!("syslog has missed a line: {error:#}");
                    }
                }
            });
        }
    }

    /// This also kills any command that is still running.
    pub async fn stop(&mut self) {
        self.flights.shutdown().await;
    }
}
