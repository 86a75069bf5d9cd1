//! Issues the files of the hubs and of their clients. All that is in them follows from `zones.toml` and the zones'
//! own folders, but for the hubs' certificates.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwatch_config::{
    CertificateFiles, ClientFile, ClusterFile, HubEntry, HubFile, InitialTokens, MAX_ZONES, Role, Secret,
    ServerEntry, TokenDigest, TokenEntry, TokenName, Version, ZoneEntry, make_private_folder, read_toml,
    replace, replace_durably, write_toml,
};
use floodwatch_model::names::ZoneName;

use super::ZonedFolder;
use crate::Deployment;
use crate::authority::Authority;
use crate::secrets::random_token;
use crate::tokens::write_or_remove;

/// The hubs have an authority of their own, so that no zone's rotation reaches their readers.
const HUB_SECRETS: &str = "hub-secrets.toml";
/// Of one zone: a change a second for thirty years.
const MOST_VERSIONS: u64 = 1_000_000_000;

fn token_name(hub: &HubEntry) -> Result<TokenName> {
    Ok(format!("hub-{}", hub.name).parse()?)
}

/// Who vouches for the hubs' certificates.
enum Trust {
    /// All are on loopback.
    NoTls,
    Own(Authority),
    /// PEM text.
    Company(String),
}

impl Trust {
    fn ca(&self) -> Option<String> {
        match self {
            Self::NoTls => None,
            Self::Own(authority) => Some(authority.certificate.clone()),
            Self::Company(ca) => Some(ca.clone()),
        }
    }
}

impl ZonedFolder {
    /// Brings them up to date with the zones' addresses, authorities and tokens.
    pub fn issue(&self) -> Result<()> {
        let open = |(zone, dir): (_, PathBuf)| Ok((zone, Deployment::open(&dir)?));
        let zones: Vec<_> = self.zones().map(open).collect::<Result<_>>()?;
        let trust = self.trust(&zones[0].1)?;
        let earlier = Vec::from_iter(self.hub_paths().filter_map(|path| read_toml::<HubFile>(&path).ok()));
        let (places, version_base) = (self.places(&earlier), self.version_base(&earlier));
        for hub in &self.file.hubs {
            match zones
                .iter()
                .zip(&places)
                .map(|((name, zone), &place)| zone_entry(hub, name, place, zone))
                .collect()
            {
                Ok(entries) => self.write_hub(hub, initial_tokens(&zones)?, entries, version_base, &trust)?,
                // Its token has been revoked, which must not hold up the clients' files.
                Err(why) => writeln!(io::stderr(), "note: {why}")?,
            }
        }
        let for_browsers = match &trust {
            Trust::Own(authority) => {
                let servers: Vec<_> = self.file.hubs.iter().map(as_server).collect::<Result<_>>()?;
                Some(authority.for_browsers(&servers)?)
            }
            other => other.ca(),
        };
        for_browsers.iter().try_for_each(|ca| replace(&self.dir.join("ca.pem"), ca.as_bytes()))?;
        self.write_clients(&trust)
    }

    /// Each zone keeps the one that the hubs' files have for it, and a new zone gets one that none had.
    fn places(&self, files: &[HubFile]) -> Vec<Option<usize>> {
        let known = |zone: &ZoneName| files.iter().find_map(|file| file.place_of(zone));
        let taken =
            Vec::from_iter(files.iter().flat_map(|file| &file.zones).filter_map(|zone| known(&zone.name)));
        let mut free = (0..MAX_ZONES).filter(|place| !taken.contains(place));
        self.file.zones.iter().map(|zone| known(zone).or_else(|| free.next())).collect()
    }

    fn version_base(&self, files: &[HubFile]) -> u64 {
        let removed =
            |file: &HubFile| file.zones.iter().filter(|zone| !self.file.zones.contains(&zone.name)).count();
        files.iter().map(|file| file.version_base + MOST_VERSIONS * removed(file) as u64).max().unwrap_or(0)
    }

    /// Gives each hub a token for this zone alone.
    pub(super) fn admit_hubs(&self, cluster: &mut ClusterFile) -> Result<Vec<(TokenName, Secret)>> {
        let mut tokens = Vec::new();
        for hub in &self.file.hubs {
            let (name, token) = (token_name(hub)?, random_token());
            let digests = vec![TokenDigest::of(token.expose())];
            cluster.tokens.push(TokenEntry { digests, ..TokenEntry::new(name.clone(), Role::Hub) });
            tokens.push((name, token));
        }
        cluster.tokens.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(tokens)
    }

    fn trust(&self, zone: &Deployment) -> Result<Trust> {
        let path = self.dir.join(HUB_SECRETS);
        if self.is_on_loopback() {
            return Ok(Trust::NoTls);
        }
        if path.exists() {
            return read_toml(&path).map(Trust::Own);
        }
        if let Some(ca) = &zone.cluster().ca {
            return Ok(Trust::Company(ca.clone()));
        }
        let authority = Authority::new(&self.file.name, 0)?;
        replace_durably(&path, toml::to_string(&authority)?.as_bytes())?;
        Ok(Trust::Own(authority))
    }

    /// What an operator set in the file stays.
    fn write_hub(
        &self,
        hub: &HubEntry,
        token_digests: InitialTokens,
        zones: Vec<ZoneEntry>,
        version_base: u64,
        trust: &Trust,
    ) -> Result<()> {
        let path = self.hub_path(&hub.name);
        let own: Option<HubFile> = path.exists().then(|| read_toml(&path)).transpose()?;
        let from_company = matches!(trust, Trust::Company(_))
            .then(|| CertificateFiles { chain: "hub.pem".into(), key: "hub.key".into() });
        let file = HubFile {
            version: Version,
            name: hub.name.clone(),
            cluster: self.file.name.clone(),
            version_base,
            data_dir: own
                .as_ref()
                .map_or(Path::new("data").join(hub.name.as_str()), |own| own.data_dir.clone()),
            listen_api: own.as_ref().and_then(|own| own.listen_api),
            ca: trust.ca(),
            token_digests,
            tls: match trust {
                Trust::Own(authority) => Some(authority.issue(&as_server(hub)?)?.identity),
                _ => None,
            },
            certificate: own.and_then(|own| own.certificate).or(from_company),
            hubs: self.file.hubs.clone(),
            zones,
        };
        write_toml(&path, &file)?;
        HubFile::load(&path).map(drop)
    }

    /// A hub takes a token only if every zone does, so only such a token has a file here.
    fn write_clients(&self, trust: &Trust) -> Result<()> {
        let folders: Vec<_> = self.zones().map(|(_, dir)| dir).collect();
        let listed = [&self.dir, &folders[0]].into_iter().flat_map(|dir| fs::read_dir(dir.join("tokens")));
        let named = listed.flatten().flatten().map(|entry| Path::new("tokens").join(entry.file_name()));
        let named = named.filter(|name| name.extension().is_some_and(|extension| extension == "toml"));
        let names: Vec<_> =
            ["reader.toml", "admin.toml"].map(PathBuf::from).into_iter().chain(named).collect();
        for name in names {
            let mut tokens =
                folders.iter().map(|dir| ClientFile::load(&dir.join(&name)).ok().map(|it| it.token));
            let shared = tokens.next().flatten().filter(|first| tokens.all(|it| it.as_ref() == Some(first)));
            let servers = self.file.hubs.iter().map(|hub| hub.api.clone()).collect();
            let file = shared.map(|token| ClientFile { version: Version, servers, token, ca: trust.ca() });
            if file.is_some() && name.starts_with("tokens") {
                make_private_folder(&self.dir.join("tokens"))?;
            }
            write_or_remove(&self.dir.join(name), file.as_ref())?;
        }
        Ok(())
    }
}

fn initial_tokens(zones: &[(&ZoneName, Deployment)]) -> Result<InitialTokens> {
    let digest = |file: ClientFile| file.token.map(|token| TokenDigest::of(token.expose()));
    let digests = |zone: &Deployment| (digest(zone.reader_file()), digest(zone.admin_file()));
    let ((first, _), (reader, admin)) = (&zones[0], digests(&zones[0].1));
    for (name, zone) in zones {
        ensure!(
            digests(zone) == (reader, admin),
            "zones {first} and {name} must have the same read_token and admin_token in secrets.toml, and be both \
             on loopback or both off it"
        );
    }
    Ok(InitialTokens { reader, admin: admin.expect("an administrator always has a token") })
}

fn zone_entry(hub: &HubEntry, name: &ZoneName, place: Option<usize>, zone: &Deployment) -> Result<ZoneEntry> {
    let token_name = token_name(hub)?;
    let client = ClientFile::load(&zone.token_path(token_name.as_str())).ok();
    let (token, ca) = client.and_then(|file| Some((file.token?, file.ca))).with_context(|| {
        let dir = zone.dir().parent().unwrap_or(zone.dir()).display();
        format!(
            "zone {name} has no token for hub {}: run `floodwatch token add {dir} {token_name} --role hub`",
            hub.name
        )
    })?;
    Ok(ZoneEntry {
        name: name.clone(),
        place,
        cluster: zone.cluster().name.clone(),
        regions: zone.topology().regions().to_vec(),
        servers: zone.cluster().members_apis().cloned().collect(),
        revision: zone.cluster().revision,
        members_mark: Some(zone.cluster().members_mark()),
        token,
        ca,
    })
}

/// An authority reads only the name and the API's host.
fn as_server(hub: &HubEntry) -> Result<ServerEntry> {
    let (name, api, address) = (hub.name.clone(), hub.api.clone(), hub.address()?);
    Ok(ServerEntry { name, domain: None, member: false, reports: address.clone(), peer: address, api })
}
