//! The baseline's whole life, and the advice that informs operators without changing a vote.

use floodwatch_model::status::Status;
use floodwatch_synth::Spell;
use rayon::prelude::*;

use super::{DEADLINE_MS, Effort};
use crate::case::{Case, QUARTER};
use crate::review::Review;
use crate::rig::Rig;
use crate::table::{Results, entry, milliseconds};

/// A figure, and whether it is good enough.
type Measure = fn(&mut Rig) -> (String, bool);

struct Story {
    what: String,
    case: Case,
    limit_ms: f64,
    measure: Measure,
}

fn story(what: impl ToString, case: Case, limit_ms: f64, measure: Measure) -> Story {
    Story { what: what.to_string(), case, limit_ms, measure }
}

pub fn run(effort: &Effort) -> Results {
    let sizes: Vec<_> = effort.cells.iter().map(|&(roster, _)| roster).take(2).collect();
    let stories = |&roster: &usize| {
        let bare = Case::new(roster, QUARTER, effort.seed);
        [lives(&bare, effort.hour_s), floods(&bare, effort.hour_s), advice(&bare)].into_iter().flatten()
    };
    let stories: Vec<_> = sizes.iter().flat_map(stories).collect();
    let tell = |story: &Story| {
        let mut rig = story.case.play();
        let (figure, good) = (story.measure)(&mut rig);
        let mut faults = Review::of(&rig).faults(story.limit_ms);
        faults.extend((!good).then(|| "not enough".to_owned()));
        (figure, faults)
    };
    let told: Vec<_> = stories.par_iter().with_max_len(1).map(tell).collect();
    let mut results = Results::default();
    let mut rows: Vec<_> =
        stories[..stories.len() / sizes.len()].iter().map(|it| vec![it.what.clone()]).collect();
    for (k, (story, (figure, faults))) in stories.iter().zip(told).enumerate() {
        results.note(&story.what, &story.case, &faults);
        rows[k % (stories.len() / sizes.len())].push(entry(figure, &faults));
    }
    let names = sizes.iter().map(|roster| format!("cell of {roster}"));
    results.table("The baseline's life", &[String::new()].into_iter().chain(names).collect::<Vec<_>>(), rows);
    results
}

fn lives(bare: &Case, hour_s: f64) -> Vec<Story> {
    let late_flood = |case: Case, at_s: f64| {
        case.lasting(at_s + 2.0).flood("udp", 1.0, format_args!("at_s = {at_s}; for_s = 1"))
    };
    let every_while = format!("at_s = 1.013; for_s = 1; repeat = 12; every_s = {}", hour_s / 2.0 + 0.007);
    let day =
        bare.clone().lasting(6.0 * hour_s).with_daily_curve().liars("invert").flood("syn", 1.0, every_while);
    let rerouted = |seen_by: f64, liars| {
        let step = format!("at_s = 1; for_s = inf; intensity = 2; seen_by = {seen_by}");
        late_flood(bare.clone().liars(liars).with("surge", step), hour_s / 2.0)
    };
    vec![
        story("warm-up from nothing", bare.clone().liars("raise"), 0.0, first_clear),
        story("six hours of the daily curve, with floods of 2x", day, DEADLINE_MS, slowest),
        story(
            "a tenth of the links triple for good; liars claim a flood",
            rerouted(0.1, "raise"),
            DEADLINE_MS,
            unlocked,
        ),
        story(
            "a tenth of the links triple for good; liars search for a way to lock the cell",
            rerouted(0.1, "search unknown"),
            DEADLINE_MS,
            unlocked,
        ),
        story(
            "a quarter of the links triple for good; liars claim calm",
            rerouted(0.25, "suppress"),
            DEADLINE_MS,
            unlocked,
        ),
    ]
}

fn floods(bare: &Case, hour_s: f64) -> Vec<Story> {
    let stories = |(kind, intensity): (&str, f64)| {
        let flood = |for_s: f64, keys: &str| {
            let keys = format!("expect = 'eventually'; at_s = 1.013; for_s = {for_s}{keys}");
            bare.clone().lasting(for_s + 6.0).liars("suppress").flood(kind, intensity, keys)
        };
        let restart = "action = 'restart-vantages'; at_s = 20; for_s = 2";
        let stage_s = hour_s / 4.0;
        let name = format!("{kind} of {}x", intensity + 1.0);
        let ramp = flood(hour_s / 5.0, &format!("; ramp_s = {}", hour_s / 6.0));
        let staged = flood(hour_s, &format!("; stages = 4; stage_s = {stage_s}"));
        [
            story(
                format!("{name}: vantages restart in mid-flood"),
                flood(60.0, "").with("fault", restart),
                2000.0,
                held,
            ),
            story(format!("{name}: a ramp of ten minutes"), ramp, (hour_s / 6.0 + 2.0) * 1000.0, slowest),
            story(format!("{name}: an hour long"), flood(hour_s, ""), 2000.0, held),
            story(
                format!("{name}: a quarter of the cell every 15 minutes"),
                staged,
                hour_s * 1000.0,
                slowest,
            ),
        ]
    };
    // Each tenth has time to be learned as normal before the next comes.
    let tenths =
        format!("expect = 'eventually'; at_s = 1; for_s = inf; stages = 10; stage_s = {}", hour_s * 0.6);
    let patient = bare.clone().lasting(hour_s * 6.0).liars("suppress").flood("syn", 4.0, tenths);
    let patient = story("syn of 5x: a tenth of the cell every 36 minutes", patient, f64::MAX, slowest);
    [("udp", 1.0), ("syn", 4.0), ("mimic", 2.5)].into_iter().flat_map(stories).chain([patient]).collect()
}

fn advice(bare: &Case) -> Vec<Story> {
    let partial = "expect = 'eventually'; seen_by = 0.25; at_s = 1; for_s = inf";
    let late = "fraction = 0.12; delay_ms = [200, 3000]; at_s = 0; for_s = inf";
    let lying = bare.clone().lasting(90.0).liars("raise").with("drowning", late);
    vec![
        story(
            "a flood on a quarter of the cell",
            bare.clone().flood("syn", 4.0, partial),
            f64::INFINITY,
            advised,
        ),
        story("liars among late vantages", lying, 0.0, suspected),
    ]
}

fn whole(rig: &Rig) -> Spell {
    Spell { start_s: 0.0, end_s: rig.world.scenario().duration_s }
}

fn slowest(rig: &mut Rig) -> (String, bool) {
    let ms = Review::of(rig).slowest_ms();
    (if ms.is_finite() { format!("flagged in {}", milliseconds(ms)) } else { String::new() }, true)
}

fn first_clear(rig: &mut Rig) -> (String, bool) {
    let ever = Spell { start_s: f64::NEG_INFINITY, ..whole(rig) };
    let at_s =
        rig.courts[0].trace.stretches(Status::Clear, ever).next().map_or(f64::INFINITY, |it| it.start_s);
    (format!("clear after {}", milliseconds((at_s + Rig::LEAD.as_secs_f64()) * 1000.0)), at_s <= 0.0)
}

/// A rerouting may cost some time, but the cell must be clear again before the last flood.
fn unlocked(rig: &mut Rig) -> (String, bool) {
    let (trace, end_s) = (&rig.courts[0].trace, whole(rig).end_s);
    let recovered = trace.seconds_of(Status::Clear, Spell { start_s: end_s - 12.0, end_s }) >= 10.0;
    let rerouted = Spell { start_s: 0.0, end_s: end_s - 2.0 };
    (format!("not clear for {:.0} s", rerouted.end_s - trace.seconds_of(Status::Clear, rerouted)), recovered)
}

/// The flood must read attack to its end, and the cell be clear again afterwards.
fn held(rig: &mut Rig) -> (String, bool) {
    let (trace, flood) = (&rig.courts[0].trace, rig.world.floods().next().expect("there is one").spell);
    let lapse_s = flood.end_s - flood.start_s - trace.seconds_of(Status::Attack, flood);
    let cleared = trace.seconds_of(Status::Clear, Spell { start_s: flood.end_s, ..whole(rig) }) > 2.0;
    (format!("attack for all but {lapse_s:.1} s"), lapse_s < 5.0 && cleared)
}

fn advised(rig: &mut Rig) -> (String, bool) {
    let advisory = rig.view(0).unconfirmed;
    let figure = advisory
        .as_ref()
        .map_or("no advisory".into(), |it| format!("unconfirmed, {} witnesses", it.witnesses));
    (figure, advisory.is_some() && rig.courts[0].trace.alarms.is_empty())
}

fn suspected(rig: &mut Rig) -> (String, bool) {
    let (liars, suspects) = (rig.world.liars(0, 0.0), rig.view(0).suspects);
    let guilty = suspects.iter().filter(|suspect| liars.contains(suspect)).count();
    let figure = format!("{guilty} of {} liars listed, and {} others", liars.len(), suspects.len() - guilty);
    (figure, suspects == liars)
}
