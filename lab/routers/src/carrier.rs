//! The routers and customers that follow from a scenario and its seed.

use std::fmt::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use floodwatch_model::groups::{Listing, PrefixList, Tolerance};
use floodwatch_model::names::VantageId;
use floodwatch_synth::Scenario;
use floodwatch_synth::scenario::{Format, Routers, customer_prefixes};
use ipnet::IpNet;
use rand::seq::index::sample;

use crate::draw::{Draw, Subject, generator};

const CITIES: [&str; 16] = [
    "ams", "fra", "lon", "par", "nyc", "chi", "sjc", "sin", "mad", "waw", "sto", "mia", "dal", "sea", "tyo",
    "syd",
];
/// Of a backbone's frames.
pub(crate) const MEAN_FRAME_BITS: f64 = 850.0 * 8.0;
/// The part of an entrance's traffic that is for no customer.
pub(crate) const TRANSIT: f64 = 0.2;
const USUAL_INACTIVE_TIMEOUT_S: f64 = 15.0;

#[derive(Clone, Debug)]
pub struct Router {
    pub vantage: VantageId,
    pub name: String,
    pub region: usize,
    pub cell: String,
    /// On loopback, so that one host can send for all.
    pub address: Ipv4Addr,
    /// Its usual load.
    pub pps: f64,
    /// It samples one packet in this many.
    pub sampling: u32,
    pub format: Format,
    /// The active timeout of its flow cache, if its format has one.
    pub timeout_s: f64,
    pub inactive_timeout_s: f64,
    /// Whether its records always have zero for the TCP flags.
    pub lacks_flags: bool,
    pub back_off: Option<BackOff>,
    pub lies: bool,
    /// Places in the list of collectors.
    pub collectors: Vec<usize>,
}

/// From that time on, a router takes so many times fewer samples, and each stands for as many more packets.
#[derive(Clone, Copy, Debug)]
pub struct BackOff {
    pub from_s: f64,
    pub times: u32,
}

#[derive(Clone, Debug)]
pub struct Customer {
    pub name: String,
    pub prefixes: [IpNet; 2],
    /// Where its traffic enters.
    pub region: usize,
    /// Each router of its guard, with its part of the traffic.
    pub guard: Vec<(usize, f64)>,
}

/// Routers are listed entrances first, and their vantages are numbered from 1.
#[derive(Clone, Debug)]
pub struct Carrier {
    pub table: Routers,
    pub tolerance: Tolerance,
    pub routers: Vec<Router>,
    /// For each region, its cells of entrances.
    pub cells: Vec<Vec<Range<usize>>>,
    pub customers: Vec<Customer>,
}

impl Carrier {
    /// `None` if the scenario has no `[routers]`.
    pub fn new(scenario: &Scenario) -> Option<Self> {
        let (table, fleet) = (scenario.routers.clone()?, &scenario.fleet);
        let mut rng = generator(scenario.seed, Subject::Carrier, 0);
        let lying = Tolerance { share: table.liars, most: fleet.max_liars };
        let (routers, cells, customers) = Default::default();
        let mut carrier =
            Self { table: table.clone(), tolerance: fleet.tolerance(), routers, cells, customers };
        for (region, size) in fleet.region_sizes().into_iter().enumerate() {
            let (first, count) = (carrier.routers.len(), fleet.cells_per_region);
            let cells: Vec<_> =
                (0..count).map(|k| first + size * k / count..first + size * (k + 1) / count).collect();
            for (number, cell) in cells.iter().enumerate() {
                for router in cell.clone() {
                    let pps = table.median_gbps * 1e9 / MEAN_FRAME_BITS * rng.log_normal(table.size_sigma);
                    carrier.add(region, format!("c{number}"), format!("peer{}", router - first + 1), pps);
                }
                for liar in sample(&mut rng, cell.len(), lying.liars(cell.len())) {
                    carrier.routers[cell.start + liar].lies = true;
                }
            }
            carrier.cells.push(cells);
        }
        for number in 0..fleet.regions * table.customers {
            let (region, first) = (number / table.customers, carrier.routers.len());
            let parts: Vec<_> = (0..table.guards)
                .map(
                    |k| if k < table.guards - table.standby { rng.log_normal(table.guard_skew) } else { 0.0 },
                )
                .collect();
            let guard: Vec<_> = (first..).zip(parts.iter().map(|p| p / parts.iter().sum::<f64>())).collect();
            let site = (region + usize::from(table.remote_guards)) % fleet.regions;
            // A standby is set up like the router that it stands by for.
            let pps = carrier.customer_pps(region) / (table.guards - table.standby).max(1) as f64;
            for k in 0..table.guards {
                carrier.add(site, "edge".into(), format!("edge{}-{}", number + 1, k + 1), pps);
                carrier.routers[first + k].lies = k < lying.liars(table.guards);
            }
            let (name, prefixes) = (format!("customer-{number}"), customer_prefixes(number));
            carrier.customers.push(Customer { name, prefixes, region, guard });
        }
        Some(carrier)
    }

    fn add(&mut self, region: usize, cell: String, name: String, pps: f64) {
        let (number, table) = (self.routers.len() as u32 + 1, &self.table);
        let power_of_two = || 1 << (pps / table.samples_per_s).log2().clamp(0.0, 20.0) as u32;
        let format = table.formats[self.routers.len() % table.formats.len()];
        let round = self.routers.len() / table.formats.len();
        let timeout_s = table.timeouts_s.iter().cycle().nth(round).copied().unwrap_or(table.timeout_s);
        // NetFlow 5 has 14 bits for the rate.
        let most = if format == Format::Netflow5 { 1 << 13 } else { u32::MAX };
        let site = match region / CITIES.len() {
            0 => CITIES[region].to_owned(),
            round => format!("{}{}", CITIES[region % CITIES.len()], round + 1),
        };
        let mut collectors = vec![2 * region % table.collectors, (2 * region + 1) % table.collectors];
        collectors.dedup();
        self.routers.push(Router {
            vantage: VantageId(number),
            name: format!("{site}-{name}"),
            region,
            cell: format!("r{region}-{cell}"),
            address: Ipv4Addr::new(127, 1, (number / 250) as u8, (number % 250 + 1) as u8),
            pps,
            sampling: table.sampling.unwrap_or_else(power_of_two).min(most),
            format,
            timeout_s,
            inactive_timeout_s: USUAL_INACTIVE_TIMEOUT_S,
            lacks_flags: false,
            back_off: None,
            lies: false,
            collectors,
        });
    }

    pub fn entrances(&self, region: usize) -> Range<usize> {
        let cells = &self.cells[region];
        cells[0].start..cells[cells.len() - 1].end
    }

    /// The longest that a flow cache keeps a sample.
    pub fn cache_s(&self) -> f64 {
        let cached = self.routers.iter().filter(|router| router.format.is_cached());
        cached.map(|router| router.timeout_s).fold(0.0, f64::max)
    }

    pub fn region_pps(&self, region: usize) -> f64 {
        self.routers[self.entrances(region)].iter().map(|router| router.pps).sum()
    }

    pub(crate) fn customer_pps(&self, region: usize) -> f64 {
        self.region_pps(region) * (1.0 - TRANSIT) / self.table.customers as f64
    }

    pub(crate) fn customers_in(&self, region: usize) -> Range<usize> {
        region * self.table.customers..(region + 1) * self.table.customers
    }

    /// A checked scenario names only customers' addresses.
    pub(crate) fn owner(&self, net: IpNet) -> &Customer {
        self.customer_of(net).expect("a customer's address")
    }

    pub(crate) fn customer_of(&self, net: IpNet) -> Option<&Customer> {
        let owns = |customer: &&Customer| customer.prefixes.iter().any(|prefix| prefix.contains(&net));
        self.customers.iter().find(owns)
    }

    pub fn prefix_list(&self) -> PrefixList {
        let listings = self.customers.iter().flat_map(|Customer { name, prefixes, guard, .. }| {
            let guard: Vec<_> = guard.iter().map(|&(k, _)| self.routers[k].vantage).collect();
            let guards = if guard.is_empty() { Vec::new() } else { vec![guard] };
            let customer = Some(name.into());
            prefixes.map(|net| Listing {
                net,
                customer: customer.clone(),
                guards: guards.clone(),
                ..Listing::default()
            })
        });
        PrefixList::new(listings.collect()).expect("each prefix is listed once")
    }

    /// What `floodwatch init --roster` reads.
    pub fn roster_csv(&self, collectors: &[SocketAddr]) -> String {
        let mut text = "vantage,region,cell,name,exporter,collectors\n".to_owned();
        for router @ Router { vantage, region, cell, name, address, .. } in &self.routers {
            let to: Vec<_> = router.collectors.iter().map(|&k| collectors[k].to_string()).collect();
            _ = writeln!(text, "{},r{region},{cell},{name},{address},{}", vantage.0, to.join(" "));
        }
        text
    }

    /// What `floodwatch init --prefixes` reads.
    pub fn prefixes_csv(&self) -> String {
        let mut text = "prefix,customer,vantages\n".to_owned();
        for Customer { name, prefixes, guard, .. } in &self.customers {
            let guard: Vec<_> = guard.iter().map(|&(k, _)| self.routers[k].vantage.0.to_string()).collect();
            prefixes.iter().for_each(|prefix| _ = writeln!(text, "{prefix},{name},{}", guard.join(" ")));
        }
        text
    }
}
