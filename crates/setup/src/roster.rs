//! The roster: which routers there are, in which cells, and where they send.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::num::{NonZeroU16, NonZeroU32};

use anyhow::{Context, Result, bail, ensure};
use floodwatch_config::{CellEntry, ClusterFile, CollectorEntry, RouterEntry};
use floodwatch_model::export::{Direction, Vrfs};
use floodwatch_model::keys::CollectorId;
use floodwatch_model::names::{CellName, RegionName, VantageId, ZoneName, check_label};
use floodwatch_model::topology::{COLLECTORS_PER_ROUTER, Topology};

use crate::table::{self, Column, Row, is_digits, optional, whole, yes_or_no};
use crate::{cell_ids, judges};

pub(crate) const COLUMNS: [Column; 14] = [
    Column { name: "vantage", is_required: true, mistaken_for: &[], joins: None },
    Column { name: "region", is_required: true, mistaken_for: &[], joins: None },
    Column {
        name: "cell",
        is_required: false,
        mistaken_for: &["cell", "cells", "cellname", "site", "pop"],
        joins: None,
    },
    Column { name: "name", is_required: false, mistaken_for: &[], joins: None },
    Column { name: "exporter", is_required: false, mistaken_for: &["exporter", "exporters"], joins: None },
    Column { name: "agent", is_required: false, mistaken_for: &["agent", "agents"], joins: None },
    Column {
        name: "collectors",
        is_required: false,
        mistaken_for: &["collector", "collectors"],
        joins: None,
    },
    Column { name: "sampling_rate", is_required: false, mistaken_for: &[], joins: Some(is_one_number) },
    Column { name: "active_timeout_s", is_required: false, mistaken_for: &[], joins: Some(is_one_number) },
    Column { name: "direction", is_required: false, mistaken_for: &[], joins: None },
    Column { name: "overrule", is_required: false, mistaken_for: &[], joins: None },
    Column { name: "vrfs", is_required: false, mistaken_for: &[], joins: None },
    Column { name: "lone_vantage_at", is_required: false, mistaken_for: &[], joins: None },
    Column { name: "zone", is_required: false, mistaken_for: &[], joins: None },
];

/// One row of a roster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Router {
    pub region: RegionName,
    pub cell: CellName,
    pub entry: RouterEntry,
    /// Sorted. None for a lone vantage.
    pub collectors: Vec<SocketAddr>,
}

#[derive(Debug)]
pub(crate) struct Roster {
    pub routers: Vec<Router>,
    /// Every region's zone, or none at all.
    pub zones: HashMap<RegionName, ZoneName>,
}

/// The roster, and the columns that were not read. A row with no cell joins one named after its region.
pub(crate) fn import(text: &str) -> Result<(Roster, Vec<String>)> {
    let table = read_table(text)?;
    let routers = of_rows("line", &table.rows)?;
    let zones = named_zones(&table.rows, &routers, |line, _| format!("line {line}"))?;
    if let Some((row, it)) = table.rows.iter().zip(&routers).find(|(_, it)| !zones.contains_key(&it.region)) {
        ensure!(zones.is_empty(), "line {}: region {} has no zone, and others have one", row.line, it.region);
    }
    Ok((Roster { routers, zones }, table.ignored))
}

/// One row of a region is enough to give its zone.
pub(crate) fn named_zones(
    rows: &[Row<14>],
    routers: &[Router],
    name_row: impl Fn(usize, &Router) -> String,
) -> Result<HashMap<RegionName, ZoneName>> {
    let mut zones = HashMap::new();
    for (Row { line, fields: [.., zone] }, router @ Router { region, .. }) in rows.iter().zip(routers) {
        if !zone.is_empty() {
            let zone: ZoneName =
                zone.parse().with_context(|| format!("{}: zone", name_row(*line, router)))?;
            let home = zones.entry(region.clone()).or_insert(zone.clone());
            ensure!(
                *home == zone,
                "{}: region {region} is in both {home} and {zone}: choose one zone",
                name_row(*line, router)
            );
        }
    }
    Ok(zones)
}

pub(crate) fn read_table(text: &str) -> Result<table::Table<14>> {
    table::read(text, &COLUMNS, |field| vantage(field.trim()).is_ok(), &|_| false)
}

/// `noun` is what an error calls a row.
pub(crate) fn of_rows(noun: &str, rows: &[Row<14>]) -> Result<Vec<Router>> {
    let (mut routers, mut line_of, mut homes) = (Vec::new(), HashMap::new(), HashMap::new());
    for Row { line, fields } in rows {
        let router = Router::read(fields).with_context(|| format!("{noun} {line}"))?;
        let Router { region, cell, entry: RouterEntry { vantage, .. }, .. } = &router;
        if let Some(first) = line_of.insert(*vantage, line) {
            bail!("{noun}s {first} and {line} both list vantage {vantage}: remove one");
        }
        let home = homes.entry(cell.clone()).or_insert(region.clone());
        ensure!(home == region, "{noun} {line}: cell {cell} is in both {home} and {region}: rename one cell");
        routers.push(router);
    }
    Ok(routers)
}

pub(crate) fn vantage(field: &str) -> Result<VantageId> {
    let number = whole(field).parse().ok();
    number.map(VantageId).with_context(|| format!("vantage is {field:?}: write digits only, such as 1250"))
}

/// As `1` and `000` are. A second field with no leading zero may be the next column's own value.
fn is_one_number(first: &str, rest: &str) -> bool {
    first.len() <= 3 && is_digits(first) && rest.len() == 3 && is_digits(rest) && rest.starts_with('0')
}

/// A coarser rate can only be a slip, and would make one sample a flood of billions of packets.
const MAX_SAMPLING_RATE: u32 = 1 << 24;

/// Routers print a rate as `1000`, `1:1000`, `1/1000` or `1 in 1000`.
fn sampling_rate(field: &str) -> Result<NonZeroU32> {
    let packed = field.to_lowercase().replace(' ', "");
    let rate = ["1:", "1/", "1in"].iter().find_map(|one_in| packed.strip_prefix(one_in)).unwrap_or(field);
    whole(rate).parse().ok().filter(|rate: &NonZeroU32| rate.get() <= MAX_SAMPLING_RATE).with_context(|| {
        format!("sampling_rate is {field:?}: for 1 packet in 1000 write 1000, for every packet 1, and at most {MAX_SAMPLING_RATE}")
    })
}

fn active_timeout_s(field: &str) -> Result<NonZeroU16> {
    let seconds = field.strip_suffix('s').unwrap_or(field).trim_end();
    // A leading zero shows the second half of a sampling rate that was written as `1,024`.
    whole(seconds).parse().ok().filter(|_| !seconds.starts_with('0')).with_context(|| {
        format!("active_timeout_s is {field:?}: write whole seconds from 1 to {}, such as 60", u16::MAX)
    })
}

fn direction(field: &str) -> Result<Direction> {
    match field.to_lowercase().as_str() {
        "ingress" => Ok(Direction::Ingress),
        "egress" => Ok(Direction::Egress),
        "both" => Ok(Direction::Both),
        _ => bail!("direction is {field:?}: write ingress, egress or both"),
    }
}

/// IOS XR prints a VRF's number in hexadecimal.
fn vrfs(field: &str) -> Result<Vrfs> {
    let has_separators = |word: &str| {
        let (groups, mut lengths) = (word.split(',').count(), word.split(',').map(str::len));
        groups > 1
            && lengths.next() <= Some(3)
            && lengths.all(|length| length == 3)
            && !word.contains(['x', 'X'])
    };
    ensure!(
        !field.split([' ', ';']).any(has_separators),
        "vrfs is {field:?}, which may be one number with thousands separators or several: write one without commas, \
         and put spaces between several"
    );
    let number = |item: &str| match item.to_lowercase().strip_prefix("0x") {
        Some(digits) => u32::from_str_radix(digits, 16).ok(),
        None => whole(item).parse().ok(),
    };
    let numbers: Vec<_> = items(field).map(number).collect::<Option<_>>().with_context(|| {
        format!(
            "vrfs is {field:?}: write the numbers that the router exports, such as 0 or 0x60000000, not names"
        )
    })?;
    numbers.try_into().map_err(anyhow::Error::msg)
}

/// The parts of a field that holds a list.
fn items(field: &str) -> impl Iterator<Item = &str> {
    field.split(|c: char| c.is_whitespace() || ",;".contains(c)).filter(|item| !item.is_empty())
}

impl Router {
    fn read(fields: &[String; 14]) -> Result<Self> {
        let [
            number,
            region,
            cell,
            name,
            exporter,
            agent,
            collectors,
            rate,
            timeout,
            side,
            overrule,
            vrf_numbers,
            lone,
            _zone,
        ] = fields;
        let address = |column, field| {
            optional(field, |field| {
                let address = field.parse::<IpAddr>().ok();
                address.with_context(|| {
                    format!("{column} is {field:?}: write one IP address, such as 192.0.2.1")
                })
            })
        };
        let destination = |column, text: &str| {
            let address =
                text.parse::<SocketAddr>().ok().filter(|at| at.port() != 0 && !at.ip().is_unspecified());
            address.with_context(|| {
                format!("{column} holds {text:?}: write the ip:port that the router sends to, such as 192.0.2.9:6343")
            })
        };
        let entry = RouterEntry {
            vantage: vantage(number)?,
            name: optional(name, |name| Ok(check_label(name).map(|()| name.into())?))?,
            exporter: address("exporter", exporter)?,
            agent: address("agent", agent)?,
            sampling_rate: optional(rate, sampling_rate)?,
            active_timeout_s: optional(timeout, active_timeout_s)?,
            direction: optional(side, direction)?,
            overrule: yes_or_no("overrule", overrule)?,
            vrfs: vrfs(vrf_numbers)?,
            lone_vantage_at: optional(lone, |text| destination("lone_vantage_at", text))?,
        };
        ensure!(
            !entry.overrule
                || entry.sampling_rate.is_some()
                || entry.active_timeout_s.is_some()
                || entry.direction.is_some(),
            "overrule needs a sampling_rate, an active_timeout_s or a direction to put in place of the exports' own"
        );
        let mut collectors: Vec<_> =
            items(collectors).map(|text| destination("collectors", text)).collect::<Result<_>>()?;
        collectors.sort();
        ensure!(
            collectors.len() <= COLLECTORS_PER_ROUTER && collectors.windows(2).all(|pair| pair[0] != pair[1]),
            "collectors may list {COLLECTORS_PER_ROUTER} different addresses at most: remove one"
        );
        ensure!(
            collectors.is_empty() || entry.exporter.is_some(),
            "a router that sends to a collector needs an exporter: its source address"
        );
        let cell = if cell.is_empty() { region } else { cell };
        Ok(Self {
            region: region.parse().context("region")?,
            cell: cell.parse().context("cell")?,
            entry,
            collectors,
        })
    }
}

/// The roster of a valid file, cell by cell.
pub(crate) fn routers_of(cluster: &ClusterFile) -> Vec<Router> {
    let entries: HashMap<_, _> = cluster.routers.iter().map(|entry| (entry.vantage, entry)).collect();
    let mut collectors = HashMap::<_, BTreeSet<_>>::new();
    for collector in &cluster.collectors {
        for vantage in collector.vantages.iter() {
            collectors.entry(vantage).or_default().insert(collector.address);
        }
    }
    let seats =
        cluster.cells.iter().flat_map(|cell| cell.vantages.iter().map(move |vantage| (cell, vantage)));
    let router = |(cell, vantage): (&CellEntry, _)| Router {
        region: cell.region.clone(),
        cell: cell.name.clone(),
        entry: entries.get(&vantage).map_or_else(|| RouterEntry::new(vantage), |&entry| entry.clone()),
        collectors: collectors.remove(&vantage).into_iter().flatten().collect(),
    };
    seats.map(router).collect()
}

/// Puts in, replaces or removes single routers. A collector needs a key and a file from the deployment's folder, so
/// this may neither add one nor leave one without routers.
pub(crate) fn edit(cluster: &mut ClusterFile, mut edits: BTreeMap<VantageId, Option<Router>>) -> Result<()> {
    let before = routers_of(cluster);
    let edited =
        |router: &Router| edits.remove(&router.entry.vantage).unwrap_or_else(|| Some(router.clone()));
    let mut routers: Vec<_> = before.iter().filter_map(edited).collect();
    routers.extend(edits.into_values().flatten());
    if routers == before {
        return Ok(());
    }
    let working: HashSet<_> = before.iter().flat_map(|router| &router.collectors).collect();
    let (mut idle, mut homes) = (working.clone(), HashMap::new());
    for Router { region, cell, entry: RouterEntry { vantage, .. }, collectors } in &routers {
        let home = *homes.entry(cell).or_insert(region);
        ensure!(
            home == region,
            "vantage {vantage}: cell {cell} is in both {home} and {region}: rename one cell"
        );
        for address in collectors {
            ensure!(
                working.contains(address),
                "vantage {vantage} sends to {address}, which is no collector: only `init --update --roster` adds one"
            );
            idle.remove(address);
        }
    }
    if let Some(address) = idle.into_iter().min() {
        bail!(
            "no router would send to the collector at {address}: only `init --update --roster` retires one"
        );
    }
    set_roster(cluster, &routers);
    Ok(())
}

/// Gives the cells of a changed file the ids and the judges that they had, and checks the file. Of two topologies in
/// `before` that have one cell, the later counts.
pub(crate) fn settle(before: &[&Topology], cluster: &mut ClusterFile) -> Result<Topology> {
    cell_ids::keep(before, cluster);
    let cells = || before.iter().flat_map(|topology| topology.cells());
    let had: HashMap<_, _> = cells().map(|cell| (&cell.name, &cell.judges)).collect();
    match cluster.topology() {
        Ok(topology)
            if topology.cells().iter().all(|it| had.get(&it.name).is_none_or(|had| **had == it.judges)) =>
        {
            Ok(topology)
        }
        // The judges that were kept may also be what made it fail, if a new guard joins two cells.
        _ => judges::keep(cells(), cluster, false).and_then(|()| cluster.topology()),
    }
}

/// As `set_roster`. What a roster dropped since the revision in force returns as it was, since it still runs.
pub(crate) fn correct(cluster: &mut ClusterFile, in_force: &ClusterFile, routers: &[Router]) {
    let is_working = |collector: &&CollectorEntry| !collector.is_retired();
    let taken: HashSet<_> = cluster.collectors.iter().filter(is_working).map(|it| it.address).collect();
    let running = in_force.collectors.iter().filter(is_working).filter(|it| !taken.contains(&it.address));
    let running: HashMap<_, _> = running.map(|it| ((it.id.0, it.address), &it.vantages)).collect();
    for collector in &mut cluster.collectors {
        if let Some(&vantages) = running.get(&(collector.id.0, collector.address)) {
            collector.vantages = vantages.clone();
        }
    }
    let seated =
        |file: &ClusterFile| -> HashSet<_> { file.cells.iter().flat_map(|it| it.vantages.iter()).collect() };
    let dropped = &seated(in_force) - &seated(cluster);
    cluster
        .keys
        .iter_mut()
        .for_each(|key| key.retired &= key.generations.is_empty() || !dropped.contains(&key.vantage));
    // For their pinned judges. Later entries take precedence.
    cluster.cells.splice(..0, in_force.cells.iter().cloned());
    set_roster(cluster, routers);
}

/// Replaces the cells, the routers and the collectors. Cells come in the order of their first routers, and keep
/// their pinned judges. A collector keeps its id and its settings while it has routers.
pub fn set_roster(cluster: &mut ClusterFile, routers: &[Router]) {
    let (mut cells, mut places) = (Vec::<(&Router, Vec<_>)>::new(), HashMap::new());
    let mut senders = BTreeMap::<_, Vec<_>>::new();
    for router in routers {
        let place = *places.entry(&router.cell).or_insert_with(|| {
            cells.push((router, Vec::new()));
            cells.len() - 1
        });
        cells[place].1.push(router.entry.vantage);
        router.collectors.iter().for_each(|&to| senders.entry(to).or_default().push(router.entry.vantage));
    }
    let mut pins: HashMap<_, _> = cluster.cells.drain(..).map(|cell| (cell.name, cell.judges)).collect();
    cluster.cells.extend(cells.into_iter().map(|(first, vantages)| CellEntry {
        name: first.cell.clone(),
        region: first.region.clone(),
        vantages: vantages.into_iter().collect(),
        judges: pins.remove(&first.cell).unwrap_or_default(),
    }));

    let is_described = |r: &&RouterEntry| **r != RouterEntry::new(r.vantage);
    cluster.routers = routers.iter().map(|router| &router.entry).filter(is_described).cloned().collect();
    cluster.routers.sort_by_key(|router| router.vantage);
    cluster.fit_version();

    let mut keys: HashMap<_, _> = cluster.keys.iter_mut().map(|key| (key.vantage, key)).collect();
    routers.iter().for_each(|router| _ = keys.remove(&router.entry.vantage));
    keys.into_values().for_each(|key| key.retired = true);

    for collector in cluster.collectors.iter_mut().filter(|collector| !collector.is_retired()) {
        collector.vantages = senders.remove(&collector.address).into_iter().flatten().collect();
    }
    let used =
        cluster.collectors.iter().map(|collector| collector.id).chain(cluster.revoked.last_collector());
    let last = used.max().map_or(0, |id| id.0);
    for (place, (address, vantages)) in (1..).zip(senders) {
        let id = CollectorId(last.saturating_add(place));
        cluster.collectors.push(CollectorEntry::new(id, address, vantages.into_iter().collect()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_roster(mut cluster: ClusterFile, text: &str) -> ClusterFile {
        set_roster(&mut cluster, &import(text).unwrap().0.routers);
        cluster
    }

    fn cluster(text: &str) -> ClusterFile {
        with_roster(ClusterFile::new("test".parse().unwrap(), Vec::new(), Vec::new()), text)
    }

    #[test]
    fn reads_a_spreadsheet_export_like_a_clean_file() {
        for text in [
            "vantage,region,cell\n1,eu,ams\n2,eu,ams\n9,us,\n4,eu,ams\n",
            "\u{feff}Vantage;Region;Cell\r\n1;eu;ams\r\n;;\r\n2;eu;ams\r\n9;us\r\n4;eu;ams;;",
            "Roster, March\n\ncell\trouter\tregion\tvantage\nams\ta\teu\t 1\nams\tb\teu\t2\n\tc\tus\t9\n\"ams\"\td\teu\t4\n",
            "vantage,region,cell,#site,note\r1,eu,ams,x,\"two\rlines, here\"\r2,eu,ams,x,19\" rack\r9,us\r4.0,eu,ams",
        ] {
            let cells = cluster(text).cells;
            let cells: Vec<_> =
                cells.iter().map(|c| format!("{}/{}: {}", c.region, c.name, c.vantages)).collect();
            assert_eq!(cells, ["eu/ams: 1-2, 4", "us/us: 9"], "{text:?}");
        }
    }

    #[test]
    fn names_the_line_and_the_cause_of_a_bad_row() {
        for (text, cause) in [
            ("1,eu\n", "no header row"),
            ("vantage,region\n", "no row below"),
            ("vantage,region\n1,eu\n1,us\n", "lines 2 and 3 both list vantage 1"),
            ("vantage,region\n1.250,eu\n", "line 2: vantage is \"1.250\""),
            ("vantage,region\n1,250,eu\n", "line 2: it has more fields"),
            ("vantage,region\n1,\n", "line 2: region"),
            ("Title\r\n\r\nvantage,region\r\n1,eu\r\n\r\n\r\n#N/A,eu\r\n", "line 7: vantage is \"#N/A\""),
            ("vantage,region,note\n1,eu,\"a\nb\"\nx,eu\n", "line 4: vantage"),
            ("vantage,region,cell\n1,eu,a\n2,us,a\n", "cell a is in both eu and us"),
            ("vantage,region,note\n1,eu,a\n2,eu,\"b (old\n3,eu,c\n", "line 3: a quote is not closed"),
            ("vantage,region,note\n1,eu,\"a\n2,eu,b\n3,eu,\"c\n4,eu,d\n", "line 2: a quote is not closed"),
            ("vantage,region,name,exporter\n1,eu,\"a,192.0.2.1", "line 2: a quote is not closed"),
            ("vantage,region,\"note\n1,eu,a\n", "line 1: a quote is not closed"),
            ("vantage,region,site\n1,eu,ams\n", "line 1: the column \"site\" would not be read"),
            ("vantage,region,Cell name\n1,eu,ams\n", "if it means cell, name it cell"),
            ("vantage,region,collector\n1,eu,192.0.2.1:6343\n", "name it collectors"),
            (
                "vantage,region,collectors\n1,eu,192.0.2.1:6343\n",
                "line 2: a router that sends to a collector needs",
            ),
            ("vantage,region,exporter,collectors\n1,eu,::1,192.0.2.1\n", "write the ip:port"),
            (
                "vantage,region,exporter,collectors\n1,eu,::1,[::1]:1 [::1]:2 [::1]:3\n",
                "2 different addresses",
            ),
            ("vantage,region,name\n1,eu,a\u{1b}[2J\n", "no control character"),
            ("vantage,region,sampling_rate\n1,eu,0\n", "line 2: sampling_rate is \"0\""),
            ("vantage,region,sampling_rate\n1,eu,4000000000\n", "at most 16777216"),
            ("vantage,region,sampling_rate\n1,eu,1.000\n", "line 2: sampling_rate is \"1.000\""),
            ("vantage,region,sampling_rate\n1,eu,0.001\n", "for 1 packet in 1000 write 1000"),
            ("vantage,region,sampling_rate,active_timeout_s\n1,eu,1,024\n", "line 2: "),
            ("vantage,region,active_timeout_s\n1,eu,1m\n", "line 2: active_timeout_s is \"1m\""),
            ("vantage,region,direction\n1,eu,north\n", "write ingress, egress or both"),
        ] {
            let error = format!("{:#}", import(text).unwrap_err());
            assert!(error.contains(cause), "{text:?}: {error}");
        }
    }

    #[test]
    fn export_settings_are_read_as_people_write_them() {
        let header = "vantage,region,Sampling rate,Active timeout (s),direction";
        let clean = cluster(&format!("{header}\n1,eu,2000,60,egress\n2,eu,,,\n")).routers;
        let export = clean[0].export();
        assert_eq!((clean.len(), export.direction), (1, Some(Direction::Egress)));
        assert_eq!(
            (export.sampling_rate, export.active_timeout_s),
            (NonZeroU32::new(2000), NonZeroU16::new(60))
        );
        for typed in ["1:2000,60s,Egress", "1 in 2000, 60 s, EGRESS", "2000.0,60.0,egress"] {
            assert_eq!(cluster(&format!("{header}\n1,eu,{typed}\n2,eu\n")).routers, clean, "{typed}");
        }
    }

    #[test]
    fn vrfs_and_overrule_are_read_as_people_write_them_and_need_version_5() {
        let header = "vantage,region,sampling_rate,Overrule,VRFs";
        let clean = cluster(&format!("{header}\n1,eu,2000,yes,7 1610612736\n"));
        assert_eq!((clean.routers[0].overrule, &clean.routers[0].vrfs[..]), (true, &[7, 0x6000_0000][..]));
        assert_eq!(u32::from(clean.version), 5);
        assert_eq!(floodwatch_config::parse_toml::<ClusterFile>(&clean.to_toml().unwrap()).unwrap(), clean);
        for typed in ["TRUE,0x60000000;7;7", "1,\"7.0, 0X60000000\""] {
            assert_eq!(cluster(&format!("{header}\n1,eu,2000,{typed}\n")), clean, "{typed}");
        }
        assert_eq!(u32::from(cluster(&format!("{header}\n1,eu,2000,no,\n")).version), 3);
        for (typed, cause) in [
            (",,internet", "not names"),
            (",,1 2 3 4 5 6 7 8 9", "8 at most"),
            (",,\"1,610,612,738\"", "thousands separators"),
            (",,\"7; 100,200\"", "thousands separators"),
            (",yes,", "overrule needs"),
            ("2000,rate,", "write yes or no"),
        ] {
            let error = format!("{:#}", import(&format!("{header}\n1,eu,{typed}\n")).unwrap_err());
            assert!(error.contains("line 2") && error.contains(cause), "{error}");
        }
    }

    #[test]
    fn a_collector_keeps_its_id_and_no_other_ever_gets_it() {
        let roster = |to: &str| format!("vantage,region,exporter,collectors\n1,eu,::1,{to}\n");
        let ids = |cluster: &ClusterFile| -> Vec<_> {
            cluster
                .collectors
                .iter()
                .filter(|c| !c.is_retired())
                .map(|c| (c.id.0, c.address.port()))
                .collect()
        };
        let first = cluster(&roster("[::1]:20 [::1]:30"));
        assert_eq!(ids(&first), [(1, 20), (2, 30)]);
        let second = with_roster(first, &roster("[::1]:10 [::1]:20"));
        assert_eq!(ids(&second), [(1, 20), (3, 10)]);
        assert_eq!(ids(&with_roster(second, &roster("[::1]:30"))), [(4, 30)]);

        let mut reverted = cluster(&roster("[::1]:20"));
        reverted.inherit_revocations(&cluster(&roster("[::1]:20 [::1]:30"))).unwrap();
        assert_eq!(ids(&with_roster(reverted, &roster("[::1]:20 [::1]:40"))), [(1, 20), (3, 40)]);
    }
}
