//! Each sender's own key, derived from one secret that only servers hold.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_128_GCM_SIV, LessSafeKey, UnboundKey};
use serde::{Deserialize, Serialize};

use crate::names::VantageId;

/// The secret behind every vantage's and collector's key.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetSecret(#[serde(with = "hex")] pub [u8; 32]);

impl FleetSecret {
    /// A new `generation` gives the same vantage an unrelated key.
    pub fn key(&self, vantage: VantageId, generation: u16) -> VantageKey {
        let secret = self.derive("floodwatch vantage key v1", vantage.0, generation);
        VantageKey { vantage, generation, secret }
    }

    pub fn collector_key(&self, collector: CollectorId, generation: u16) -> CollectorKey {
        let secret = self.derive("floodwatch collector key v1", collector.0, generation);
        CollectorKey { collector, generation, secret }
    }

    pub fn sender_key(&self, sender: Sender, generation: u16) -> SenderKey {
        match sender {
            Sender::Vantage(vantage) => self.key(vantage, generation).into(),
            Sender::Collector(collector) => self.collector_key(collector, generation).into(),
        }
    }

    /// For the tables of the judges' trackers. No sender can work it out.
    pub fn judges_seed(&self) -> u64 {
        u128::from_le_bytes(self.derive("floodwatch judges' seed v1", 0, 0)) as u64
    }

    fn derive(&self, context: &str, number: u32, generation: u16) -> [u8; 16] {
        let mut secret = [0; 16];
        blake3::Hasher::new_derive_key(context)
            .update(&self.0)
            .update(&number.to_le_bytes())
            .update(&generation.to_le_bytes())
            .finalize_xof()
            .fill(&mut secret);
        secret
    }
}

/// A collector's number, unique in the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CollectorId(pub u32);

/// Who sends reports to the judges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Sender {
    /// It speaks for itself alone, and may lie.
    Vantage(VantageId),
    /// It speaks for its routers, and is trusted to pass on what they say.
    Collector(CollectorId),
}

/// Either kind of key.
#[derive(Clone)]
pub struct SenderKey {
    pub sender: Sender,
    pub generation: u16,
    secret: [u8; 16],
    pub(crate) cipher: Arc<LessSafeKey>,
}

impl PartialEq for SenderKey {
    fn eq(&self, other: &Self) -> bool {
        (self.sender, self.generation, self.secret) == (other.sender, other.generation, other.secret)
    }
}

impl Eq for SenderKey {}

impl SenderKey {
    fn new(sender: Sender, generation: u16, secret: [u8; 16]) -> Self {
        let key = blake3::derive_key("floodwatch report cipher v1", &secret);
        let key = UnboundKey::new(&AES_128_GCM_SIV, &key[..16]).expect("the length is right");
        Self { sender, generation, secret, cipher: Arc::new(LessSafeKey::new(key)) }
    }

    /// An unrelated key for another purpose.
    pub fn derive(&self, context: &str) -> [u8; 32] {
        blake3::derive_key(context, &self.secret)
    }
}

impl From<VantageKey> for SenderKey {
    fn from(VantageKey { vantage, generation, secret }: VantageKey) -> Self {
        Self::new(Sender::Vantage(vantage), generation, secret)
    }
}

impl From<CollectorKey> for SenderKey {
    fn from(CollectorKey { collector, generation, secret }: CollectorKey) -> Self {
        Self::new(Sender::Collector(collector), generation, secret)
    }
}

/// Encrypts and authenticates one collector's reports, and the notes that it gets back.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CollectorKey {
    pub collector: CollectorId,
    pub generation: u16,
    #[serde(with = "hex")]
    pub secret: [u8; 16],
}

/// Encrypts and authenticates one vantage's reports, and the notes that it gets back.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VantageKey {
    pub vantage: VantageId,
    pub generation: u16,
    #[serde(with = "hex")]
    pub secret: [u8; 16],
}

impl fmt::Debug for FleetSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("FleetSecret(..)")
    }
}

impl fmt::Debug for VantageKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "VantageKey({}, generation {})", self.vantage, self.generation)
    }
}

impl fmt::Debug for CollectorKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "CollectorKey({}, generation {})", self.collector, self.generation)
    }
}

impl fmt::Debug for SenderKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SenderKey({:?}, generation {})", self.sender, self.generation)
    }
}

impl fmt::Display for Sender {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Vantage(vantage) => write!(f, "vantage {vantage}"),
            Self::Collector(collector) => write!(f, "collector {collector}"),
        }
    }
}

impl fmt::Display for CollectorId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
