//! `floodwatch attacks`.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use floodwatch_model::attack::{Attack, AttackId, AttackPage};
use floodwatch_model::names::{RegionName, list};
use floodwatch_model::status::VantagePage;
use floodwatch_model::time::UnixMs;
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::{ClusterArgs, csv, effect, profile, times, write_json_line};
use crate::table::{self, Names};
use crate::{Client, clock, words};

/// Of past attacks, unless they go to a spreadsheet.
const DEFAULT_LIMIT: usize = 100;
/// A spreadsheet's rows are held and written so many at a time. All open attacks fit.
const CSV_ROWS_AT_ONCE: usize = 20_000;

#[derive(clap::Args)]
#[group(id = "attacks")]
pub struct Args {
    /// Only this attack, with its entrances, what mitigation has achieved, and what it is made of
    #[arg(conflicts_with_all = ["all", "limit", "before", "search"])]
    id: Option<AttackId>,
    /// Print only what that attack is made of
    #[arg(long, requires = "id", conflicts_with = "csv")]
    profile: bool,
    /// Print only what routers were offered and dropped of that attack, and all that was done about it
    #[arg(long, requires = "id", conflicts_with_all = ["csv", "profile"])]
    effect: bool,
    /// Also write that attack's sampled headers to this file
    #[arg(long, value_name = "FILE", requires = "id")]
    pcap: Option<PathBuf>,
    /// Those that have ended too. A search takes them in as well
    #[arg(long)]
    all: bool,
    /// Search only the open ones
    #[arg(long, conflicts_with = "all")]
    open: bool,
    #[command(flatten)]
    search: Search,
    /// At most this many, newest first
    #[arg(long, value_name = "N")]
    limit: Option<NonZeroUsize>,
    /// Only those that are older than this one
    #[arg(long, value_name = "ID")]
    before: Option<AttackId>,
    /// Print the API's answer
    #[arg(long)]
    json: bool,
    /// Print a row for each, with no limit by default
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(clap::Args)]
#[group(id = "search")]
pub(super) struct Search {
    /// Search for victims inside this prefix or address, or around it
    #[arg(long)]
    prefix: Option<String>,
    /// Search for this customer's
    #[arg(long, value_name = "NAME")]
    customer: Option<String>,
    /// Search for this region's
    #[arg(long, value_name = "NAME")]
    region: Option<String>,
    /// Search for those that had not ended before this: how long ago, such as 7d, or a time, such as 2027-01-05T14:00Z
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    since: Option<UnixMs>,
    /// Search for those that had begun by this
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    until: Option<UnixMs>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (client, mut out) = (args.cluster.client()?, BufWriter::new(io::stdout()));
    let profile_path = |id: &AttackId| format!("/v1/attacks/{id}/profile");
    let effect_path = |id: &AttackId| format!("/v1/attacks/{id}/effect");
    if let Some((id, file)) = args.id.as_ref().zip(args.pcap.as_ref()) {
        let pcap = client.download(&format!("/v1/attacks/{id}/samples.pcap")).await?;
        std::fs::write(file, pcap).with_context(|| format!("cannot write {}", file.display()))?;
    }
    if let Some(path) = args.id.as_ref().filter(|_| args.profile).map(profile_path) {
        match args.json {
            true => write_json_line(&mut out, &client.fetch::<Value>(&path).await?)?,
            false => write!(out, "{}", profile::in_words(&client.fetch(&path).await?))?,
        }
        return Ok(out.flush()?);
    }
    if let Some(id) = args.id.as_ref().filter(|_| args.effect) {
        if args.json {
            write_json_line(&mut out, &client.fetch::<Value>(&effect_path(id)).await?)?;
        } else {
            let is_open = client.fetch::<Attack>(&format!("/v1/attacks/{id}")).await?.ended_ms.is_none();
            write!(out, "{}", effect::in_words(&client.fetch(&effect_path(id)).await?, is_open, usize::MAX))?;
        }
        return Ok(out.flush()?);
    }
    if args.csv {
        return args.write_csv(&client, out).await;
    }
    let limit =
        args.limit.map_or(if args.is_only_open() { usize::MAX } else { DEFAULT_LIMIT }, NonZeroUsize::get);
    if args.json {
        let page = args.first_page::<Value>(&client, limit).await?;
        match args.id {
            Some(_) => write_json_line(&mut out, &page.attacks[0])?,
            None => write_json_line(&mut out, &page)?,
        }
        return Ok(out.flush()?);
    }
    let AttackPage { attacks, next, .. } = args.first_page::<Attack>(&client, limit).await?;
    let names = names(&client, attacks.iter().map(|attack| attack.region.clone()).collect()).await;
    write!(out, "{}", table::attacks(&attacks, &names, clock::now().wall))?;
    if let (Some(_), [attack]) = (&args.id, &attacks[..]) {
        write!(out, "\n{}", details(attack, &names))?;
        write!(out, "{}", super::remarks::in_words(&client, attack).await)?;
        if attack.victim.is_some() {
            let (paths, is_open) =
                ([effect_path(&attack.id), profile_path(&attack.id)], attack.ended_ms.is_none());
            let (done, made_of) = tokio::join!(client.fetch(&paths[0]), client.fetch(&paths[1]));
            match done {
                Ok(own) => {
                    write!(out, "\n{}", effect::in_words(&own, is_open, effect::CHANGES_WITH_AN_ATTACK))?
                }
                Err(why) => eprintln!("warning: the effect of mitigation cannot be read: {why}"),
            }
            match made_of {
                Ok(own) => write!(out, "\n{}", profile::in_words(&own))?,
                Err(why) => eprintln!("warning: the attack's profile cannot be read: {why}"),
            }
        }
    }
    if let Some(next) = next {
        writeln!(out, "There are older ones: add --before {next}")?;
    }
    Ok(out.flush()?)
}

/// An attack in a page. `--json` keeps the fields that this release does not know.
trait Listed: DeserializeOwned {
    fn began_ms(&self) -> Option<u64>;
}

impl Listed for Attack {
    fn began_ms(&self) -> Option<u64> {
        Some(self.began_ms.0)
    }
}

impl Listed for Value {
    fn began_ms(&self) -> Option<u64> {
        self["began_ms"].as_u64()
    }
}

fn warn_of_lost_history(client: &Client) {
    // The client has named any zone that a hub cannot reach.
    if !client.has_missed_a_zone() {
        eprintln!("warning: every server has lost a part of the history, so this list may lack attacks");
    }
}

impl Args {
    fn is_only_open(&self) -> bool {
        self.open || (self.search.parameters().is_empty() && !self.all)
    }

    async fn write_csv(&self, client: &Client, mut out: impl Write) -> anyhow::Result<()> {
        let mut left = self.limit.map_or(usize::MAX, NonZeroUsize::get);
        let mut page = self.first_page::<Attack>(client, left.min(CSV_ROWS_AT_ONCE)).await?;
        let (mut routers, mut regions, mut has_warned) = (Names::default(), BTreeSet::new(), page.incomplete);
        writeln!(out, "{}", csv::ATTACK_HEADING)?;
        loop {
            let new = page.attacks.iter().map(|it| it.region.clone()).filter(|it| regions.insert(it.clone()));
            routers.extend(names(client, new.collect()).await);
            left = left.saturating_sub(page.attacks.len());
            page.attacks.into_iter().try_for_each(|attack| csv::attack(&mut out, &attack, &routers))?;
            out.flush()?;
            let Some(next) = page.next.filter(|_| left > 0) else { return Ok(()) };
            page = self.list(client, Some(&next), left.min(CSV_ROWS_AT_ONCE)).await?;
            if page.incomplete && !std::mem::replace(&mut has_warned, true) {
                warn_of_lost_history(client);
            }
        }
    }

    /// It warns of what the page may lack.
    async fn first_page<A: Listed>(&self, client: &Client, limit: usize) -> anyhow::Result<AttackPage<A>> {
        let page = match &self.id {
            Some(id) => AttackPage {
                attacks: vec![client.fetch(&format!("/v1/attacks/{id}")).await?],
                cursor: String::new(),
                next: None,
                incomplete: false,
                unwatched: Vec::new(),
                copied: [].into(),
            },
            None => self.list(client, self.before.as_ref(), limit).await?,
        };
        if page.incomplete {
            warn_of_lost_history(client);
        }
        if let Some(name) = self.search.customer.as_ref().filter(|_| page.attacks.is_empty())
            && let Ok(false) = client.lists_customer(name).await
        {
            eprintln!("warning: the prefix list has no customer {name:?}");
        }
        for gap in &page.unwatched {
            eprintln!("warning: {}, so a flood there would be missing", words::unwatched(gap));
        }
        Ok(page)
    }

    /// Each hub may lack another zone. Then each region is asked for by itself, unless the list has further pages.
    async fn list<A: Listed>(
        &self,
        client: &Client,
        before: Option<&AttackId>,
        limit: usize,
    ) -> anyhow::Result<AttackPage<A>> {
        let first = self.list_in::<A>(client, None, before, limit).await?;
        if !first.incomplete
            || !client.has_missed_a_zone()
            || first.next.is_some()
            || self.search.region.is_some()
        {
            return Ok(first);
        }
        let (regions, mut attacks, mut unwatched) =
            (client.regions_at_any_hub().await, Vec::new(), Vec::new());
        for page in
            join_all(regions.iter().map(|region| self.list_in::<A>(client, Some(region), before, limit)))
                .await
        {
            let Ok(page @ AttackPage { incomplete: false, next: None, .. }) = page else { return Ok(first) };
            attacks.extend(page.attacks);
            unwatched.extend(page.unwatched);
        }
        if regions.is_empty() || (self.limit.is_some() && attacks.len() > limit) {
            return Ok(first);
        }
        attacks.sort_by_key(|attack| Reverse(attack.began_ms()));
        Ok(AttackPage { attacks, unwatched, incomplete: false, copied: [].into(), ..first })
    }

    /// Joins the server's pages, which a search may leave short or empty. The cursor is the first one's.
    async fn list_in<A: Listed>(
        &self,
        client: &Client,
        region: Option<&RegionName>,
        before: Option<&AttackId>,
        limit: usize,
    ) -> anyhow::Result<AttackPage<A>> {
        let mut parameters = self.search.parameters();
        parameters.extend(self.is_only_open().then(|| ("open", "true".into())));
        parameters.extend(region.map(|region| ("region", region.to_string())));
        let fetch = async |before: Option<&AttackId>, limit: usize| {
            let mut query = form_urlencoded::Serializer::new(String::new());
            query.extend_pairs(&parameters).append_pair("limit", &limit.to_string());
            let query = query.extend_pairs(before.map(|id| ("before", id.to_string()))).finish();
            client.fetch::<AttackPage<A>>(&format!("/v1/attacks?{query}")).await
        };
        let mut all = fetch(before, limit).await?;
        while all.attacks.len() < limit && all.next.is_some() {
            let page = fetch(all.next.as_ref(), limit - all.attacks.len()).await?;
            ensure!(page.next != all.next, "the server's pages do not go on");
            all.attacks.extend(page.attacks);
            all.next = page.next;
            all.incomplete |= page.incomplete;
        }
        Ok(all)
    }
}

impl Search {
    pub(super) fn parameters(&self) -> Vec<(&'static str, String)> {
        let [since, until] = [self.since, self.until].map(|time| time.map(|time| time.0.to_string()));
        let values = [self.prefix.clone(), self.customer.clone(), self.region.clone(), since, until];
        let named = ["prefix", "customer", "region", "since", "until"].into_iter().zip(values);
        named.filter_map(|(name, value)| Some((name, value?))).collect()
    }
}

/// Those of these regions' routers. A router whose name cannot be had is shown by its number.
pub(super) async fn names(client: &Client, regions: BTreeSet<RegionName>) -> Names {
    let ask = async |region| client.fetch::<VantagePage>(&format!("/v1/vantages?region={region}")).await;
    let lists = join_all(regions.into_iter().map(ask)).await.into_iter().flatten();
    lists.flat_map(|list| list.vantages).filter_map(|row| Some((row.vantage, row.name?.into()))).collect()
}

fn details(attack: &Attack, names: &Names) -> String {
    let ports = if attack.source_ports.is_empty() { "any".into() } else { list(&attack.source_ports) };
    let rate = |vantage| attack.entrance_rates.iter().find(|entrance| entrance.vantage == vantage);
    let row = |&vantage| {
        let size = rate(vantage).map_or("-".into(), |rate| words::size(rate.pps, rate.bps));
        [table::name(names, vantage), vantage.to_string(), size]
    };
    let entrances = match attack.entrances.is_empty() {
        true => String::new(),
        false => {
            format!("\n{}", table::columns(["ENTRANCE", "VANTAGE", "NOW"], attack.entrances.iter().map(row)))
        }
    };
    format!("Confirmed by: {}. Source ports: {ports}.\n{entrances}", words::word(&attack.basis))
}
