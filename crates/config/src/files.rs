//! Reads and writes the small files that Floodwatch keeps.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::replace;

/// It has room for an export of the largest configuration.
pub const MAX_FILE_MIB: u64 = 256;

/// The `version` key of a configuration file. A file without one is version 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct Version;

impl TryFrom<u32> for Version {
    type Error = String;

    fn try_from(version: u32) -> Result<Self, String> {
        match version {
            1 => Ok(Self),
            _ => Err(too_new(version)),
        }
    }
}

/// That of `cluster.toml`. A file stays version 1 until it needs the next, so that earlier releases can read it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub enum ClusterVersion {
    #[default]
    First = 1,
    WithSecretMark = 2,
    /// With the ids of renamed cells, or the settings of routers' exports.
    WithCellIds = 3,
    WithRevoked = 4,
    /// With a router's `vrfs` or `overrule`, with `zone_keys`, or with a token's `customer` or `expires`.
    WithVrfs = 5,
}

impl TryFrom<u32> for ClusterVersion {
    type Error = String;

    fn try_from(version: u32) -> Result<Self, String> {
        [Self::First, Self::WithSecretMark, Self::WithCellIds, Self::WithRevoked, Self::WithVrfs]
            .into_iter()
            .find(|&own| own as u32 == version)
            .ok_or_else(|| too_new(version))
    }
}

impl From<ClusterVersion> for u32 {
    fn from(version: ClusterVersion) -> Self {
        version as u32
    }
}

fn too_new(version: u32) -> String {
    format!("this Floodwatch does not read version {version}: upgrade Floodwatch")
}

impl From<Version> for u32 {
    fn from(_: Version) -> Self {
        1
    }
}

/// Reads a UTF-8 file of at most [`MAX_FILE_MIB`], without its byte order mark.
pub fn read_text(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take((MAX_FILE_MIB << 20) + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        bytes.len() as u64 <= MAX_FILE_MIB << 20,
        "{} is over the limit of {MAX_FILE_MIB} MiB",
        path.display()
    );
    if bytes.starts_with("\u{feff}".as_bytes()) {
        bytes.drain(..3);
    }
    String::from_utf8(bytes)
        .with_context(|| format!("{} is not UTF-8 text: save it as UTF-8", path.display()))
}

/// An error names the key and its line. It does not quote the line, which may hold a secret, into a log.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T> {
    toml::from_str(text).map_err(|error| {
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        let number = 1 + before.matches('\n').count();
        let key = before.rsplit('\n').next().and_then(|line| line.split_once('='));
        let key = key.map(|(key, _)| format!("{}: ", key.trim())).unwrap_or_default();
        let misplaced = error.message().strip_prefix("invalid type: string ");
        match misplaced.and_then(|rest| rest.rsplit_once(", expected ")) {
            Some((_, wanted)) => anyhow!("line {number}: {key}invalid type: string, expected {wanted}"),
            None => anyhow!("line {number}: {key}{}", error.message()),
        }
    })
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_toml(&read_text(path)?).with_context(|| format!("in {}", path.display()))
}

/// Writes as `replace` does.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    replace(path, toml::to_string(value)?.as_bytes())
}

#[test]
fn a_byte_order_mark_is_no_part_of_the_text() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "\u{feff}-----BEGIN").unwrap();
    assert_eq!(read_text(file.path()).unwrap(), "-----BEGIN");
}
