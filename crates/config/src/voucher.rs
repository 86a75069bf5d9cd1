//! The administrator's signed word that a revision has a server on a host.
//!
//! A company's certificate names only a host, and a server that has missed a revision does not know the hosts that it
//! added. Only the deployment's folder has the key that signs, so no server can vouch for another host, or for itself in
//! a later revision.

use floodwatch_model::names::ServerName;
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

use crate::{Address, Secret};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Voucher {
    pub revision: u64,
    /// The public key. A server takes only the vouchers that have the signer of its own.
    #[serde(with = "hex")]
    signer: Vec<u8>,
    #[serde(with = "hex")]
    signature: Vec<u8>,
}

impl Voucher {
    pub fn sign(key: &Secret, revision: u64, server: &ServerName, at: &Address) -> Self {
        let seed = blake3::derive_key("floodwatch voucher key v1", key.expose().as_bytes());
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        let signature = pair.sign(statement(revision, server, at).as_bytes());
        Self { revision, signer: pair.public_key().as_ref().into(), signature: signature.as_ref().into() }
    }

    /// Whether this voucher's signer has also signed `other`, for that server on that host.
    pub fn confirms(&self, other: &Self, server: &ServerName, at: &Address) -> bool {
        let statement = statement(other.revision, server, at);
        UnparsedPublicKey::new(&ED25519, &self.signer).verify(statement.as_bytes(), &other.signature).is_ok()
    }
}

fn statement(revision: u64, server: &ServerName, at: &Address) -> String {
    format!("revision {revision} has {server} on {}", at.host)
}

#[test]
fn a_voucher_counts_only_for_its_signer_revision_server_and_host() {
    let [s0, s1] = ["s0", "s1"].map(|name| name.parse::<ServerName>().unwrap());
    let [here, there] = ["a.test:1", "b.test:1"].map(|at| at.parse::<Address>().unwrap());
    let [key, other_key] = ["one", "two"].map(|text| Secret::new(text.to_owned()));
    let (own, moved) = (Voucher::sign(&key, 1, &s0, &here), Voucher::sign(&key, 2, &s1, &there));
    assert!(own.confirms(&moved, &s1, &there));
    assert!(!own.confirms(&moved, &s0, &there) && !own.confirms(&moved, &s1, &here));
    assert!(!own.confirms(&Voucher { revision: 3, ..moved }, &s1, &there));
    assert!(!own.confirms(&Voucher::sign(&other_key, 2, &s1, &there), &s1, &there));
}
