//! Which orders stand.

use floodwatch_model::attack::{Attack, AttackId, Vector};
use floodwatch_model::mitigation::OrderKind::{self, *};
use floodwatch_model::mitigation::{Approval, Order};
use floodwatch_model::remarks::Seen;
use floodwatch_model::route::{ExactRoute, Treatment};
use floodwatch_model::time::{Epoch, UnixMs};
use floodwatch_model::verdict::Ruling;
use floodwatch_record::{
    Begin, Entry, Given, MOST_ROUTES, MOST_STANDING, PastAction, PastActions, Record, State,
};

const NET: &str = "10.0.1.0/24";

#[derive(Default)]
struct Log {
    state: State,
    nonce: u128,
}

impl Log {
    /// With the open attacks `r-1-1` and `r-1-2`.
    fn new() -> Self {
        let begin = |victim: &str| Begin {
            victim: victim.parse().ok(),
            customer: None,
            basis: floodwatch_model::attack::Basis::Cell,
            is_slow: false,
            began: UnixMs(1),
            profile: Default::default(),
            within: None,
        };
        let (region, began) = ("r".parse().unwrap(), vec![begin("10.9.0.1/32"), begin("10.9.0.2/32")]);
        let (changed, ended, summary) = Default::default();
        let record = Record {
            region,
            seq: 1,
            epoch: Epoch(1),
            status: Ruling::Attack,
            began,
            changed,
            ended,
            summary,
        };
        let mut log = Self::default();
        [Entry::Format3, Entry::Verdict(record)].iter().for_each(|entry| log.state.apply(entry));
        log
    }

    /// `subject` is a prefix or an attack.
    fn give(&mut self, kind: OrderKind, subject: &str, expires: Option<u64>) -> Given {
        self.nonce += 1;
        let (prefix, attack, expires) = (subject.parse().ok(), subject.parse().ok(), expires.map(UnixMs));
        let (nonce, up_to) = (self.nonce.to_be_bytes(), Default::default());
        let given = Given {
            nonce,
            kind,
            prefix,
            attack,
            by: "noc".into(),
            note: None,
            at: UnixMs(1_000),
            expires,
            up_to,
            only: None,
            approves: None,
            seen: None,
            shown: None,
            is_old_release: false,
        };
        self.state.apply(&Entry::Order(given.clone()));
        given
    }

    /// As this release logs an order, under a new nonce.
    fn log(&mut self, given: &Given, stamp: Option<u64>) {
        self.nonce += 1;
        let entry = Entry::Ordered(Given { nonce: self.nonce.to_be_bytes(), ..given.clone() }, stamp);
        assert_eq!(Entry::decode(&entry.encode()).as_ref(), Ok(&entry));
        self.state.apply(&entry);
    }

    fn takes(&mut self, kind: OrderKind, subject: &str) -> bool {
        let given = self.give(kind, subject, None);
        self.state.orders().with_nonce(given.nonce).is_some()
    }

    /// Those on top, and those beneath, as a server that starts from the checkpoint has them.
    fn orders(&self, now: u64) -> [Vec<Order>; 2] {
        let state = State::restore(&self.state.checkpoint()).unwrap();
        assert_eq!(state.orders(), self.state.orders());
        let page = state.orders().standing(UnixMs(now), |id| state.is_open(id));
        [page.orders, page.replaced]
    }

    fn standing(&self, now: u64) -> [Vec<u64>; 2] {
        self.orders(now).map(|orders| orders.iter().map(|order| order.id).collect())
    }
}

fn host(k: usize) -> String {
    format!("10.1.{}.{}/32", k / 256, k % 256)
}

#[test]
fn an_order_stands_until_it_expires_or_a_later_one_ends_it() {
    for mut log in [Log::default(), Log::new()] {
        log.give(Divert, "10.0.0.0/16", None);
        let blackhole = log.give(Blackhole, "10.0.1.1/32", None);
        assert_eq!(log.standing(1_999)[0], [1, 2]);
        log.give(Release, NET, Some(2_000));
        log.state.apply(&Entry::Order(blackhole));
        assert_eq!(log.standing(1_999)[0], [1, 3]);
        let steps: [(_, _, &[u64]); 3] =
            [(Pause, "", &[3, 4]), (Divert, "10.0.0.0/24", &[3, 4, 5]), (Resume, "", &[3, 5])];
        for (kind, prefix, expected) in steps {
            log.give(kind, prefix, None);
            assert_eq!(log.standing(1_999)[0], expected, "after {kind:?}");
        }
        assert_eq!(log.standing(2_000)[0], [5]);
    }
}

#[test]
fn whatever_stands_outlasts_any_number_of_orders() {
    for (kind, subject) in
        [(Divert, NET), (Release, NET), (Acknowledge, "r-1-2"), (Confirm, "r-0-1"), (Resume, "")]
    {
        let mut log = Log::new();
        let standing = [
            (Pause, ""),
            (Divert, "10.2.0.0/16"),
            (Release, "10.3.0.0/16"),
            (Confirm, "r-1-1"),
            (Acknowledge, "r-1-1"),
        ];
        for (kind, subject) in standing.into_iter().skip(usize::from(kind == Resume)) {
            log.give(kind, subject, None);
        }
        let [owed, _] = log.standing(1_000);
        (0..4_100).for_each(|_| _ = log.give(kind, subject, None));
        assert!(log.standing(1_000)[0].starts_with(&owed), "{kind:?}");
        assert_eq!(log.state.orders().all().count(), 4_000 + owed.len(), "{kind:?}");
    }
}

#[test]
fn a_diversion_stays_beneath_a_later_order_and_resumes() {
    for kind in [Blackhole, Divert] {
        let mut log = Log::new();
        log.give(Divert, NET, None);
        log.give(kind, NET, Some(3_000));
        log.give(kind, NET, Some(2_000));
        assert_eq!([log.standing(1_999), log.standing(2_000)], [[vec![3], vec![1]], [vec![1], vec![]]]);
        log.give(Release, NET, None);
        assert_eq!(log.standing(1_999), [vec![4], vec![]]);
    }
}

#[test]
fn a_blackhole_that_a_diversion_replaced_never_comes_back_on_top() {
    let mut log = Log::new();
    log.give(Blackhole, NET, None);
    log.give(Divert, NET, Some(2_000));
    assert_eq!([log.standing(1_999), log.standing(2_000)], [[vec![2], vec![1]], [vec![], vec![1]]]);
    assert_eq!(log.orders(2_000)[1][0].replaced_by, Some(2));
    log.give(Divert, NET, Some(3_000));
    assert_eq!(log.orders(3_000)[1][0].replaced_by, Some(3));
}

#[test]
fn a_released_piece_is_noted_on_the_wider_order_for_good() {
    let mut log = Log::new();
    log.give(Blackhole, NET, None);
    for piece in ["10.0.1.200/32", "10.0.1.128/25", "10.0.1.1/32", "10.0.1.129/32", "10.0.2.0/25"] {
        log.give(Release, piece, Some(2_000));
    }
    assert_eq!(
        log.orders(2_000)[0][0].released,
        ["10.0.1.128/25", "10.0.1.1/32"].map(|it| it.parse().unwrap())
    );
}

#[test]
fn a_full_list_refuses_only_what_would_lengthen_it() {
    let mut log = Log::new();
    assert!((0..MOST_ROUTES).all(|k| log.takes(Divert, &host(k))));
    let refused = log.give(Divert, NET, None);
    assert!(log.takes(Blackhole, &host(0)));
    assert_eq!(log.standing(1_000)[0].len(), MOST_ROUTES);
    assert!((0..MOST_STANDING).all(|k| log.takes(Release, &host(MOST_ROUTES + k))));
    assert!(!log.takes(Release, "10.5.0.0/16"));
    assert!(log.takes(Release, &host(1)) && log.takes(Confirm, "r-1-1"));
    // A copy that another member proposes finds room by now, but its giver has been told.
    log.state = State::restore(&log.state.checkpoint()).unwrap();
    log.state.apply(&Entry::Order(refused.clone()));
    assert_eq!(log.state.orders().with_nonce(refused.nonce), None);
    log.state.apply(&Entry::Order(Given { at: UnixMs(1_001), ..refused.clone() }));
    assert!(log.state.orders().with_nonce(refused.nonce).is_some());
    assert!(log.takes(Pause, "") && log.takes(Resume, ""));
}

#[test]
fn what_the_log_has_seen_expire_stands_by_no_clock() {
    let mut log = Log::new();
    log.give(Divert, NET, Some(2_000));
    log.give(Release, "10.3.0.0/16", Some(2_001));
    log.state.apply(&Entry::Expired(UnixMs(2_000)));
    log.give(Divert, "10.2.0.0/16", Some(1_500));
    assert_eq!(log.standing(1_000)[0], [2, 3]);
}

#[test]
fn a_log_of_format_2_keeps_the_orders_that_it_had() {
    let mut log = Log::default();
    log.give(Release, "10.3.0.0/16", None);
    log.give(Divert, NET, None);
    log.give(Blackhole, NET, Some(2_000));
    log.give(Divert, "10.2.0.0/16", None);
    (0..4_000).for_each(|_| _ = log.give(Resume, "", None));
    log.state.apply(&Entry::Format3);
    assert_eq!([log.standing(1_999), log.standing(2_000)], [[vec![3, 4], vec![]], [vec![4], vec![]]]);
}

#[test]
fn the_stored_layout_does_not_change() {
    let order = Given {
        nonce: [0; 16],
        attack: "r3-8-1".parse().ok(),
        up_to: [("r3".parse().unwrap(), 8)].into(),
        approves: None,
        ..Log::default().give(Confirm, "10.0.1.1/32", None)
    };
    let stored = [
        &[2][..],
        &[0; 16],
        b"\x03\x01\x00\x0a\x00\x01\x01\x20\x01\x06r3-8-1\x03noc\x00\xe8\x07\x00\x01\x02r3\x08",
    ];
    for approves in [None, Some(Default::default())] {
        let entry = Entry::Order(Given { kind: OrderKind::Confirm, approves, ..order.clone() });
        assert_eq!(Entry::decode(&entry.encode()), Ok(entry));
    }
    assert_eq!(Entry::Order(order).encode(), stored.concat());
}

#[test]
fn a_confirmation_of_0_7_0_approves_the_routes_that_it_lists() {
    let entry = Entry::decode(include_bytes!("fixtures/confirmation-0.7.0.postcard")).unwrap();
    let Entry::Order(Given { approves: Some(approval), .. }) = &entry else { panic!("{entry:?}") };
    let rules = ["udp from port 123 over 300 bytes", "udp fragments over 900 bytes"];
    let expected = rules.map(|rule| format!("filter 10.7.2.9/32: limit {rule} to 2000000 bit/s"));
    assert_eq!(Vec::from_iter(approval.proposals.iter().map(ToString::to_string)), expected);
    assert_eq!(Entry::decode(&entry.encode()), Ok(entry));
}

#[test]
fn a_release_of_one_route_ends_only_its_own_order_and_its_own_repeats() {
    let mut log = Log::new();
    let release = Log::new().give(Release, NET, Some(9_000));
    log.give(Release, NET, Some(9_000));
    log.give(Divert, NET, None);
    log.give(Divert, "10.0.1.1/32", None);
    for (nonce, only, standing) in [
        (101, "blackhole", &[1, 2, 3, 4][..]),
        (102, "discard udp", &[1, 2, 3, 4, 5]),
        (103, "discard udp", &[1, 2, 3, 4, 6]),
        (104, "divert", &[1, 3, 4, 6, 7]),
    ] {
        let entry = Entry::Order(Given { nonce: [nonce; 16], only: only.parse().ok(), ..release.clone() });
        assert_eq!(Entry::decode(&entry.encode()).as_ref(), Ok(&entry));
        log.state.apply(&entry);
        assert_eq!(log.standing(3_000)[0], standing);
    }
    log.give(Release, NET, Some(9_000));
    assert_eq!(log.standing(3_000)[0], [8]);
}

#[test]
fn a_filter_ends_only_that_of_its_prefix_and_match_and_a_release_ends_one_or_all() {
    let mut log = Log::new();
    let plain = log.give(Divert, NET, None);
    for (nonce, kind, rule, standing) in [
        (101, OrderKind::Filter, "discard udp", &[1, 2][..]),
        (102, OrderKind::Filter, "discard gre", &[1, 2, 3]),
        (103, OrderKind::Filter, "limit udp to 1000000 bit/s", &[1, 3, 4]),
        (104, Release, "discard udp", &[1, 3, 5]),
        (105, OrderKind::Filter, "discard udp", &[1, 3, 5, 6]),
        (106, Release, "", &[7]),
    ] {
        let entry =
            Entry::Order(Given { nonce: [nonce; 16], kind, only: rule.parse().ok(), ..plain.clone() });
        assert_eq!(Entry::decode(&entry.encode()).as_ref(), Ok(&entry));
        log.state.apply(&entry);
        assert_eq!(log.standing(3_000)[0], standing);
    }
}

#[test]
fn a_short_release_ends_a_longer_one_only_of_its_own_prefix_or_in_an_older_log() {
    for (prefix, is_old, stands) in [(NET, false, true), (NET, true, false), ("10.0.1.1/32", false, false)] {
        let mut log = Log::new();
        let long = log.give(Release, "10.0.1.1/32", Some(9_000));
        let (prefix, expires) = (prefix.parse().ok(), Some(UnixMs(2_000)));
        let short = Given { nonce: [9; 16], prefix, expires, is_old_release: is_old, ..long };
        log.state.apply(&Entry::decode(&Entry::Order(short).encode()).unwrap());
        assert_eq!(log.standing(3_000)[0] == [1], stands);
    }
}

#[test]
fn a_release_ends_none_that_is_about_later_attacks() {
    for (seq, standing) in [(4, 2), (5, 1)] {
        let (mut log, release) = (Log::new(), Log::new().give(Release, NET, Some(9_000)));
        for (nonce, seq) in [(1, 5), (2, seq)] {
            let up_to = [("r".parse().unwrap(), seq)].into();
            log.state.apply(&Entry::Order(Given { nonce: [nonce; 16], up_to, ..release.clone() }));
        }
        assert_eq!(log.standing(3_000)[0].len(), standing);
    }
}

#[test]
fn an_order_that_leaves_the_state_waits_with_its_end_until_the_log_has_it_as_past() {
    let mut log = Log::new();
    log.give(OrderKind::Divert, "10.0.0.0/24", None);
    log.give(OrderKind::Release, "10.0.0.0/24", None);
    (0..3_999).for_each(|_| _ = log.give(OrderKind::Resume, "", None));
    log.orders(0);
    let retired = Vec::from_iter(log.state.orders().retired().cloned());
    assert_eq!(
        Vec::from_iter(retired.iter().map(|it| (it.order.id, it.ended_ms))),
        [(1, Some(UnixMs(1_000)))]
    );

    let mut actions = PastActions::default();
    actions.push(&PastAction::Order(retired[0].clone().into()));
    let bytes = Entry::Past(actions.clone()).encode();
    assert_eq!(Entry::past_in(&bytes), Ok(Some(actions)));
    log.state.apply(&Entry::decode(&bytes).unwrap());
    assert_eq!(log.state.orders().retired().count(), 0);
}

#[test]
fn a_dismissal_outlasts_its_order_in_checkpoints_until_a_confirmation_takes_it_back() {
    let (mut log, id) = (Log::new(), "r-1-1".parse().unwrap());
    let [dismissal, confirmation, note] =
        [Dismiss, Confirm, Note].map(|kind| Log::new().give(kind, "r-1-1", None));
    let mut give = |given: &Given, nonce: u128| {
        log.state.apply(&Entry::Ordered(Given { nonce: nonce.to_be_bytes(), ..given.clone() }, None));
        log.state.clone()
    };
    let is_marked = |state: State| {
        let state = State::restore(&state.checkpoint()).unwrap();
        let begin = &state.region(&"r".parse().unwrap()).open()[&floodwatch_record::Key::of(&id)];
        state.dismissals().mark(begin.to_attack(id.clone(), begin.profile.clone(), None)).dismissed.is_some()
    };
    assert!(is_marked(give(&dismissal, 1)));
    assert!(!is_marked(give(&confirmation, 2)) && !is_marked(give(&dismissal, 1)));
    give(&dismissal, 3);
    let last = (4..4010).map(|nonce| give(&note, nonce)).last().unwrap();
    assert!(last.orders().has_retired() && is_marked(last));
    assert_eq!(log.standing(0), [vec![2], vec![]]);
}

fn order(kind: OrderKind, subject: &str) -> Given {
    Log::new().give(kind, subject, None)
}

fn dismissal(attack: &str) -> Given {
    let seen = Seen { vectors: vec![Vector::Udp], peak_pps: 100, peak_bps: 1_000 };
    Given { seen: Some(seen), expires: Some(UnixMs(2_000)), ..order(Dismiss, attack) }
}

#[test]
fn a_dismissal_stands_until_it_has_expired_and_its_attack_has_ended_unless_it_is_taken_back() {
    let mut log = Log::new();
    for attack in ["r-1-1", "r-0-1", "r-1-2", "r-1-2"] {
        log.log(&dismissal(attack), None);
    }
    assert_eq!(log.standing(1_999)[0], [1, 2, 4]);
    assert!(log.orders(1_999)[0].iter().all(|order| order.expires_ms.is_none()));
    log.state.apply(&Entry::Expired(UnixMs(2_000)));
    log.log(&order(Confirm, "r-1-2"), None);
    log.log(&order(Acknowledge, "r-1-1"), None);
    (0..4_010).for_each(|_| log.log(&order(Resume, ""), None));
    assert_eq!(log.standing(1_000)[0], [1, 5, 6]);
}

#[test]
fn an_attack_that_outgrows_its_dismissal_loses_its_mark_and_one_of_0_8_0_has_no_size_and_never_stands() {
    let (id, mut log): (AttackId, _) = ("r-1-1".parse().unwrap(), Log::new());
    let marks = |log: &Log| {
        let state = State::restore(&log.state.checkpoint()).unwrap();
        let begin = &state.region(&id.region).open()[&floodwatch_record::Key::of(&id)];
        let sizes =
            [(&[][..], 301, 0), (&[Vector::Udp], 300, 3_000), (&[], 0, 3_001), (&[Vector::Ntp], 1, 1)];
        sizes.map(|(vectors, peak_pps, peak_bps)| {
            let attack = begin.to_attack(id.clone(), begin.profile.clone(), None);
            let attack = Attack { vectors: vectors.into(), peak_pps, peak_bps, ..attack };
            state.dismissals().mark(attack).dismissed.is_some()
        })
    };
    let old = Entry::OrderedFormat7(Given { nonce: [7; 16], ..order(Dismiss, "r-1-1") }, None);
    assert_eq!([old.encode()[0], old.encode()[17]], [14, 12], "the tags that 0.8.0 wrote");
    log.state.apply(&old);
    assert_eq!((marks(&log), log.standing(0)), ([true, false, true, false], [vec![], vec![]]));
    log.log(&dismissal("r-1-1"), None);
    assert_eq!(marks(&log), [false, true, false, false]);
}

#[test]
fn every_approval_for_an_open_attack_outlasts_any_number_of_orders_and_a_repeated_one_does_not() {
    let mut log = Log::new();
    for treatment in [Treatment::Divert, Treatment::Blackhole, Treatment::Divert] {
        let approves = Some(Approval::of([ExactRoute { prefix: NET.parse().unwrap(), treatment }].into()));
        log.log(&Given { approves, ..order(Confirm, "r-1-1") }, None);
    }
    (0..4_010).for_each(|_| log.log(&order(Confirm, "r-1-1"), None));
    assert_eq!(log.standing(1_000)[0][..3], [2, 3, 14]);
}

#[test]
fn a_release_that_another_zone_may_have_missed_outlasts_other_endings_and_is_forwarded_with_its_scope() {
    let (mut log, shown) = (Log::new(), Some([("us".parse().unwrap(), 7)].into()));
    let release =
        |prefix| Given { shown: shown.clone(), expires: Some(UnixMs(2_000)), ..order(Release, prefix) };
    let first =
        [order(Blackhole, NET), release(NET), order(Blackhole, "10.2.0.0/24"), release("10.2.0.1/32")];
    first.iter().zip(1..).for_each(|(given, stamp)| log.log(given, Some(stamp)));
    log.state.apply(&Entry::Expired(UnixMs(2_000)));
    (5..8_020).for_each(|stamp| log.log(&order(Resume, ""), Some(stamp)));
    let picks =
        [2_u128, 4, 5].map(|k| floodwatch_record::OrderPick { nonce: k.to_be_bytes(), is_repeat: false });
    let forwarded =
        log.state.orders().to_forward(&picks).into_iter().map(|(given, stamp)| (given.shown, stamp));
    assert_eq!(Vec::from_iter(forwarded), [(shown.clone(), 2), (shown, 4)]);
}

#[test]
#[should_panic(expected = "no hub can forward the release")]
fn known_bug_a_release_is_forgotten_once_thousands_of_later_routes_have_ended() {
    let mut log = Log::new();
    log.log(&order(Blackhole, NET), Some(1));
    log.log(&Given { expires: Some(UnixMs(2_000)), ..order(Release, NET) }, Some(2));
    log.state.apply(&Entry::Expired(UnixMs(2_000)));
    let later = [order(Pause, ""), order(Resume, "")];
    (3..12_100).for_each(|stamp| log.log(&later[stamp as usize % 2], Some(stamp)));
    assert!(log.state.orders().with_nonce(2_u128.to_be_bytes()).is_some(), "no hub can forward the release");
}
