//! `floodwatch report`.

use std::io::{self, BufWriter, Write};
use std::time::Duration;

use anyhow::ensure;
use floodwatch_model::customer::Mitigation;
use floodwatch_model::customer_report::{CustomerReport, ReportedAttack};
use floodwatch_model::mitigation::Action;
use floodwatch_model::names::list;
use floodwatch_model::protection::Protection;
use floodwatch_model::time::UnixMs;

use super::profile::percent;
use super::{ClusterArgs, times, write_json_line};
use crate::table::columns;
use crate::words::{self, timestamp};

const HEADINGS: [&str; 8] =
    ["ID", "VICTIM", "VECTORS", "BEGAN", "LASTED", "PEAK", "DROPPED", "WHAT WAS DONE"];
/// Of one attack. `--json` has all.
const MOST_ROUTES: usize = 4;

#[derive(clap::Args)]
#[group(id = "report")]
pub struct Args {
    /// Exactly as the prefix list has it. A customer's own token needs none
    #[arg(long, value_name = "NAME")]
    customer: Option<String>,
    /// How long ago, such as 7d, or a time, such as 2027-01-05T14:00Z [default: 30 days before --until]
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    since: Option<UnixMs>,
    /// [default: now]
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    until: Option<UnixMs>,
    /// Print the API's answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let [since, until] = [args.since, args.until].map(|time| time.map(|time| time.0.to_string()));
    let given = [("customer", args.customer), ("since", since), ("until", until)];
    let given = given.into_iter().filter_map(|(name, value)| Some((name, value?)));
    let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(given).finish();
    let report: CustomerReport = args.cluster.client()?.fetch(&format!("/v1/report?{query}")).await?;
    let mut out = BufWriter::new(io::stdout());
    match args.json {
        true => write_json_line(&mut out, &report)?,
        false => write!(out, "{}", in_words(&report))?,
    }
    out.flush()?;
    ensure!(
        !report.incomplete,
        "a zone is out of reach or a part of the history is lost, so this report may lack attacks"
    );
    Ok(())
}

fn in_words(report: &CustomerReport) -> String {
    let [since, until] = [report.since_ms, report.until_ms].map(timestamp);
    let (count, customer) = (words::count(report.attack_count, "attack"), words::printable(&report.customer));
    let mut text = format!("{count} on {customer} from {since:.0} until {until:.0}\n");
    if report.dismissed_count > 0 {
        text += &format!("That leaves out {}.\n", words::count(report.dismissed_count, "false alarm"));
    }
    if report.attack_count > 0 {
        text += &attacks(report, &count);
    }
    if !report.other_mitigation.is_empty() {
        let headings = ["OTHER ROUTES AND RULES", "FROM", "UNTIL", "BY"];
        text += &format!("\n{}", columns(headings, report.other_mitigation.iter().map(other_row)));
    }
    text
}

fn attacks(report: &CustomerReport, count: &str) -> String {
    let dropped = report.discarded_bytes.map_or("not known".into(), |bytes| {
        format!("{}, known for {} of {count}", volume(bytes), report.measured_count)
    });
    let partly = match report.partly_mitigated_count {
        0 => String::new(),
        partly => format!(", {partly} of them in part"),
    };
    format!(
        "\nUnder attack        {}\nLargest peak        {}\nMitigated           {} of {count}{partly}\nDropped by routers  {dropped}\n\n{}",
        words::age(Duration::from_millis(report.under_attack_ms)),
        words::size(report.peak_reported_pps, report.peak_reported_bps),
        report.mitigated_count,
        columns(HEADINGS, report.attacks.iter().map(row))
    )
}

fn row(attack: &ReportedAttack) -> [String; 8] {
    let step = |done: &Mitigation| {
        let lasted = done
            .withdrawn_ms
            .map_or("in force".into(), |end| format!("for {}", words::age(end.since(done.since_ms))));
        format!("{} after {:.1} s ({lasted})", what(done), done.since_ms.since(attack.began_ms).as_secs_f64())
    };
    // Whatever is left unsaid must matter least.
    let mut done = Vec::from_iter(&attack.mitigation);
    done.sort_by_key(|it| {
        (it.action != Action::Blackhole, it.action != Action::Divert, it.withdrawn_ms.is_some())
    });
    let is_diverted = done.iter().any(|it| it.action == Action::Divert);
    let dropped = |(dropped, offered): (u64, u64)| {
        let share = percent((dropped as f64 / offered.max(1) as f64).min(1.0));
        format!("{} ({share}){}", volume(dropped), if is_diverted { ", not counting scrubbing" } else { "" })
    };
    let doubt = match attack.protection {
        Protection::Part => "in part: ",
        Protection::Unknown => "effect not known: ",
        Protection::None => "only after its end: ",
        Protection::Whole => "",
    };
    [
        list(&attack.ids),
        words::victim(attack.victim),
        words::mix(&attack.vectors),
        format!("{:.0}", timestamp(attack.began_ms)),
        attack.ended_ms.map_or("still open".into(), |ended| words::age(ended.since(attack.began_ms))),
        words::size(attack.peak_reported_pps, attack.peak_reported_bps),
        attack.discarded_bytes.zip(attack.offered_bytes).map_or("not known".into(), dropped),
        match attack.mitigation.len() {
            0 if attack.protection == Protection::Unknown => "not known".into(),
            0 => "nothing".into(),
            count => {
                format!("{doubt}{}", words::some_of(done.into_iter().map(step), count, MOST_ROUTES))
            }
        },
    ]
}

fn other_row(done: &Mitigation) -> [String; 4] {
    [
        what(done),
        format!("{:.0}", timestamp(done.since_ms)),
        done.withdrawn_ms.map_or("in force".into(), |end| format!("{:.0}", timestamp(end))),
        if done.by_operator { "operator" } else { "policy" }.into(),
    ]
}

fn what(Mitigation { action, prefix, rule, .. }: &Mitigation) -> String {
    format!("{action} {prefix}{}", rule.as_ref().map(|rule| format!(" ({rule})")).unwrap_or_default())
}

fn volume(bytes: u64) -> String {
    words::bit_rate(bytes).replace("bit/s", "B")
}
