//! Imports the prefix list: whose each prefix is, which routers guard it, and its limits.

use std::collections::HashMap;
use std::net::IpAddr;

use anyhow::{Context, Error, Result, bail, ensure};
use floodwatch_config::VantageIds;
use floodwatch_model::groups::{Limits, Listing, PrefixList};
use floodwatch_model::names::{VantageId, check_label};
use ipnet::IpNet;

use crate::table::{self, Column, Row, is_digits, optional, whole, yes_or_no};

pub(crate) const COLUMNS: [Column; 8] = [
    Column { name: "prefix", is_required: true, mistaken_for: &[], joins: None },
    Column {
        name: "customer",
        is_required: false,
        mistaken_for: &["customer", "customers", "client"],
        joins: None,
    },
    Column {
        name: "vantages",
        is_required: false,
        mistaken_for: &["vantage", "vantages", "guard", "guards", "router", "routers"],
        joins: Some(is_one_guard),
    },
    Column { name: "floor_pps", is_required: false, mistaken_for: &["floor"], joins: Some(is_one_rate) },
    Column { name: "floor_bps", is_required: false, mistaken_for: &["floor"], joins: Some(is_one_rate) },
    Column { name: "ceiling_pps", is_required: false, mistaken_for: &["ceiling"], joins: Some(is_one_rate) },
    Column { name: "ceiling_bps", is_required: false, mistaken_for: &["ceiling"], joins: Some(is_one_rate) },
    Column {
        name: "exempt",
        is_required: false,
        mistaken_for: &["exempt", "exemption", "exempted"],
        joins: None,
    },
];

/// Address managers export a prefix's length in a column of its own, with one of these in its name.
const LENGTH_WORDS: [&str; 6] = ["mask", "len", "cidr", "bits", "subnet", "size"];
/// A column with one of these holds no lengths, as "subnet name" does not.
const LABEL_WORDS: [&str; 3] = ["name", "description", "comment"];

/// The list, and the columns that were not read. What one row of a prefix leaves empty, another may give.
pub(crate) fn import(text: &str, is_router: impl Fn(VantageId) -> bool) -> Result<(PrefixList, Vec<String>)> {
    let table = read_table(text, is_router)?;
    Ok((of_rows("line", &table.rows)?, table.ignored))
}

pub(crate) fn read_table(text: &str, is_router: impl Fn(VantageId) -> bool) -> Result<table::Table<8>> {
    let is_router = |field: &str| field.parse().is_ok_and(|number| is_router(VantageId(number)));
    let table = table::read(text, &COLUMNS, |field| net(field.trim()).is_ok(), &is_router)?;
    let has = |name: &str, words: &[&str]| words.iter().any(|word| name.to_lowercase().contains(word));
    let is_of_lengths = |name: &&String| has(name, &LENGTH_WORDS) && !has(name, &LABEL_WORDS);
    let bare = table.rows.iter().find(|row| !row.fields[0].contains('/'));
    if let Some((Row { line, .. }, name)) = bare.zip(table.ignored.iter().find(is_of_lengths)) {
        bail!(
            "line {line}: this would be one address, since the column {name:?} is not read: write each length into \
             its prefix, such as 192.0.2.0/24"
        );
    }
    Ok(table)
}

/// `noun` is what an error calls a row.
pub(crate) fn of_rows(noun: &str, rows: &[Row<8>]) -> Result<PrefixList> {
    let mut listings = HashMap::<_, (usize, Listing)>::new();
    for Row { line, fields } in rows {
        let row = listing(fields).with_context(|| format!("{noun} {line}"))?;
        let (first, known) =
            listings.entry(row.net).or_insert((*line, Listing { guards: vec![], ..row.clone() }));
        let net = row.net;
        merge(known, row).with_context(|| format!("{noun}s {first} and {line} both list {net}"))?;
        known.check().with_context(|| format!("{noun} {line}"))?;
    }
    Ok(PrefixList::new(listings.into_values().map(|(_, listing)| listing).collect())?)
}

fn merge(known: &mut Listing, row: Listing) -> Result<()> {
    fn fill<T: PartialEq>(column: &str, known: &mut Option<T>, given: Option<T>) -> Result<()> {
        match (&known, given) {
            (Some(a), Some(b)) if *a != b => bail!("{column} differs: make them agree"),
            (None, given) => *known = given,
            _ => {}
        }
        Ok(())
    }
    fill("customer", &mut known.customer, row.customer)?;
    fill("floor_pps", &mut known.limits.floor_pps, row.limits.floor_pps)?;
    fill("floor_bps", &mut known.limits.floor_bps, row.limits.floor_bps)?;
    fill("ceiling_pps", &mut known.limits.ceiling_pps, row.limits.ceiling_pps)?;
    fill("ceiling_bps", &mut known.limits.ceiling_bps, row.limits.ceiling_bps)?;
    if known.limits.is_exempt != row.limits.is_exempt {
        bail!("only one is exempt: make them agree");
    }
    known.guards.extend(row.guards);
    Ok(())
}

fn listing(fields: &[String; 8]) -> Result<Listing> {
    let [prefix, customer, vantages, floor_pps, floor_bps, ceiling_pps, ceiling_bps, exempt] = fields;
    ensure!(
        !has_thousands(vantages),
        "vantages: {vantages:?} may be one number or several: leave out the comma, or put a space after it"
    );
    let guard = whole(vantages).parse::<VantageIds>().and_then(|ids| ids.guard());
    let limits = Limits {
        floor_pps: optional(floor_pps, rate).context("floor_pps")?,
        floor_bps: optional(floor_bps, rate).context("floor_bps")?,
        ceiling_pps: optional(ceiling_pps, rate).context("ceiling_pps")?,
        ceiling_bps: optional(ceiling_bps, rate).context("ceiling_bps")?,
        is_exempt: yes_or_no("exempt", exempt)?,
    };
    let net = net(prefix)?;
    let plain = net.addr().to_canonical();
    ensure!(
        plain == net.addr() || net.prefix_len() < 96,
        "{net} is an IPv4 prefix in IPv6's form: write {plain}/{}",
        net.prefix_len() - 96
    );
    Ok(Listing {
        net,
        customer: optional(customer, |name| Ok(check_label(name).map(|()| name.into())?))?,
        guards: vec![guard.map_err(Error::msg).context("vantages")?],
        limits,
    })
}

fn is_one_guard(first: &str, rest: &str) -> bool {
    [first, rest].iter().all(|half| !half.is_empty() && half.parse::<VantageIds>().is_ok())
}

fn is_one_rate(first: &str, rest: &str) -> bool {
    first.len() <= 3 && is_digits(first) && is_digits(rest.trim_end_matches([' ', 'k', 'K', 'M', 'G', 'T']))
}

/// As in `1,250`.
fn has_thousands(numbers: &str) -> bool {
    numbers.split(|c: char| c != ',' && !c.is_ascii_digit()).any(|run| {
        let mut groups = run.split(',').map(str::len).filter(|&digits| digits > 0);
        matches!((groups.next(), groups.next()), (Some(..=3), Some(3))) && groups.all(|digits| digits == 3)
    })
}

/// A bare address is a host's prefix.
pub(crate) fn net(field: &str) -> Result<IpNet> {
    // The standard library refuses leading zeros, which some tools read as octal.
    let address = field.split('/').next().and_then(|address| address.parse::<IpAddr>().ok());
    let net =
        address.and_then(|host| if field.contains('/') { field.parse().ok() } else { Some(host.into()) });
    net.with_context(|| format!("prefix is {field:?}: write one, such as 203.0.113.0/24 or 2001:db8::/32"))
}

/// `1.500` and `1,500` mean different things in different countries, so neither is read.
fn rate(field: &str) -> Result<u64> {
    let scaled = |(suffix, scale)| Some(field.strip_suffix(suffix)?.trim_end().parse::<f64>().ok()? * scale);
    let scales = [('k', 1e3), ('K', 1e3), ('M', 1e6), ('G', 1e9), ('T', 1e12)];
    let is_plain = !whole(field).contains('.') || field.contains(['e', 'E']);
    let rate = scales.into_iter().find_map(scaled).or_else(|| field.parse().ok().filter(|_| is_plain));
    // It is the second half of `10,000M`, in a row that leaves out its last field.
    let is_padded = matches!(field.as_bytes(), [b'0', b'0'..=b'9', ..]);
    let rate = rate.filter(|rate| (0.0..1e18).contains(rate) && !is_padded).map(|rate| rate.round() as u64);
    rate.with_context(|| format!("{field:?} is not a rate: write 400000, 400k or 1.5G"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn import(text: &str) -> Result<(PrefixList, Vec<String>)> {
        super::import(text, |vantage| matches!(vantage.0, 1..=9 | 1001..=1009))
    }

    #[test]
    fn rows_of_one_prefix_are_its_guards_and_prefixes_share_a_guard() {
        let text = "Prefix;Customer;Vantages;Ceiling (bps);floor_pps;exempt\n\
            203.0.113.0/24;acme;1-3 7;1.5G;;\n2001:db8::1;;;;;yes\n203.0.113.0/24;;9;;5e4;no\n\
            198.51.100.0/24;Müller & Co;7, 3, 2, 1\n";
        let (list, ignored) = import(text).unwrap();
        let [muller, acme, host] = Vec::from_iter(list.iter())[..] else { panic!("{list:?}") };
        let guards: Vec<Vec<_>> =
            acme.guards.iter().map(|g| g.vantages.iter().map(|v| v.0).collect()).collect();
        assert_eq!(guards, [vec![1, 2, 3, 7], vec![9]]);
        assert_eq!((&muller.guards[..], list.guards().len()), (&acme.guards[..1], 2));
        assert_eq!((acme.limits.ceiling_bps, acme.limits.floor_pps), (Some(1_500_000_000), Some(50_000)));
        assert_eq!(
            (acme.customer.as_deref(), muller.customer.as_deref()),
            (Some("acme"), Some("Müller & Co"))
        );
        assert!(host.limits.is_exempt && host.guards.is_empty() && host.net.prefix_len() == 128);
        assert!(ignored.is_empty());
    }

    #[test]
    fn a_typed_list_reads_as_a_clean_one() {
        let clean =
            "prefix,customer,vantages\n10.0.0.0/8,\"Acme, \"\"A\"\" Inc\",1 2\n11.0.0.0/8,5\" disks,\n";
        let typed = "Customers of 10.0.0.0/8, 2027\n\nprefix, \"customer\", vantages\n \
            \"10.0.0.0/8\" ,  \"Acme, \"\"A\"\" Inc\", \"1,2\",\n11.0.0.0/8, 5\" disks, \n";
        assert_eq!(import(typed).unwrap(), import(clean).unwrap());
        import("prefix,customer,exempt\n10.0.0.0/8,a,no,\n11.0.0.0/8,b,no,\n")
            .expect("each row ends in a comma");
        import("prefix,vantages,floor_pps\n10.0.0.0/8,1001,2000\n11.0.0.0/8,1001,1.002k\n")
            .expect("no routers");
        import("prefix,ceiling_pps,ticket\n10.0.0.0/8,400000,471\n").expect("no comma follows six digits");
        import("prefix,vantages,ceiling_bps,exempt\n10.0.0.0/8,3,4G\n11.0.0.0/8,3,4000000,\n").unwrap();
    }

    #[test]
    fn names_the_line_and_the_cause_of_a_bad_row() {
        for (text, cause) in [
            ("prefix\n10.0.0.1/8\n", "line 2: 10.0.0.1/8 has bits set beyond its length: write 10.0.0.0/8"),
            ("prefix\n\n010.0.0.0/8\n", "line 3: prefix is \"010.0.0.0/8\""),
            ("prefix,customer\n10.0.0.0/8,\"a\n11.0.0.0/8,b\n", "line 2: a quote is not closed"),
            (
                "prefix,customer\n10.0.0.0/8,a\n10.0.0.0/8,b\n",
                "lines 2 and 3 both list 10.0.0.0/8: customer differs",
            ),
            ("prefix,guard\n10.0.0.0/8,1\n", "name it vantages"),
            ("prefix,ceiling\n10.0.0.0/8,1\n", "the column \"ceiling\" would not be read"),
            ("prefix,vantages\n10.0.0.0/8,4-Jan\n", "line 2: vantages: \"4-Jan\" is not"),
            ("prefix,vantages\n10.0.0.0/8,1-4000000000\n", "the limit is"),
            ("prefix,floor_pps\n10.0.0.0/8,20.000\n", "floor_pps: \"20.000\" is not a rate"),
            ("prefix,floor_pps\n10.0.0.0/8,nan\n", "is not a rate"),
            ("prefix,ceiling_pps\n10.0.0.0/8,0\n", "a ceiling of 0"),
            ("prefix,floor_bps,ceiling_bps\n10.0.0.0/8,2G,1G\n", "a floor above its ceiling"),
            ("prefix,exempt\n10.0.0.0/8,maybe\n", "write yes or no"),
            ("prefix\n::ffff:198.51.100.0/120\n", "write 198.51.100.0/24"),
            ("Our list\n10.0.0.0/8,acme\nprefix,customer\n11.0.0.0/8,zed\n", "line 2: this row stands above"),
            ("prefix,vantages,ceiling_bps,exempt\n10.0.0.0/8,3,4,,\n", "line 2: it has more fields"),
            (
                "prefix,ceiling_pps,#note\n10.0.0.0/8,400,000\n11.0.0.0/8,9k\n",
                "line 2: a number may be split",
            ),
            ("prefix,ceiling_pps,#note\n10.0.0.0/8,400,000\n", "line 2: a number may be split"),
            (
                "prefix,ceiling_bps,ticket\n10.0.0.0/8,9G,a\n11.0.0.0/8,1,5G\n",
                "line 3: a number may be split",
            ),
            ("prefix,vantages,#note\n10.0.0.0/8,1001,1002\n", "line 2: a number may be split"),
            ("prefix,vantages,#note\n10.0.0.0/8,101-102,104\n", "line 2: a number may be split"),
            ("prefix,vantages,#note\n10.0.0.0/8,101,103-104\n", "line 2: a number may be split"),
            ("prefix,vantages,ceiling_bps,exempt\n10.0.0.0/8,1001,1002\n", "line 2: a number may be split"),
            ("prefix,vantages,ceiling_bps\n10.0.0.0/8,1001,1002\n", "line 2: a number may be split"),
            ("prefix,vantages,floor_pps,exempt\n10.0.0.0/8,1,2,\n", "line 2: a number may be split"),
            ("prefix,vantages,ceiling_bps\n10.0.0.0/8,101,102\n", "line 2: a number may be split"),
            ("prefix,ceiling_bps,#note\n10.0.0.0/8,1,5 G\n", "line 2: a number may be split"),
            ("prefix,ceiling_pps,customer\n10.0.0.0/8,400,000\n", "line 2: a number may be split"),
            ("prefix,ceiling_bps,ceiling_pps\n10.0.0.0/8,10,000M\n", "ceiling_pps: \"000M\" is not a rate"),
            ("prefix,ceiling_bps,ceiling_pps\n10.0.0.0/8,1,5G,\n", "line 2: it has more fields"),
            ("prefix,customer,#note\n10.0.0.0/8,Acme, Inc,\n11.0.0.0/8,b,\n", "line 2: it has more fields"),
            ("prefix,floor_pps,floor_bps,exempt\n10.0.0.0/8,20,000\n", "line 2: a number may be split"),
            ("prefix;vantages\n10.0.0.0/8;1,250\n", "line 2: vantages: \"1,250\" may be one number"),
            ("prefix;vantages\n10.0.0.0/8;7 1,250-1,251\n", "may be one number"),
        ] {
            let error = format!("{:#}", import(text).unwrap_err());
            assert!(error.contains(cause), "{text:?}: {error}");
        }
    }
}
