//! The outputs that are sent events, and the deliveries that are under way.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_client::Client;
use floodwatch_model::mitigation::Order;
use smol_str::SmolStr;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use super::order_log::obeyed_by;
use crate::delivery::{Delivery, Failure};
use crate::event::News;
use crate::output::{Mention, Output};
use crate::plan::Plan;
use crate::rules::Rules;
use crate::threads;

/// Batches of lines for syslog that may be on their way. It is told of what other outputs did, as well as it can be.
const MAX_MENTIONS: usize = 1_000;
/// Each makes some 10,000 requests a second. In a pool whose threads share their work, a request spends a third of its
/// time waking them. The plan keeps a core to itself.
const MOST_WEBHOOK_THREADS: usize = 2;

type Outcome = (Delivery, Result<(), Failure>);
pub type Built = BTreeMap<SmolStr, Arc<Output>>;

pub struct Outputs {
    /// Where relative paths start.
    pub folder: PathBuf,
    /// In a dry run, whether to print JSON.
    prints: Option<bool>,
    built: Built,
    flights: JoinSet<Outcome>,
    webhook_threads: Vec<Handle>,
    mentions: JoinSet<()>,
    /// The deliveries so far, by output and by whether they succeeded.
    pub counts: BTreeMap<(SmolStr, bool), u64>,
}

impl Outputs {
    pub fn new(folder: PathBuf, prints: Option<bool>) -> Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Ok(Self {
            folder,
            prints,
            built: Built::new(),
            flights: JoinSet::new(),
            webhook_threads: (0..(cores - 1).clamp(1, MOST_WEBHOOK_THREADS))
                .map(|_| threads::dedicated("webhooks"))
                .collect::<Result<_>>()?,
            mentions: JoinSet::new(),
            counts: BTreeMap::new(),
        })
    }

    /// Checks every output, even in a dry run. Nothing changes until `install`.
    pub fn build(&self, rules: &Rules, server: &str) -> Result<Built> {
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
    pub fn deliver(
        &mut self,
        delivery: Delivery,
        client: Client,
        timeout: Duration,
        first: impl Future + Send + 'static,
    ) {
        let output = self.built[&delivery.output].clone();

        self.webhook_threads.rotate_left(1);
        let runtime = if let Output::Webhook(_) = *output {
            self.webhook_threads[0].clone()
        } else {
            Handle::current()
        };
        let flight = async move {
            first.await;
            let outcome = output.deliver(&delivery.event, &client, timeout).await;
            (delivery, outcome)
        };
        self.flights.spawn_on(flight, &runtime);
    }

    /// Safe to cancel. Give it to `ended`.
    pub async fn next(&mut self) -> Option<Outcome> {
        Some(self.flights.join_next().await?.expect("a delivery does not panic"))
    }

    /// All the deliveries that have ended, beginning with one from `next`.
    pub fn ended(&mut self, first: Option<Outcome>, orders: &[Order]) -> Vec<Outcome> {
        let others =
            std::iter::from_fn(|| Some(self.flights.try_join_next()?.expect("a delivery does not panic")));
        let outcomes = Vec::from_iter(first.into_iter().chain(others));
        outcomes.iter().for_each(|outcome| self.count(outcome, orders));
        outcomes
    }

    fn count(&mut self, (Delivery { output, event, .. }, outcome): &Outcome, orders: &[Order]) {
        match outcome {
            Ok(()) if !event.repeat && self.prints.is_none() && event.news.route().is_some() => {
                self.on_delivered(vec![(output.clone(), event.news.clone())], orders);
            }
            _ => *self.counts.entry((output.clone(), outcome.is_ok())).or_default() += 1,
        }
        if let Err(Failure { why, .. }) = outcome {
            tracing::warn!("{output} could not {}, and will try again: {why}", event.news);
        }
    }

    /// Counts and logs the routes that have been announced or withdrawn, each with its output's name.
    pub fn on_delivered(&mut self, delivered: Vec<(SmolStr, News)>, orders: &[Order]) {
        for (output, news) in &delivered {
            *self.counts.entry((output.clone(), true)).or_default() += 1;
            tracing::info!("{output} is done: {news}");
        }
        let mention = |(output, news)| {
            let order = obeyed_by(&news, orders).map(|order| (order.id, order.by.clone()));
            Mention::Done { output, news, order }
        };
        if self.has_syslog() {
            self.mention(delivered.into_iter().map(mention).collect());
        }
    }

    pub fn has_syslog(&self) -> bool {
        self.built.values().any(|output| matches!(**output, Output::Syslog(_)))
    }

    pub fn mention(&mut self, mentions: Arc<[Mention]>) {
        while self.mentions.try_join_next().is_some() {}
        let syslogs = self.built.values().filter(|output| matches!(***output, Output::Syslog(_)));
        for output in syslogs.filter(|_| !mentions.is_empty()) {
            if self.mentions.len() >= MAX_MENTIONS {
                return tracing::warn!("syslog is too slow, and has missed a line");
            }
            let (output, mentions) = (output.clone(), mentions.clone());
            self.mentions.spawn(async move {
                let Output::Syslog(syslog) = &*output else { return };
                for mention in mentions.iter() {
                    if let Err(error) = syslog.mention(mention).await {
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
