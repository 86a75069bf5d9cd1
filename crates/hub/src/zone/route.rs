//! The way to a zone's members. The hub's file names the first ones, and the zone's configuration any later ones.

use std::sync::Arc;

use anyhow::Result;
use floodwatch_client::Client;
use floodwatch_config::{ClusterFile, Secret, ZoneEntry};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tracing::info;

use super::Zone;
use super::reads::{Contact, MOST_UNANSWERED};

pub struct Route {
    settings: Settings,
    /// It has no token, since a request for a caller carries the caller's.
    pub client: Client,
    /// It has the hub's token.
    pub own_client: Client,
    pub contact: Mutex<Contact>,
    /// For each server, the room for reads that it has yet to answer.
    pub rooms: Vec<Arc<Semaphore>>,
}

#[derive(PartialEq)]
struct Settings {
    servers: Vec<String>,
    authorities: Vec<String>,
    token: Secret,
}

impl Settings {
    fn of(entry: &ZoneEntry, in_force: Option<&ClusterFile>) -> Self {
        let changed = in_force
            .filter(|file| entry.members_mark.as_ref().is_some_and(|mark| *mark != file.members_mark()));
        // A file that is ahead of the configuration names members that are about to come.
        let listed =
            entry.servers.iter().filter(|_| changed.is_none_or(|file| file.revision <= entry.revision));
        let mut servers: Vec<_> = listed.map(ToString::to_string).collect();
        for member in changed.into_iter().flat_map(ClusterFile::members_apis).map(ToString::to_string) {
            servers.extend((!servers.contains(&member)).then_some(member));
        }
        let authorities =
            entry.ca.iter().chain(in_force.and_then(|file| file.ca.as_ref())).cloned().collect();
        Self { servers, authorities, token: entry.token.clone() }
    }
}

impl Route {
    pub fn new(entry: &ZoneEntry, in_force: Option<&ClusterFile>) -> Result<Self> {
        let settings = Settings::of(entry, in_force);
        let Settings { servers, authorities, token } = &settings;
        let ca = (!authorities.is_empty()).then(|| authorities.join("\n"));
        let connect = |token| Client::new(servers, token, ca.as_deref().map(str::as_bytes));
        Ok(Self {
            client: connect(None)?,
            own_client: connect(Some(token.expose()))?,
            contact: Contact::new(servers.len()).into(),
            rooms: servers.iter().map(|_| Semaphore::new(MOST_UNANSWERED).into()).collect(),
            settings,
        })
    }

    pub fn token(&self) -> &str {
        self.settings.token.expose().trim()
    }
}

impl Zone {
    pub(super) fn route(&self) -> Arc<Route> {
        self.route.borrow().clone()
    }

    /// Call it when the zone's configuration has changed, or with the entry of a file that was read again.
    pub fn reroute(&self, reloaded: Option<&ZoneEntry>) -> Result<()> {
        let (mut entry, known) = (self.entry.lock(), self.known.borrow().clone());
        let (wanted, in_force) =
            (reloaded.unwrap_or(&entry).clone(), known.as_ref().map(|it| &**it.configuration.in_force()));
        if Settings::of(&wanted, in_force) != self.route().settings {
            let route = Route::new(&wanted, in_force)?;
            info!("zone {} is now followed at {}", self.name, route.client.servers().join(", "));
            self.route.send_replace(route.into());
            self.is_read_wanted.notify_one();
        }
        *entry = wanted;
        Ok(())
    }
}
