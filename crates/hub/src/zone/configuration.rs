//! Keeps a copy of the zone's configuration. The hub needs its tokens and its roster, and a rebuilt zone needs all of it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_config::{Configuration, Inventory, Parcel, TokenEntry};
use floodwatch_ledger::LedgerId;
use floodwatch_model::topology::Topology;
use floodwatch_server::shared::replica::{self, VersionTokens};
use floodwatch_tables::Blob;
use reqwest::Method;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{info, warn};

use super::Zone;
use super::driver::Input;
use crate::merge::{View, ZoneView};

/// Enough for a million prefixes on a long and slow link.
const FETCH_WITHIN: Duration = Duration::from_secs(120);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

/// One version.
pub struct Known {
    pub configuration: Configuration,
    pub topology: Arc<Topology>,
}

impl Known {
    /// Most versions change only prefixes, and then the roster of `last` need not be checked again.
    pub(super) fn of(configuration: Configuration, last: Option<&Self>) -> Result<Self> {
        let tables = configuration.in_force();
        let alike = last.filter(|last| last.configuration.in_force().differ_only_in_prefixes(tables));
        let topology = alike.and_then(|last| last.topology.with_prefixes(&tables.prefixes));
        let topology =
            topology.map_or_else(|| configuration.topology(), Ok)?.with_version(configuration.version());
        Ok(Self { topology: topology.into(), configuration })
    }
}

impl Zone {
    pub(super) fn on_version(&self, ledger: LedgerId, version: u64) {
        self.heard_version.send_if_modified(|heard| {
            let is_news = heard.is_none_or(|last| last.0 != ledger || last.1 < version);
            *heard = is_news.then_some((ledger, version)).or(*heard);
            is_news
        });
    }

    pub(super) fn on_tokens(&self, ledger: LedgerId, tokens: Option<VersionTokens>) {
        self.heard_tokens.send_if_modified(|heard| {
            let is_later = |last: &VersionTokens| tokens.as_ref().is_some_and(|it| it.version > last.version);
            let is_news =
                heard.as_ref().map_or(tokens.is_some(), |last| last.0 != ledger || is_later(&last.1));
            if is_news {
                *heard = tokens.map(|tokens| (ledger, tokens));
            }
            is_news
        });
    }

    /// The newest that the hub has, from the copy of the configuration or from a read.
    pub fn tokens(&self) -> Option<VersionTokens> {
        let copied = self.known.borrow().as_ref().map(|known| VersionTokens {
            version: known.configuration.version(),
            revision: known.configuration.revision(),
            tokens: known.configuration.in_force().tokens.clone(),
        });
        let heard = self.heard_tokens.borrow().as_ref().map(|(_, tokens)| tokens.clone());
        copied.into_iter().chain(heard).max_by_key(|it| it.version)
    }

    /// Whether the hub had later tokens before its restart, could not save them, and has not heard the zone's since.
    pub fn are_tokens_outdated(&self) -> bool {
        let copied = self.known.borrow().as_ref().map_or(0, |known| known.configuration.revision());
        self.heard_tokens.borrow().is_none() && copied < self.saver.tokens_revision()
    }

    /// Notes on the disk which revision last changed the tokens. A rebuilt zone may have gone back to an earlier one.
    pub(super) async fn keep_noting_tokens(self: Arc<Self>, mut last: Option<VersionTokens>) {
        let (mut known, mut heard) = (self.known.subscribe(), self.heard_tokens.subscribe());
        loop {
            if let Some(next) = self.tokens().filter(|_| !self.are_tokens_outdated()) {
                if next.revision < self.saver.tokens_revision()
                    || last.is_none_or(|last| last.tokens != next.tokens)
                {
                    self.saver.note_tokens_revision(next.revision);
                }
                last = Some(next);
            }
            tokio::select! {
                _ = known.changed() => {}
                _ = heard.changed() => {}
            }
        }
    }

    /// Whether the tokens of the copy, or those of a read, pass the test.
    pub fn any_tokens(&self, test: impl Fn(&[TokenEntry]) -> bool) -> bool {
        self.known.borrow().as_ref().is_some_and(|known| test(&known.configuration.in_force().tokens))
            || self.heard_tokens.borrow().as_ref().is_some_and(|(_, heard)| test(&heard.tokens))
    }

    /// The configuration, once it has every change that the hub had heard of at the call. That may be never.
    pub async fn known_by_now(&self, view: &ZoneView) -> Arc<Known> {
        let (version, mut known) = (self.newest_version(view), self.known.subscribe());
        let has_it = known.wait_for(|it| it.as_ref().is_some_and(|it| it.configuration.version() >= version));
        has_it.await.ok().and_then(|known| known.clone()).expect("the zone holds the sender")
    }

    pub fn newest_version(&self, view: &ZoneView) -> u64 {
        let heard =
            self.heard_version.borrow().filter(|heard| view.feed.ledger().is_none_or(|own| own == heard.0));
        view.feed.config_version().max(heard.map_or(0, |(_, version)| version))
    }

    pub(super) async fn keep_configuration(self: Arc<Self>, mut views: watch::Receiver<Arc<View>>) {
        // The ledger whose log has named the version that the hub has. A rebuilt zone may have gone back to an earlier one.
        let (mut named_by, mut last_complaint) = (None, String::new());
        let mut heard = self.heard_version.subscribe();
        loop {
            let view = views.borrow_and_update().zones[self.index].clone();
            let held = self.known.borrow().clone();
            let own = held.as_ref().map(|held| &held.configuration);
            if own.map(Configuration::digest) == view.configuration_digest {
                named_by = view.feed.ledger();
            }
            let may_go_back = view.feed.is_confirmed() && named_by != view.feed.ledger();
            if may_go_back || own.map_or(0, Configuration::version) < self.newest_version(&view) {
                match self.fetch(held, &view, may_go_back).await.map_err(|why| format!("{why:#}")) {
                    Ok(()) => continue,
                    Err(why) if why == last_complaint || !view.feed.is_confirmed() => {}
                    Err(why) => {
                        warn!("cannot fetch the configuration of zone {} yet: {why}", self.name);
                        last_complaint = why;
                    }
                }
                sleep(PAUSE_AFTER_FAILURE).await;
                continue;
            }
            tokio::select! {
                changed = views.changed() => if changed.is_err() { return },
                _ = heard.changed() => {}
            }
        }
    }

    async fn fetch(
        self: &Arc<Self>,
        held: Option<Arc<Known>>,
        view: &ZoneView,
        may_go_back: bool,
    ) -> Result<()> {
        let inventory = Inventory::of(held.iter().flat_map(|held| held.configuration.blobs()));
        let request =
            self.own_request(Method::POST, replica::CONFIGURATION, Blob::encode(&inventory).bytes().clone());
        let reply = self.ask_any(&request, FETCH_WITHIN).await.context("no server answers")?;
        ensure!(reply.status.is_success(), "{}", reply.complaint());
        let (zone, named) = (self.clone(), view.configuration_digest.filter(|_| may_go_back));
        let take = move || {
            let own: Vec<_> = held.iter().map(|held| held.configuration.clone()).collect();
            let fetched = Blob::from(reply.body).decode::<Parcel>()?.open(&own)?;
            let is_later = own.iter().all(|own| own.version() < fetched.version());
            ensure!(
                is_later || Some(fetched.digest()) == named,
                "the server has yet to take the newest version"
            );
            let known = Arc::new(Known::of(fetched, held.as_deref())?);
            zone.known.send_replace(Some(known.clone()));
            zone.saver.save(known.configuration.clone(), None);
            anyhow::Ok(known)
        };
        let known = spawn_blocking(take).await??;
        info!("zone {} runs version {} of its configuration", self.name, known.configuration.version());
        _ = self.inputs.send(Input::Topology(known.topology.clone())).await;
        self.reroute(None)
    }
}
