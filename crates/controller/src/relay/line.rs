//! What a controller sends to the relay, and which of it is too old to pass on.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::net::IpAddr;
use std::str::FromStr;

use anyhow::{Context, Result};
use floodwatch_model::time::Epoch;
use ipnet::IpNet;

/// Ends the attributes of a blackhole that lacks the usual community. ExaBGP sends no peer a route's name.
pub const NAMED_BLACKHOLE: &str = " name blackhole";

/// `v1 EPOCH [neighbor ADDRESS] announce WHAT ATTRIBUTES`, or the same with `withdraw`. A relay of 0.3, which runs
/// until ExaBGP restarts, understands a plain route with no neighbor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    /// Of the newest attack on the prefix that its sender knew of.
    pub epoch: Epoch,
    /// Whether it is a withdrawal that gives way to any controller that wants the route. Its epoch then has a leading
    /// zero, which an older relay passes over.
    pub yields: bool,
    pub neighbor: Option<IpAddr>,
    pub announce: bool,
    /// `route PREFIX`, or `flow route destination PREFIX` and the rest of the match.
    pub what: String,
    pub attributes: String,
}

impl Line {
    /// By the community of RFC 7999, or by its name.
    pub fn is_blackhole(&self) -> bool {
        self.attributes.ends_with(NAMED_BLACKHOLE)
            || self.attributes.split(' ').any(|word| word == "65535:666")
    }

    /// Whether one neighbor's line counts there, rather than this announcement to all of them.
    fn goes_before(&self, general: &Self) -> bool {
        self.announce && self.is_blackhole() >= general.is_blackhole()
    }

    /// As ExaBGP names it.
    pub fn family(&self) -> String {
        let (version, is_rule) = (if self.what.contains(':') { 6 } else { 4 }, self.what.starts_with("flow"));
        format!("ipv{version} {}", if is_rule { "flow" } else { "unicast" })
    }

    pub fn for_exabgp(&self) -> String {
        let neighbor = self.neighbor.map(|address| format!("neighbor {address} ")).unwrap_or_default();
        let verb = if self.announce { "announce" } else { "withdraw" };
        format!("{neighbor}{verb} {} {}", self.what, self.attributes)
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "v1 {}{} {}", if self.yields { "0" } else { "" }, self.epoch.0, self.for_exabgp())
    }
}

impl FromStr for Line {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_plain =
            text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b" -.:/[]=>&!".contains(&byte));
        let words: Vec<_> = text.split(' ').collect();
        let parse = || {
            let ["v1", epoch, rest @ ..] = &words[..] else { return None };
            let (neighbor, rest) = match rest {
                ["neighbor", address, rest @ ..] => (Some(address.parse().ok()?), rest),
                _ => (None, rest),
            };
            let [verb @ ("announce" | "withdraw"), rest @ ..] = rest else { return None };
            let (["route", prefix, ..] | ["flow", "route", "destination", prefix, ..]) = rest else {
                return None;
            };
            prefix.parse::<IpNet>().ok()?;
            let end = rest.iter().position(|word| ["next-hop", "discard", "rate-limit"].contains(word))?;
            let yields = epoch.len() > 1 && epoch.starts_with('0');
            let (epoch, announce) = (Epoch(epoch.parse().ok()?), *verb == "announce");
            Some(Self {
                epoch,
                yields,
                neighbor,
                announce,
                what: rest[..end].join(" "),
                attributes: rest[end..].join(" "),
            })
        };
        parse().filter(|_| is_plain).context("it sent no route that this version understands")
    }
}

/// One connection. Each output of a controller has its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Controller {
    pub number: u64,
    pub identity: Option<Identity>,
}

/// An output, through all its connections and its controller's restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Identity {
    pub controller: u64,
    pub output: u64,
}

impl Identity {
    /// A controller is known by the `place` of its state folder, which no other on the machine has, and by its
    /// `outputs`. So what an output has left counts for nothing once that is given up.
    pub fn of_controller(place: [u64; 2], outputs: impl Hash) -> u64 {
        BuildHasherDefault::<DefaultHasher>::default().hash_one((place, outputs))
    }

    pub fn new(controller: u64, output: &str) -> Self {
        Self { controller, output: BuildHasherDefault::<DefaultHasher>::default().hash_one(output) }
    }
}

impl Controller {
    /// Whether both are connections of one controller.
    fn is_kin(self, other: Self) -> bool {
        self.identity.zip(other.identity).is_some_and(|(a, b)| a.controller == b.controller)
    }
}

/// ExaBGP has long since sent so many withdrawals.
const MOST_WITHDRAWN: usize = 100_000;

/// What ExaBGP has been told of each route, and by whom.
#[derive(Debug, Default)]
pub struct Fence {
    routes: BTreeMap<String, BTreeMap<Option<IpAddr>, Passed>>,
    withdrawn: usize,
}

#[derive(Debug, Default)]
struct Passed {
    attributes: String,
    is_announced: bool,
    /// What each has announced, with the epoch of its newest attack.
    wanted: BTreeMap<Controller, Line>,
    /// The same of connections that have ended. Their outputs will repeat or withdraw it, and until then it counts
    /// for the other outputs of their own controller.
    left: BTreeMap<Controller, Line>,
}

impl Fence {
    /// The lines to give ExaBGP for this one, and whether the route is kept for another controller.
    pub fn pass(&mut self, sender: Controller, line: &Line) -> (Vec<Line>, bool) {
        if self.withdrawn >= MOST_WITHDRAWN {
            self.routes.retain(|_, scopes| scopes.values().any(|passed| passed.is_announced));
            self.withdrawn = 0;
        }
        let scopes = self.routes.entry(line.what.clone()).or_default();
        let recalled = Vec::from_iter(scopes.values_mut().flat_map(|passed| passed.recall(sender, line)));
        let outcome = self.route(sender, line);
        for passed in self.routes.entry(line.what.clone()).or_default().values_mut() {
            recalled.iter().for_each(|&gone| passed.on_gone(gone));
        }
        outcome
    }

    fn route(&mut self, sender: Controller, line: &Line) -> (Vec<Line>, bool) {
        let scopes = self.routes.entry(line.what.clone()).or_default();
        let attributes = scopes.get(&None).map_or(&line.attributes, |all| &all.attributes).clone();
        let passed = scopes.entry(line.neighbor).or_insert(Passed { attributes, ..Passed::default() });
        let is_repeat = passed.wanted.get(&sender).is_some_and(|own| own.attributes == line.attributes);
        let chosen = passed.choose(sender, line);
        let is_kept = chosen.is_none();
        // What is kept is the other's route, and not what the sender had made of it.
        let kept = || passed.best().filter(|own| own.attributes != passed.attributes).cloned();
        let Some(chosen) = chosen.or_else(kept) else { return (Vec::new(), true) };
        self.withdrawn += usize::from(!chosen.announce);
        let (all, named): (Vec<_>, Vec<_>) = scopes.iter_mut().partition(|(neighbor, _)| neighbor.is_none());
        let (all, named) = (all.into_iter().next().map(|(_, all)| all), named.into_iter());
        let lines = match (line.neighbor, all) {
            (None, Some(all)) => all.send_to_all(chosen, is_repeat, named.map(|(_, own)| own).collect()),
            (neighbor, all) => {
                let general = all.and_then(|all| all.best()).filter(|general| !chosen.goes_before(general));
                let chosen = general.map_or(chosen, |general| Line { neighbor, ..general.clone() });
                scopes.entry(neighbor).or_default().send(chosen, false)
            }
        };
        (lines, is_kept)
    }

    /// ExaBGP has refused it, so its sender will not withdraw it.
    pub fn on_refused(&mut self, sender: Controller, line: &Line) {
        let passed = self.routes.get_mut(&line.what).and_then(|scopes| scopes.get_mut(&line.neighbor));
        passed.into_iter().for_each(|passed| _ = passed.wanted.remove(&sender));
    }

    /// Its routes stay, but nobody may be left to withdraw them, so they keep no other controller from that.
    pub fn on_gone(&mut self, controller: Controller) {
        self.routes.values_mut().flat_map(BTreeMap::values_mut).for_each(|passed| passed.on_gone(controller));
    }

    pub fn has_routes(&self) -> bool {
        self.routes.values().flat_map(BTreeMap::values).any(|passed| passed.is_announced)
    }
}

impl Passed {
    fn on_gone(&mut self, gone: Controller) {
        let line = self.wanted.remove(&gone).filter(|_| gone.identity.is_some());
        self.left.extend(line.map(|line| (gone, line)));
    }

    /// Has what the sender's other outputs have left count as wanted, and returns whose that is. This line takes the
    /// place of what its own output has left, under any name.
    fn recall(&mut self, sender: Controller, line: &Line) -> Vec<Controller> {
        let is_like = |own: &Line| (own.neighbor, &own.attributes) == (line.neighbor, &line.attributes);
        self.wanted.retain(|own, _| *own == sender || !own.is_kin(sender) || own.identity != sender.identity);
        let mut kin = Vec::from_iter(self.left.extract_if(.., |gone, _| gone.is_kin(sender)));
        kin.retain(|(gone, own)| gone.identity != sender.identity && !is_like(own));
        let recalled = kin.iter().map(|(gone, _)| *gone).collect();
        self.wanted.extend(kin);
        recalled
    }

    /// What is to stand after this line.
    ///
    /// None for a withdrawal while another controller is there that wants the route for a newer attack, since it was
    /// decided before its sender had read of that.
    ///
    /// A peer has one route for a prefix. Where two outputs of one controller want it, the blackhole goes first, and the
    /// one that is left takes the place of the one that is withdrawn.
    fn choose(&mut self, sender: Controller, line: &Line) -> Option<Line> {
        let before = self.wanted.remove(&sender).map(|own| own.epoch);
        let is_sibling =
            |&(other, own): &(&Controller, &Line)| other.is_kin(sender) && own.attributes != line.attributes;
        let sibling = self.wanted.iter().find(is_sibling).map(|(_, own)| own);
        let chosen = sibling.filter(|own| !line.goes_before(own)).unwrap_or(line).clone();
        if line.announce {
            let epoch = line.epoch.max(before.unwrap_or(line.epoch));
            self.wanted.insert(sender, Line { epoch, ..line.clone() });
        } else if !chosen.announce {
            if self.wanted.values().any(|other| line.yields || other.epoch > line.epoch) {
                return None;
            }
            (self.wanted, self.left) = Default::default();
        }
        Some(chosen)
    }

    fn best(&self) -> Option<&Line> {
        self.wanted.values().max_by_key(|own| (own.is_blackhole(), own.attributes == self.attributes))
    }

    /// ExaBGP 4.2 files what it has yet to send by attributes, and sends the files in any order. Only a withdrawal
    /// takes a route out of its former file, so one goes before each change of attributes.
    fn send(&mut self, line: Line, differs_somewhere: bool) -> Vec<Line> {
        let is_changed = line.announce && (differs_somewhere || self.attributes != line.attributes);
        (self.attributes, self.is_announced) = (line.attributes.clone(), line.announce);
        is_changed.then(|| Line { announce: false, ..line.clone() }).into_iter().chain([line]).collect()
    }

    /// ExaBGP has no word for all neighbors but some. So those that have a route of their own get it back at once,
    /// and are spared the repeats.
    fn send_to_all(&mut self, line: Line, is_repeat: bool, named: Vec<&mut Self>) -> Vec<Line> {
        let own = |named: &Self| {
            let stands =
                |own: &&Line| !line.announce || (own.goes_before(&line) && own.attributes != line.attributes);
            named.best().filter(stands).cloned()
        };
        let is_unchanged = is_repeat && line.announce && self.attributes == line.attributes;
        let is_skipped = is_unchanged && named.iter().any(|named| own(named).is_some());
        let differs = named.iter().any(|named| named.is_announced && named.attributes != line.attributes);
        let mut lines = if is_skipped { Vec::new() } else { self.send(line.clone(), differs) };
        for named in named {
            let own = own(named);
            if !is_skipped {
                (named.attributes, named.is_announced) = (line.attributes.clone(), line.announce);
            }
            lines.extend(own.into_iter().flat_map(|own| named.send(own, false)));
        }
        lines
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const VERSION_1: &str =
        "v1 35982912004 announce route 2001:db8:7::/48 next-hop 2001:db8::66 community [ 1:2 ]";

    fn from(number: u64) -> Controller {
        Controller { number, identity: None }
    }

    /// Of one controller.
    fn output(output: u64, number: u64) -> Controller {
        Controller { number, identity: Some(Identity { controller: 1, output }) }
    }

    #[test]
    fn a_blackhole_outlasts_its_connection_for_its_own_controller_alone_until_its_output_has_spoken() {
        let (divert, blackhole) = ("next-hop 192.0.2.66", "next-hop 192.0.2.99 community [ 65535:666 ]");
        let twin = Controller { number: 9, identity: Some(Identity { controller: 2, output: 1 }) };
        let (repeat, release) = ((output(1, 3), "announce", divert), (output(1, 3), "withdraw", divert));
        for (steps, expected) in [
            (vec![repeat, repeat], Some(blackhole)),
            (vec![release], Some(blackhole)),
            (vec![(output(2, 4), "withdraw", blackhole)], Some(divert)),
            (vec![repeat, (output(2, 4), "withdraw", blackhole), repeat], Some(divert)),
            (vec![repeat, (output(7, 4), "withdraw", blackhole), repeat], Some(divert)),
            (vec![release, (output(2, 4), "withdraw", blackhole)], None),
            (vec![(output(2, 4), "announce", divert), repeat], Some(divert)),
            (vec![repeat, release, (twin, "withdraw", divert)], None),
            (vec![(twin, "withdraw", divert), repeat], Some(divert)),
            (vec![(twin, "announce", divert)], Some(divert)),
        ] {
            let mut fence = Fence::default();
            let pass = |fence: &mut Fence, (sender, verb, attributes)| {
                let line = format!("v1 7 {verb} route 203.0.113.0/24 {attributes}").parse().unwrap();
                fence.pass(sender, &line).0.pop()
            };
            pass(&mut fence, (output(1, 1), "announce", divert));
            pass(&mut fence, (output(2, 2), "announce", blackhole));
            [1, 2].into_iter().for_each(|own| fence.on_gone(output(own, own)));
            let last = steps.iter().filter_map(|&step| pass(&mut fence, step)).last().unwrap();
            assert_eq!(last.announce.then_some(&*last.attributes), expected, "{steps:?}");
        }
    }

    #[test]
    fn of_two_outputs_to_one_peer_the_blackhole_goes_first_and_the_diversion_comes_back() {
        let (divert, blackhole) = ("next-hop 192.0.2.66", "next-hop 192.0.2.99 community [ 65535:666 ]");
        let mut fence = Fence::default();
        for (number, verb, attributes, expected) in [
            (1, "announce", divert, Some(divert)),
            (2, "announce", blackhole, Some(blackhole)),
            (1, "announce", divert, Some(blackhole)),
            (2, "withdraw", blackhole, Some(divert)),
            (1, "withdraw", divert, None),
        ] {
            let line = format!("v1 7 {verb} route 203.0.113.0/24 {attributes}").parse().unwrap();
            let last = fence.pass(output(number, number), &line).0.pop().unwrap();
            assert_eq!(last.announce.then_some(&*last.attributes), expected);
        }
    }

    #[test]
    fn reads_and_writes_version_1() {
        let line: Line = VERSION_1.parse().unwrap();
        assert_eq!((line.epoch, line.announce), (Epoch(35_982_912_004), true));
        assert_eq!(line.to_string(), VERSION_1);
    }

    #[test]
    fn each_neighbor_and_each_rule_is_fenced_by_itself() {
        let rule = "flow route destination 203.0.113.7/32 protocol 17 source-port =123 packet-length >300";
        let mut fence = Fence::default();
        for (text, is_admitted) in [
            (format!("v1 9 neighbor 192.0.2.1 announce {rule} rate-limit 125000 community [ 1:2 ]"), true),
            (format!("v1 8 neighbor 192.0.2.1 withdraw {rule} discard"), false),
            (format!("v1 8 neighbor 192.0.2.9 withdraw {rule} discard"), true),
            (
                "v1 8 neighbor 192.0.2.1 withdraw flow route destination 203.0.113.7/32 protocol 6 discard"
                    .into(),
                true,
            ),
        ] {
            let line: Line = text.parse().unwrap();
            let lines = fence.pass(from(line.announce.into()), &line).0;
            assert_eq!((line.to_string(), !lines.is_empty()), (text, is_admitted));
        }
    }

    #[test]
    fn a_controller_that_is_gone_keeps_no_other_from_withdrawing() {
        let (mut fence, newer) = (Fence::default(), VERSION_1.parse::<Line>().unwrap());
        let older = Line { announce: false, epoch: Epoch(7), ..newer.clone() };
        fence.pass(from(1), &newer);
        assert_eq!(fence.pass(from(2), &older).0, []);
        fence.on_gone(from(1));
        assert_eq!(fence.pass(from(2), &older).0, [older]);
    }

    #[test]
    #[should_panic(expected = "the other's repeat will bring it back")]
    fn known_bug_the_end_of_one_controllers_hold_withdraws_a_route_that_another_still_holds() {
        let (mut fence, announced) = (Fence::default(), VERSION_1.parse::<Line>().unwrap());
        [1, 2].into_iter().for_each(|number| _ = fence.pass(from(number), &announced));
        let (lines, _) = fence.pass(from(1), &Line { announce: false, ..announced });
        assert!(lines.is_empty(), "the other's repeat will bring it back");
    }

    #[test]
    fn a_route_that_is_kept_gets_its_keepers_attributes_back() {
        let line = |text: &str| format!("v1 {text}").parse::<Line>().unwrap();
        let (mut fence, diverted) =
            (Fence::default(), line("9 announce route 203.0.113.0/24 next-hop 192.0.2.66"));
        fence.pass(from(1), &diverted);
        fence.pass(from(2), &line("7 announce route 203.0.113.0/24 next-hop 192.0.2.99"));
        let (lines, is_kept) =
            fence.pass(from(2), &line("7 withdraw route 203.0.113.0/24 next-hop 192.0.2.99"));
        assert_eq!((lines.last(), is_kept), (Some(&diverted), true));
    }

    #[test]
    fn a_withdrawal_that_yields_does_so_to_any_epoch_and_names_its_own_to_an_older_relay() {
        let (mut fence, announced) = (Fence::default(), VERSION_1.parse::<Line>().unwrap());
        let text = Line { announce: false, yields: true, ..announced.clone() }.to_string();
        assert_eq!(text.split(' ').nth(1).unwrap().parse(), Ok(announced.epoch.0));
        fence.pass(from(1), &announced);
        assert_eq!([2, 1].map(|number| fence.pass(from(number), &text.parse().unwrap()).1), [true, false]);
    }

    #[test]
    fn a_change_of_attributes_is_preceded_by_a_withdrawal_with_the_new_ones() {
        let mut fence = Fence::default();
        for (verb, hop, expected) in [
            ("announce", 66, &["announce"][..]),
            ("announce", 66, &["announce"]),
            ("announce", 99, &["withdraw", "announce"]),
            ("withdraw", 99, &["withdraw"]),
            ("announce", 66, &["withdraw", "announce"]),
        ] {
            let text = |verb| format!("v1 7 {verb} route 203.0.113.0/24 next-hop 192.0.2.{hop}");
            let lines = fence.pass(from(1), &text(verb).parse().unwrap()).0;
            assert!(lines.iter().map(Line::to_string).eq(expected.iter().copied().map(text)), "{lines:?}");
        }
    }

    proptest! {
        #[test]
        fn outputs_for_all_neighbors_and_for_one_give_each_its_own_route_and_a_repeat_changes_none(
            steps in prop::collection::vec((0..4_usize, any::<bool>()), 0..30),
        ) {
            const OUTPUTS: [(&str, &str); 4] = [
                ("", "next-hop 192.0.2.66"),
                ("neighbor 192.0.2.1 ", "next-hop 192.0.2.67"),
                ("", "next-hop 192.0.2.98 name blackhole"),
                ("neighbor 192.0.2.1 ", "next-hop 192.0.2.99 name blackhole"),
            ];
            let (mut fence, mut wanted, mut peers) = (Fence::default(), [false; 4], [None, None]);
            for (output, announce) in steps {
                let ((neighbor, attributes), verb) = (OUTPUTS[output], ["withdraw", "announce"][usize::from(announce)]);
                let line = format!("v1 7 {neighbor}{verb} route 203.0.113.0/24 {attributes}").parse().unwrap();
                let (is_repeat, before) = (std::mem::replace(&mut wanted[output], announce) && announce, peers.clone());
                for line in fence.pass(self::output(output as u64, output as u64), &line).0 {
                    peers[..if line.neighbor.is_some() { 1 } else { 2 }].fill(line.announce.then_some(line.attributes));
                    prop_assert!(!is_repeat || peers == before);
                }
                let best = |outputs: &[usize]| outputs.iter().rfind(|&&own| wanted[own]).map(|&own| OUTPUTS[own].1.into());
                prop_assert_eq!(&peers, &[best(&[0, 1, 2, 3]), best(&[0, 2])]);
            }
        }

        #[test]
        fn whatever_is_sent_exabgp_gets_one_plain_route_or_nothing(
            at in 0..VERSION_1.len(),
            cut in 0..12_usize,
            text in "(?s)([ -~]|.){0,4}",
        ) {
            let mut text_sent = VERSION_1.to_owned();
            text_sent.replace_range(at..(at + cut).min(VERSION_1.len()), &text);
            if let Ok(line) = text_sent.parse::<Line>() {
                let sent = line.for_exabgp();
                prop_assert!(sent.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic() && byte != b';'));
                prop_assert_eq!(line.to_string().parse::<Line>().unwrap(), line);
            }
        }

        #[test]
        fn a_route_ends_only_with_a_withdrawal_as_new_as_its_announcements(
            lines in prop::collection::vec((any::<bool>(), 0..4_u64), 0..20),
        ) {
            let (mut fence, mut announced) = (Fence::default(), Vec::new());
            for (announce, epoch) in lines {
                let line = Line { announce, epoch: Epoch(epoch), ..VERSION_1.parse().unwrap() };
                let due = announce || announced.iter().all(|&earlier| earlier <= epoch);
                prop_assert_eq!(!fence.pass(from(announce.into()), &line).0.is_empty(), due);
                if announce {
                    announced.push(epoch);
                } else if due {
                    announced.clear();
                }
            }
        }
    }
}
