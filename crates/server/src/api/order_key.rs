//! An order's key, by which its tries count once.

use floodwatch_model::mitigation::NewOrder;

/// What a hub knew of an order's first try. It gives that out as a key, so that any hub can rank a later try alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FirstTry {
    pub nonce: [u8; 16],
    pub stamp: u64,
    pub for_s: Option<u32>,
}

impl FirstTry {
    pub fn key_for(self, order: &NewOrder) -> String {
        let for_s = self.for_s.unwrap_or(0);
        format!("{}-{}-{for_s}-{}", self.stamp, hex::encode(self.nonce), hex::encode(&digest(order, "")[..4]))
    }

    /// None if the key is any other text, or was made for another order.
    pub fn of(order: &NewOrder) -> Option<Self> {
        let key = order.key.as_deref()?;
        let mut parts = key.split('-');
        let own = Self {
            stamp: parts.next()?.parse().ok()?,
            nonce: hex::FromHex::from_hex(parts.next()?).ok()?,
            for_s: parts.next()?.parse().ok().filter(|&for_s| for_s > 0),
        };
        (own.key_for(order) == key).then_some(own)
    }
}

/// It is the same for each try of an order that has a key.
pub fn order_nonce(order: &NewOrder) -> [u8; 16] {
    let of_text = || order.key.as_ref().map_or_else(rand::random, |key| digest(order, key));
    FirstTry::of(order).map_or_else(of_text, |first| first.nonce)
}

fn digest(order @ NewOrder { kind, prefix, attack, .. }: &NewOrder, key: &str) -> [u8; 16] {
    let only = order.named_route().map(|only| format!(" {only}")).unwrap_or_default();
    let hash = blake3::hash(format!("{kind:?} {prefix:?}{only} {attack:?} {key}").as_bytes());
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}
