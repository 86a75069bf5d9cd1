//! The `[notify.NAME]` tables of the rules.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use floodwatch_config::{Address, Url};
use serde::Deserialize;

use super::outputs::{CRITICAL_BPS, unquoted_url};

#[derive(Clone, Debug)]
pub struct NotifySettings {
    pub common: Common,
    pub service: ServiceKeys,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Common {
    pub customers: Option<Vec<String>>,
    pub from_pps: Option<f64>,
    pub from_bps: Option<f64>,
    critical_bps: Option<f64>,
    unconfirmed: Option<bool>,
    #[serde(deserialize_with = "unquoted_url")]
    pub page_url: Option<Url>,
}

const COMMON_KEYS: [&str; 6] =
    ["customers", "from_pps", "from_bps", "critical_bps", "unconfirmed", "page_url"];

#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase", deny_unknown_fields)]
pub enum ServiceKeys {
    Slack(WebKeys),
    Teams(WebKeys),
    PagerDuty {
        key_file: PathBuf,
        #[serde(default, deserialize_with = "unquoted_url")]
        url: Option<Url>,
        ca_file: Option<PathBuf>,
    },
    Webhook(TemplateKeys),
    Email(EmailKeys),
    Syslog {
        address: Option<Address>,
        socket: Option<PathBuf>,
    },
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebKeys {
    #[serde(default, deserialize_with = "unquoted_url")]
    pub url: Option<Url>,
    pub ca_file: Option<PathBuf>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TemplateKeys {
    #[serde(default, deserialize_with = "unquoted_url")]
    pub url: Option<Url>,
    pub ca_file: Option<PathBuf>,
    pub token_file: Option<PathBuf>,
    pub template_file: Option<PathBuf>,
    #[serde(default)]
    pub headers: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmailKeys {
    pub address: Address,
    pub from: String,
    pub to: Vec<String>,
    #[serde(default)]
    pub tls: Encryption,
    pub username: Option<String>,
    pub password_file: Option<PathBuf>,
    pub ca_file: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Encryption {
    #[default]
    Starttls,
    Implicit,
    None,
}

impl NotifySettings {
    pub fn parse(table: toml::Table) -> Result<Self> {
        let (common, service): (toml::Table, toml::Table) =
            table.into_iter().partition(|(key, _)| COMMON_KEYS.contains(&key.as_str()));
        let explain = |error: toml::de::Error| anyhow!("{}", error.to_string().trim().replace('\n', " "));
        let common: Common = common.try_into().map_err(explain)?;
        let sizes = [common.from_pps, common.from_bps, common.critical_bps];
        ensure!(
            sizes.iter().flatten().all(|size| (0.0..1e16).contains(size)),
            "from_pps, from_bps and critical_bps must be sizes like 10e9"
        );
        ensure!(
            common.customers.as_ref().is_none_or(|all| !all.is_empty()),
            "customers is empty: leave it out for everybody"
        );
        Ok(Self { common, service: service.try_into().map_err(explain)? })
    }
}

impl Common {
    /// From which size it tells of unconfirmed floods, if at all. One router can forge those, so by default a table that
    /// may lead to customers tells of none.
    pub fn unconfirmed_from_bps(&self) -> Option<u64> {
        match self.unconfirmed {
            Some(tells) => tells.then_some(0),
            None => self.customers.is_none().then(|| self.critical_bps()),
        }
    }

    pub fn critical_bps(&self) -> u64 {
        self.critical_bps.unwrap_or(CRITICAL_BPS) as u64
    }
}
