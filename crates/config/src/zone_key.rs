//! The key by which other zones know a zone's word.
//!
//! Its private half follows from the zone's fleet secret. So each of the zone's servers can sign, and no hub can.

use floodwatch_model::keys::FleetSecret;
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneKey(#[serde(with = "hex")] [u8; 32]);

impl ZoneKey {
    pub fn of(secret: &FleetSecret) -> Self {
        Self(pair_of(secret).public_key().as_ref().try_into().expect("an Ed25519 key has 32 bytes"))
    }

    pub fn sign(secret: &FleetSecret, message: &[u8]) -> Vec<u8> {
        pair_of(secret).sign(message).as_ref().into()
    }

    pub fn has_signed(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.0).verify(message, signature).is_ok()
    }
}

fn pair_of(secret: &FleetSecret) -> Ed25519KeyPair {
    let seed = blake3::derive_key("floodwatch zone key v1", &secret.0);
    Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed")
}
