//! Puts sources in autonomous systems by the operator's file, where the routers' exports do not.

use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_telemetry::subscriber::Gathered;
use ipnet::IpNet;
use serde::Deserialize;
use tokio::time::sleep;
use tracing::{info, warn};

use super::Telemetry;

const LOOK_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) enum Asns {
    #[default]
    None,
    Mmdb(Box<maxminddb::Reader<Vec<u8>>>),
    /// Each prefix of a routing table with its origin, sorted.
    Origins(Vec<(IpNet, u32)>),
}

/// MaxMind and DB-IP write the first field. IPinfo writes the second, as `AS64500`.
#[derive(Deserialize)]
struct Record {
    autonomous_system_number: Option<u32>,
    asn: Option<String>,
}

impl Asns {
    fn load(path: &Path) -> Result<Self> {
        if path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("mmdb")) {
            let reader = maxminddb::Reader::open_readfile(path);
            return Ok(Self::Mmdb(reader.with_context(|| format!("cannot read {}", path.display()))?.into()));
        }
        Ok(Self::Origins(floodwatch_setup::read_origins(path)?))
    }

    fn of(&self, address: IpAddr) -> Option<u32> {
        match self {
            Self::None => None,
            Self::Mmdb(reader) => {
                let record: Record = reader.lookup(address).ok()?.decode().ok()??;
                record.autonomous_system_number.or_else(|| record.asn?.trim_start_matches("AS").parse().ok())
            }
            Self::Origins(origins) => std::iter::successors(Some(IpNet::from(address)), IpNet::supernet)
                .find_map(|net| Some(origins[origins.binary_search_by_key(&net, |it| it.0).ok()?].1)),
        }
    }
}

impl Telemetry {
    /// The file is read again whenever it changes. One that cannot be read leaves the last table in use.
    pub(super) async fn keep_loading_asns(self: Arc<Self>) {
        let mut loaded = None;
        loop {
            let config = self.config();
            let path = config
                .cluster
                .profiles
                .asn_file
                .as_ref()
                .map(|it| floodwatch_config::folder_of(&config.path).join(it));
            let load = move |own: &Self| {
                let file = path.map(|path| (path.metadata().and_then(|it| it.modified()).ok(), path));
                match &file {
                    _ if file == loaded => {}
                    None => *own.asns.lock() = Arc::default(),
                    Some((_, path)) => match Asns::load(path) {
                        Ok(asns) => {
                            *own.asns.lock() = asns.into();
                            info!("sources are put in autonomous systems by {}", path.display());
                        }
                        Err(why) => warn!("profiles may lack autonomous systems: {why:#}"),
                    },
                }
                file
            };
            loaded = self.blocking(load).await;
            sleep(LOOK_EVERY).await;
        }
    }

    pub(super) fn with_asns(&self, mut gathered: Gathered) -> Gathered {
        let asns = self.asns.lock().clone();
        let unknown =
            gathered.profile.sightings.iter_mut().map(|it| &mut it.header).filter(|header| header.asn == 0);
        unknown.for_each(|header| header.asn = asns.of(header.source).unwrap_or(0));
        gathered
    }
}
