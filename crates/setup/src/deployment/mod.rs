//! A deployment's folder: `cluster.toml` and `secrets.toml`, and the files that are issued from them.

mod revise;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwatch_config::{
    CertificateFiles, ClientFile, ClusterFile, Configuration, FoundingToken, MAX_FILE_MIB, NextSecrets,
    Outline, Secret, ServerEntry, ServerFile, Version, Voucher, make_private_folder, read_toml, replace,
    replace_durably, write_toml,
};
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::ServerName;
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::budget::Budget;
use ipnet::IpNet;

pub use self::revise::{Revised, Scope};
use crate::authority::Authority;
use crate::secrets::{Generation, Secrets};

pub(crate) const CLUSTER: &str = "cluster.toml";
/// The revision from which the files were last issued, against which an edit of `cluster.toml` is read.
pub(crate) const ISSUED: &str = ".issued";
const SEEDS: &str = "seeds.toml";
pub(crate) const SECRETS: &str = "secrets.toml";

#[derive(Debug)]
pub struct Deployment {
    dir: PathBuf,
    cluster: ClusterFile,
    topology: Topology,
    pub(crate) tunnel_ends: Vec<IpNet>,
    pub(crate) budget: Budget,
    /// Servers may still show certificates from the authorities of the revision in force.
    in_force: Authorities,
    /// Only while the deployment is being created, or its founders are renamed.
    founding_token: Option<FoundingToken>,
    secrets: Secrets,
}

/// Those that a revision names.
#[derive(Debug, Default)]
struct Authorities {
    generations: Vec<u32>,
    company: Option<String>,
}

impl Deployment {
    pub(crate) fn new(dir: &Path, cluster: ClusterFile, secrets: Secrets) -> Result<Self> {
        let (topology, tunnel_ends) = (cluster.topology()?, cluster.all_tunnel_ends());
        for &number in &cluster.secret_generations {
            let Generation { fleet_secret, authority } = secrets.generation(number)?;
            ensure!(
                !cluster.disowns(number, fleet_secret),
                "{SECRETS} has generation {number} from another rotation: take both files from one folder"
            );
            let has_authority = authority.is_some() || cluster.ca.is_some();
            ensure!(
                has_authority,
                "there is no ca here, and no [authority] in {SECRETS}: give one with --ca"
            );
        }
        Ok(Self {
            dir: dir.into(),
            budget: topology.budget(),
            cluster,
            topology,
            tunnel_ends,
            in_force: Authorities::default(),
            founding_token: None,
            secrets,
        })
    }

    /// Makes the folder, with `cluster.toml` and new secrets. It never overwrites a deployment.
    pub fn create(dir: &Path, cluster: ClusterFile) -> Result<Self> {
        let secrets = Secrets::new(&cluster)?;
        Self::create_with(dir, cluster, secrets)
    }

    pub(crate) fn create_with(dir: &Path, cluster: ClusterFile, secrets: Secrets) -> Result<Self> {
        ensure!(
            !dir.join(SECRETS).exists() && !dir.join(CLUSTER).exists(),
            "{} already holds a deployment: add --update to issue its files again, or choose another folder",
            dir.display()
        );
        let founding_token = Some(FoundingToken(rand::random()));
        let deployment = Self { founding_token, ..Self::new(dir, cluster, secrets)? };
        let text = checked_for_size(deployment.cluster.to_toml()?, &deployment.cluster)?;
        make_private_folder(dir)?;
        Outline::note(dir, &text, &deployment.cluster.prefixes)?;
        replace_durably(&dir.join(SECRETS), toml::to_string(&deployment.secrets)?.as_bytes())?;
        replace_durably(&dir.join(CLUSTER), text.as_bytes())?;
        replace_durably(&dir.join(ISSUED), text.as_bytes())?;
        Ok(deployment)
    }

    pub fn open(dir: &Path) -> Result<Self> {
        Self::new(dir, read_toml(&dir.join(CLUSTER))?, read_toml(&dir.join(SECRETS))?)
            .with_context(|| format!("in {}", dir.join(CLUSTER).display()))
    }

    /// Issues every file.
    pub fn write_all(&self) -> Result<()> {
        self.write_servers_and_clients()?;
        self.write_collectors()?;
        self.write_vantages().map(drop)
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn cluster(&self) -> &ClusterFile {
        &self.cluster
    }

    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    pub fn fleet_secret(&self) -> &FleetSecret {
        self.generation(self.cluster.newest_generation()).fleet_secret
    }

    fn generation(&self, number: u32) -> Generation<'_> {
        self.secrets.generation(number).expect("`new` has checked those that count")
    }

    /// The cluster's own that clients must trust, oldest first.
    fn authorities(&self) -> impl Iterator<Item = &Authority> {
        let numbers =
            BTreeSet::from_iter(self.in_force.generations.iter().chain(&self.cluster.secret_generations));
        numbers.into_iter().filter_map(|&number| self.secrets.generation(number).ok()?.authority)
    }

    /// Likewise, as PEM text.
    fn company_authorities(&self) -> impl Iterator<Item = &str> {
        let former = self.in_force.company.as_deref().filter(|_| self.in_force.company != self.cluster.ca);
        former.into_iter().chain(self.cluster.ca.as_deref())
    }

    pub fn server_path(&self, name: &ServerName) -> PathBuf {
        server_path(&self.dir, name)
    }

    pub fn reader_path(&self) -> PathBuf {
        self.dir.join("reader.toml")
    }

    pub fn admin_path(&self) -> PathBuf {
        self.dir.join("admin.toml")
    }

    /// With a new certificate, if the cluster needs TLS.
    pub fn server_file(&self, server: &ServerEntry) -> Result<ServerFile> {
        let issue = |&number: &u32| {
            let Generation { fleet_secret, authority } = self.generation(number);
            let tls = authority
                .filter(|_| self.cluster.leaves_loopback())
                .map(|it| it.issue(server))
                .transpose()?;
            anyhow::Ok(NextSecrets { fleet_secret: fleet_secret.clone(), tls })
        };
        let generations = &self.cluster.secret_generations;
        let (NextSecrets { fleet_secret, tls }, next) =
            (issue(&generations[0])?, generations.get(1).map(issue).transpose()?);
        let certificate = (self.cluster.leaves_loopback() && tls.is_none())
            .then(|| CertificateFiles { chain: "server.pem".into(), key: "server.key".into() });
        Ok(ServerFile {
            version: Version,
            name: server.name.clone(),
            cluster: CLUSTER.into(),
            data_dir: Path::new("data").join(server.name.as_str()),
            generation: generations[0],
            fleet_secret,
            read_token: self.reader_file().token,
            admin_token: self.secrets.admin_token.clone(),
            founding_token: self.founding_token.filter(|_| server.member),
            listen_reports: None,
            listen_peer: None,
            listen_api: None,
            peers: BTreeMap::new(),
            tls,
            next,
            certificate,
            api_certificate: None,
            voucher: (self.cluster.ca.as_ref().and(self.secrets.voucher_key.as_ref()))
                .map(|key| Voucher::sign(key, self.cluster.revision, &server.name, &server.peer)),
        })
    }

    pub(crate) fn apply_command(&self) -> String {
        format!("floodwatch apply {} --config {}", self.dir.display(), self.admin_path().display())
    }

    pub fn reader_file(&self) -> ClientFile {
        self.client_file(self.cluster.leaves_loopback().then(|| self.secrets.read_token.clone()))
    }

    pub(crate) fn client_file(&self, token: Option<Secret>) -> ClientFile {
        let authorities =
            self.authorities().map(|own| own.certificate.as_str()).chain(self.company_authorities());
        ClientFile {
            version: Version,
            servers: self.cluster.servers.iter().map(|server| server.api.clone()).collect(),
            token,
            ca: self.cluster.leaves_loopback().then(|| authorities.collect::<Vec<_>>().join("\n")),
        }
    }

    pub fn admin_file(&self) -> ClientFile {
        self.client_file(Some(self.secrets.admin_token.clone()))
    }

    /// What an operator set in a server's file stays.
    pub(crate) fn write_servers(&self) -> Result<()> {
        for server in &self.cluster.servers {
            let (path, mut file) = (self.server_path(&server.name), self.server_file(server)?);
            if path.exists() {
                let ServerFile {
                    generation,
                    fleet_secret,
                    read_token,
                    admin_token,
                    tls,
                    next,
                    certificate,
                    voucher,
                    ..
                } = file;
                let own: ServerFile = read_toml(&path)?;
                file = ServerFile {
                    generation,
                    fleet_secret,
                    read_token,
                    admin_token,
                    tls,
                    next,
                    voucher,
                    ..own
                };
                file.certificate = file.certificate.or(certificate);
            }
            write_toml(&path, &file)?;
        }
        self.write_seeds()
    }

    fn write_seeds(&self) -> Result<()> {
        write_toml(&self.dir.join(SEEDS), &self.cluster.seeds())
    }

    pub fn write_servers_and_clients(&self) -> Result<()> {
        self.write_servers()?;
        if self.cluster.leaves_loopback() {
            let own = self.authorities().map(|own| own.for_browsers(&self.cluster.servers));
            let ca = own
                .chain(self.company_authorities().map(|ca| Ok(format!("{}\n", ca.trim_end()))))
                .collect::<Result<String>>()?;
            replace(&self.dir.join("ca.pem"), ca.as_bytes())?;
        }
        self.write_clients()
    }
}

/// A revision that `apply` refuses would hold up every later one, a token's revocation too.
fn checked_for_size(text: String, cluster: &ClusterFile) -> Result<String> {
    let head = Outline::head_bytes(&text);
    let list: usize = cluster.prefixes.blobs().map(|blob| blob.bytes().len()).sum();
    for (bytes, most) in [
        (head, ClusterFile::MAX_BYTES),
        (head + list, Configuration::MAX_BYTES),
        (text.len(), (MAX_FILE_MIB as usize) << 20),
    ] {
        ensure!(
            bytes <= most,
            "{CLUSTER} would be over the limit of {} MiB: shorten its lists, or split the deployment",
            most >> 20
        );
    }
    Ok(text)
}

/// The first `apply` from this folder spends it.
fn founding_token(dir: &Path, server: &ServerEntry) -> Option<FoundingToken> {
    ServerFile::load(&server_path(dir, &server.name)).ok()?.founding_token
}

pub(crate) fn server_path(dir: &Path, name: &ServerName) -> PathBuf {
    dir.join(format!("server-{name}.toml"))
}
