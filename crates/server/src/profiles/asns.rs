//! Puts sources in autonomous systems by the operator's file, where the routers' exports do not.

use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ipnet::IpNet;
use serde::Deserialize;
use tokio::time::sleep;
use tracing::{info, warn};

use super::Profiles;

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

/// What routers write for an AS that they do not know (RFC 7300 and 7607), or that does not fit two bytes (RFC 6793).
pub(super) fn is_placeholder(asn: u32) -> bool {
    matches!(asn, 0 | 23_456 | 65_535 | u32::MAX)
}

impl Asns {
    fn load(path: &Path) -> Result<Self> {
        if path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("mmdb")) {
            let reader = maxminddb::Reader::open_readfile(path);
            return Ok(Self::Mmdb(reader.with_context(|| format!("cannot read {}", path.display()))?.into()));
        }
        Ok(Self::Origins(floodwatch_setup::read_origins(path)?))
    }

    pub(super) fn of(&self, address: IpAddr) -> Option<u32> {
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

impl Profiles {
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
}

/// A database of one node, laid out as maxmind.github.io/MaxMind-DB says. Each half of IPv4 has a record.
#[test]
fn an_mmdb_file_gives_the_number_in_either_form() {
    let text = |text: &str| [&[0x40 | text.len() as u8], text.as_bytes()].concat();
    let low = [vec![0xe1], text("autonomous_system_number"), vec![0xc2, 0xfb, 0xf4]].concat();
    let high = [vec![0xe1], text("asn"), text("AS64501")].concat();
    let metadata = [
        ("node_count", vec![0xc1, 1]),
        ("record_size", vec![0xa1, 24]),
        ("ip_version", vec![0xa1, 4]),
        ("database_type", text("ASN")),
        ("languages", vec![0, 4]),
        ("binary_format_major_version", vec![0xa1, 2]),
        ("binary_format_minor_version", vec![0xa0]),
        ("build_epoch", vec![1, 2, 1]),
        ("description", vec![0xe0]),
    ];
    let metadata = metadata.map(|(key, value)| [text(key), value].concat()).concat();
    let (node, dir) = ([0, 0, 17, 0, 0, 17 + low.len() as u8], tempfile::tempdir().unwrap());
    let (path, file) = (
        dir.path().join("asn.mmdb"),
        [&node[..], &[0; 16], &low, &high, b"\xab\xcd\xefMaxMind.com\xe9", &metadata].concat(),
    );
    std::fs::write(&path, &file).unwrap();
    let asns = Asns::load(&path).unwrap();
    assert_eq!(
        ["10.0.0.1", "192.0.2.1", "2001:db8::1"].map(|it| asns.of(it.parse().unwrap())),
        [Some(64_500), Some(64_501), None]
    );
    std::fs::write(&path, &file[..60]).unwrap();
    assert!(Asns::load(&path).is_err());
}
