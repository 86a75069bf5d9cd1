//! How an order is stored and sent between members.
//!
//! The fields of 0.5.0 come first. A rule follows only for the kinds that have one, which are all newer, so older logs read
//! as they are. It is stored as its JSON, so that a rule can gain fields.

use std::fmt;

use floodwatch_model::flowspec::{Rule, as_json};
use floodwatch_model::mitigation::OrderKind;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::orders::Given;

#[derive(Serialize, Deserialize)]
struct StoredRule(#[serde(with = "as_json")] Option<Rule>);

impl Serialize for Given {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { nonce, kind, prefix, attack, by, note, at, expires, up_to, rule } = self;
        let fields = (nonce, kind, prefix, attack, by, note, at, expires, up_to);
        match kind.has_rule() {
            true => (fields, StoredRule(*rule)).serialize(to),
            false => (fields,).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Given {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, Layout)
    }
}

struct Layout;

impl<'de> Visitor<'de> for Layout {
    type Value = Given;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an order")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Given, A::Error> {
        let cut_off = |length| A::Error::invalid_length(length, &self);
        let (nonce, kind, prefix, attack, by, note, at, expires, up_to) =
            parts.next_element()?.ok_or_else(|| cut_off(0))?;
        let mut rule = None;
        if OrderKind::has_rule(kind) {
            StoredRule(rule) = parts.next_element()?.ok_or_else(|| cut_off(1))?;
        }
        Ok(Given { nonce, kind, prefix, attack, by, note, at, expires, up_to, rule })
    }
}
