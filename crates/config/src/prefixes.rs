//! The prefix list as `[[customer]]` tables. Prefixes that agree in all else share a table, which keeps
//! the file short.

use std::collections::HashMap;
use std::sync::Arc;

use floodwatch_model::groups::{Limits, Prefix, PrefixList, Terms};
use floodwatch_model::names::check_label;
use ipnet::IpNet;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smol_str::SmolStr;

use crate::VantageIds;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Customer {
    name: Option<SmolStr>,
    prefixes: Vec<IpNet>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    guards: Vec<VantageIds>,
    floor_pps: Option<u64>,
    floor_bps: Option<u64>,
    ceiling_pps: Option<u64>,
    ceiling_bps: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    exempt: bool,
}

fn customers(list: &PrefixList) -> Vec<Customer> {
    let (mut tables, mut places) = (Vec::new(), HashMap::new());
    for prefix in list.iter() {
        let place = *places.entry(Arc::as_ptr(&prefix.value)).or_insert_with(|| {
            let Limits { floor_pps, floor_bps, ceiling_pps, ceiling_bps, is_exempt: exempt } = prefix.limits;
            let guards = prefix.guards.iter().map(|guard| guard.vantages.iter().copied().collect()).collect();
            let (name, prefixes) = (prefix.customer.clone(), Vec::new());
            tables.push(Customer {
                name,
                prefixes,
                guards,
                floor_pps,
                floor_bps,
                ceiling_pps,
                ceiling_bps,
                exempt,
            });
            tables.len() - 1
        });
        tables[place].prefixes.push(prefix.net);
    }
    tables
}

pub(crate) fn serialize<S: Serializer>(list: &PrefixList, serializer: S) -> Result<S::Ok, S::Error> {
    customers(list).serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<PrefixList>, D::Error> {
    let mut rows = Vec::new();
    for table in Vec::<Customer>::deserialize(deserializer)? {
        let Customer { floor_pps, floor_bps, ceiling_pps, ceiling_bps, exempt: is_exempt, .. } = table;
        let limits = Limits { floor_pps, floor_bps, ceiling_pps, ceiling_bps, is_exempt };
        table.name.as_deref().map(check_label).transpose().map_err(D::Error::custom)?;
        let guards: Vec<_> =
            table.guards.iter().map(VantageIds::guard).collect::<Result<_, _>>().map_err(D::Error::custom)?;
        let terms = Arc::new(Terms::new(table.name, guards, limits));
        rows.extend(table.prefixes.into_iter().map(|net| Prefix { net, value: terms.clone() }));
    }
    PrefixList::of_rows(rows).map(Arc::new).map_err(D::Error::custom)
}
