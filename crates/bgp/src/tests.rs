//! The speaker against a router in memory, in virtual time.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::BytesMut;
use floodwatch_model::time::Mono;
use floodwatch_routes::*;
use ipnet::IpNet;
use proptest::prelude::*;
use rustbgpd_wire::{
    Afi, BgpCodec, Capability, Message, NotificationCode, NotificationMessage, OpenMessage, PathAttribute,
    RouteRefreshMessage, Safi, UpdateMessage, encode_message,
};
use tokio_util::codec::Decoder;

use crate::peer::Peer;
use crate::speaker::{Saved, Speaker};

pub fn settings() -> PeerSettings {
    PeerSettings::new("127.0.0.1:179".parse().unwrap(), 64_500, 64_500, [192, 0, 2, 2].into())
}

fn route(number: u16, is_blackhole: bool) -> Route {
    let [high, low] = number.to_be_bytes();
    Route::Unicast(UnicastRoute {
        prefix: IpNet::new_assert([10, high, low, 0].into(), 24),
        next_hop: [192, 0, 2, 66].into(),
        local_preference: None,
        communities: if is_blackhole { BLACKHOLE.into() } else { [].into() },
        is_blackhole,
    })
}

pub fn diversion(number: u16) -> Route {
    route(number, false)
}

fn tables(routes: impl IntoIterator<Item = Route>) -> Tables {
    Tables::from([(settings().address, routes.into_iter().collect())])
}

fn snapshot(routes: impl IntoIterator<Item = Route>) -> Update {
    Update::Snapshot { number: 1, peers: vec![settings()], tables: tables(routes) }
}

fn announce(number: u16) -> Change {
    Change::Announce { peer: settings().address, route: diversion(number) }
}

fn withdraw(number: u16) -> Change {
    Change::Withdraw { peer: settings().address, target: diversion(number).target() }
}

fn at(seconds: u64) -> Mono {
    Mono(Duration::from_secs(seconds))
}

fn bytes(messages: &[Message]) -> Vec<u8> {
    messages.iter().flat_map(|message| encode_message(message).unwrap()).collect()
}

/// From a router that takes only IPv4 unicast.
fn greeting(more: Vec<Capability>) -> Vec<u8> {
    let capabilities =
        [vec![Capability::MultiProtocol { afi: Afi::Ipv4, safi: Safi::Unicast }], more].concat();
    let open = OpenMessage {
        version: 4,
        my_as: 64_500,
        hold_time: 90,
        bgp_identifier: [192, 0, 2, 1].into(),
        capabilities,
    };
    bytes(&[Message::Open(open), Message::Keepalive])
}

fn refresh() -> Message {
    Message::RouteRefresh(RouteRefreshMessage::new(Afi::Ipv4, Safi::Unicast))
}

impl Speaker {
    fn established(settings: PeerSettings, tables: Tables) -> Self {
        let mut speaker = Self::new(at(0), vec![settings], Saved { tables, peers: Vec::new() });
        speaker.connect();
        speaker
    }

    fn connect(&mut self) {
        self.peer().on_connected(at(0));
        self.peer().on_bytes(at(0), &greeting(Vec::new())).unwrap();
    }

    fn peer(&mut self) -> &mut Peer {
        self.peers_mut().next().unwrap()
    }

    fn messages(&mut self) -> Vec<Message> {
        let mut sent = BytesMut::new();
        while let output @ [_, ..] = self.peer().poll_output().unwrap() {
            sent.extend_from_slice(output);
            let length = output.len();
            self.peer().on_written(at(0), length);
        }
        std::iter::from_fn(|| BgpCodec::new().decode(&mut sent).unwrap()).collect()
    }

    fn updates(&mut self) -> Vec<UpdateMessage> {
        let update = |message| if let Message::Update(update) = message { Some(update) } else { None };
        self.messages().into_iter().filter_map(update).collect()
    }

    /// What the router is sent, as `+N` and `-N` for the route with that number, and `end` for End-of-RIB.
    fn words(&mut self) -> Vec<String> {
        let mut words = Vec::new();
        for update in self.updates().iter().map(|update| update.parse(false, false, &[]).unwrap()) {
            for (sign, entries) in [('-', &update.withdrawn), ('+', &update.announced)] {
                words.extend(
                    entries
                        .iter()
                        .map(|entry| format!("{sign}{}", entry.prefix.addr.to_bits() >> 8 & 0xffff)),
                );
            }
            words.extend((update.withdrawn.is_empty() && update.announced.is_empty()).then(|| "end".into()));
        }
        words
    }

    fn sent_number(&self) -> Option<u64> {
        let SessionState::Established { sent_number, .. } = self.sessions()[0].state else {
            panic!("it is down")
        };
        sent_number
    }
}

#[test]
fn a_starting_speaker_sends_nothing_of_an_old_table_once_the_controller_speaks() {
    let mut speaker = Speaker::established(settings(), tables([diversion(1), route(2, true)]));
    speaker.on_time(at(59));
    speaker.peer().on_bytes(at(0), &bytes(&[refresh()])).unwrap();
    assert!(speaker.words().is_empty() && speaker.tables().is_empty());
    speaker.on_update(at(0), snapshot([diversion(3)])).unwrap();
    speaker.on_time(at(61));
    assert_eq!(speaker.words(), ["+3", "end", "+3"]);
}

#[test]
fn after_half_of_a_graceful_restart_the_saved_table_goes_out_without_its_blackholes() {
    for (graceful_restart_s, wait_s) in [(20, 10), (0, 60)] {
        let settings = PeerSettings { graceful_restart_s, ..settings() };
        let mut speaker = Speaker::established(settings, tables([diversion(1), route(2, true)]));
        speaker.on_time(at(wait_s - 1));
        assert!(speaker.words().is_empty());
        speaker.on_time(at(wait_s));
        assert_eq!(speaker.words(), ["+1", "end"]);
    }
}

#[test]
fn with_an_empty_folder_and_no_controller_it_never_tells_the_peer_to_drop_its_routes() {
    let mut speaker = Speaker::established(settings(), Tables::new());
    speaker.on_time(at(10_000));
    assert!(speaker.words().is_empty());
}

#[test]
fn changes_go_out_in_order_and_count_as_sent_only_when_written() {
    let mut speaker = Speaker::established(settings(), Tables::new());
    speaker.on_update(at(0), snapshot([1, 2].map(diversion))).unwrap();
    speaker.words();
    let changes = vec![withdraw(2), announce(3), announce(1), withdraw(9), withdraw(1), announce(2)];
    speaker.on_update(at(0), Update::Difference { number: 2, changes }).unwrap();
    speaker.peer().poll_output().unwrap();
    assert_eq!(speaker.sent_number(), Some(1));
    assert_eq!(speaker.words(), ["-2", "+3", "-1", "+2"]);
    assert_eq!(speaker.sent_number(), Some(2));

    assert!(speaker.on_update(at(0), Update::Difference { number: 4, changes: vec![withdraw(2)] }).is_err());
    speaker.on_update(at(0), snapshot([0, 2].map(diversion))).unwrap();
    assert_eq!(speaker.words(), ["-3", "+0"]);
}

#[test]
fn only_a_peer_that_will_not_see_us_again_is_told_to_drop_our_routes() {
    let longer_hold = PeerSettings { hold_time_s: 180, ..settings() };
    let moved = PeerSettings { local_address: Some([127, 0, 0, 9].into()), ..settings() };
    for (peers, is_ceased) in [(vec![longer_hold], false), (vec![moved], true), (vec![], true)] {
        let mut speaker = Speaker::established(settings(), Tables::new());
        speaker.messages();
        let closed =
            speaker.on_update(at(0), Update::Snapshot { number: 1, peers, tables: Tables::new() }).unwrap();
        let cease =
            bytes(&[Message::Notification(NotificationMessage::new(NotificationCode::Cease, 3, "".into()))]);
        assert_eq!(
            closed[&(settings().address, None)].last_bytes,
            if is_ceased { cease } else { Vec::new() }
        );
    }
}

#[test]
fn an_expired_hold_timer_costs_no_routes_at_a_peer_with_graceful_restart_but_a_removal_does() {
    let notice = |code, subcode, data: &'static [u8]| {
        bytes(&[Message::Notification(NotificationMessage::new(code, subcode, data.into()))])
    };
    let session = |notification| {
        let mut speaker = Speaker::new(at(0), vec![settings()], Saved::default());
        let restart = Capability::GracefulRestart {
            restart_state: false,
            notification,
            restart_time: 120,
            families: Vec::new(),
        };
        speaker.peer().on_connected(at(0));
        speaker.peer().on_bytes(at(0), &greeting(vec![restart])).unwrap();
        let Message::Open(open) = &speaker.messages()[0] else { panic!("no OPEN") };
        assert!(
            open.capabilities
                .iter()
                .any(|it| matches!(it, Capability::GracefulRestart { notification: true, .. }))
        );
        speaker
    };
    let after_expiry = |has_n_bit| session(has_n_bit).peer().on_time(at(90)).unwrap_err().last_bytes;
    assert_eq!(after_expiry(true), notice(NotificationCode::HoldTimerExpired, 0, &[]));
    assert_eq!(after_expiry(false), Vec::new());
    assert_eq!(session(true).peer().cease("").last_bytes, notice(NotificationCode::Cease, 9, &[6, 3]));
    assert_eq!(session(false).peer().cease("").last_bytes, notice(NotificationCode::Cease, 3, &[]));
    let over_limit = session(true).peer().on_bytes(at(0), &notice(NotificationCode::Cease, 9, &[6, 1]));
    assert!(over_limit.unwrap_err().is_over_limit);
}

#[test]
fn a_peer_without_four_octet_as_numbers_still_learns_our_path() {
    let settings = PeerSettings { local_as: 4_200_000_000, ..settings() };
    let mut speaker = Speaker::established(settings.clone(), Tables::new());
    speaker
        .on_update(
            at(0),
            Update::Snapshot { number: 1, peers: vec![settings], tables: tables([diversion(1)]) },
        )
        .unwrap();
    let attributes = speaker.updates()[0].parse(false, false, &[]).unwrap().attributes;
    let is_our_path =
        |attribute: &_| matches!(attribute, PathAttribute::AsPath(path) if path.asns().eq([4_200_000_000]));
    assert!(attributes.iter().any(is_our_path), "{attributes:?}");
    assert!(!attributes.iter().any(|attribute| matches!(attribute, PathAttribute::LocalPref(_))));
}

#[test]
fn a_silent_peer_and_one_that_does_not_read_both_lose_their_session() {
    let mut speaker = Speaker::established(settings(), Tables::new());
    speaker.messages();
    speaker.peer().on_time(at(30)).unwrap();
    assert_eq!(speaker.messages(), [Message::Keepalive]);
    assert!(speaker.peer().on_time(at(90)).unwrap_err().reason.contains("Hold Timer"));

    speaker.connect();
    speaker.peer().on_bytes(at(80), &bytes(&[Message::Keepalive])).unwrap();
    assert_eq!(speaker.peer().on_time(at(91)).unwrap_err().reason, "the peer has stopped reading");
}

#[test]
fn the_backlog_is_bounded_whatever_the_peer_asks_for_or_fails_to_take() {
    let mut speaker = Speaker::established(settings(), Tables::new());
    speaker.on_update(at(0), snapshot((0..1000).map(diversion))).unwrap();
    speaker.peer().on_bytes(at(0), &bytes(&vec![refresh(); 1000])).unwrap();
    assert_eq!(speaker.words().len(), 2001);

    let changes = (0..60_000).flat_map(|_| [withdraw(1), announce(1)]).collect();
    speaker.on_update(at(0), Update::Difference { number: 2, changes }).unwrap();
    assert!(speaker.peer().on_time(at(0)).is_err());
}

#[test]
fn a_peer_that_has_closed_for_its_prefix_limit_is_dialed_ever_less_often_until_a_session_lasts() {
    let mut speaker = Speaker::established(settings(), Tables::new());
    let mut pause_after = |subcode| {
        let cease = NotificationMessage::new(NotificationCode::Cease, subcode, Default::default());
        speaker.peer().on_bytes(at(0), &bytes(&[Message::Notification(cease)])).unwrap_err();
        speaker.connect();
        speaker.peer().redial_after().as_secs()
    };
    // 4 is an operator's reset.
    assert_eq!([4, 1, 1, 1, 1, 1, 1].map(&mut pause_after), [1, 5, 10, 20, 40, 60, 60]);
    speaker.messages();
    speaker.peer().on_time(at(60)).unwrap();
    assert_eq!(speaker.peer().redial_after().as_secs(), 1);
}

#[test]
fn a_peer_that_is_removed_with_no_session_is_dialed_to_be_emptied_also_after_a_restart() {
    for (is_restarted, is_reached) in [(false, true), (true, true), (false, false)] {
        let mut speaker = Speaker::established(settings(), Tables::new());
        speaker.on_update(at(0), snapshot([diversion(1)])).unwrap();
        speaker.peer().on_closed("its link is down".into());
        if is_restarted {
            speaker = Speaker::new(at(0), Vec::new(), speaker.to_save());
        }
        speaker
            .on_update(at(0), Update::Snapshot { number: 2, peers: Vec::new(), tables: Tables::new() })
            .unwrap();
        assert!(speaker.take_emptied(at(119)).is_empty() && speaker.sessions().is_empty());
        if is_reached {
            speaker.connect();
            assert_eq!(speaker.words(), ["end"]);
        }
        let closed = speaker.take_emptied(at(if is_reached { 119 } else { 120 })).into_values();
        assert!(closed.map(|closed| closed.last_bytes.is_empty()).eq([!is_reached]));
        assert_eq!(speaker.to_save(), Saved::default());
    }
}

proptest! {
    /// The router keeps its routes through each reset, and drops those that the next session leaves out.
    #[test]
    fn after_any_resets_the_router_holds_just_the_table(steps in prop::collection::vec((0..5, 0..8u16), 0..80)) {
        let mut speaker = Speaker::established(settings(), Tables::new());
        speaker.on_update(at(0), snapshot([])).unwrap();
        let (mut wanted, mut held, mut stale) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let mut last = 1;
        for (kind, number) in steps.into_iter().chain([(4, 0)]) {
            match kind {
                0 | 1 => {
                    let change = if wanted.remove(&number) { withdraw(number) } else { wanted.insert(number); announce(number) };
                    last += 1;
                    speaker.on_update(at(0), Update::Difference { number: last, changes: vec![change] }).unwrap();
                }
                2 => {
                    (wanted, last) = ((number..number + 3).collect(), 1);
                    speaker.on_update(at(0), snapshot(wanted.iter().copied().map(diversion))).unwrap();
                }
                3 => {
                    stale.append(&mut held);
                    speaker.connect();
                }
                _ => {
                    for word in speaker.words() {
                        match word.split_at(1) {
                            ("+", number) => _ = held.insert(number.parse::<u16>().unwrap()),
                            ("-", number) => _ = held.remove(&number.parse().unwrap()),
                            _ => stale.clear(),
                        }
                    }
                    prop_assert_eq!(&(&held | &stale), &wanted);
                }
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases * 40, ..ProptestConfig::default() })]

    #[test]
    fn nothing_that_a_peer_sends_panics_or_changes_the_table(
        edits in prop::collection::vec((any::<prop::sample::Index>(), prop_oneof![any::<u8>(), 0..80u8]), 0..6),
        piece in 1..200usize,
    ) {
        let mut peer = rustbgpd_fsm::PeerConfig::new(64_500, 64_500, [192, 0, 2, 1].into());
        peer.families = vec![(Afi::Ipv4, Safi::Unicast), (Afi::Ipv6, Safi::Unicast)];
        (peer.graceful_restart, peer.llgr_stale_time, peer.add_path_receive, peer.prefix_orf_receive) = (true, 9, true, true);
        let mut machine = rustbgpd_fsm::Session::new(peer);
        machine.handle_event(rustbgpd_fsm::Event::ManualStart);
        let every_capability = machine.handle_event(rustbgpd_fsm::Event::TcpConnectionConfirmed).into_iter().find_map(|action| {
            if let rustbgpd_fsm::Action::SendOpen(open) = action { Some(open.capabilities) } else { None }
        });
        let mut speaker = Speaker::established(settings(), Tables::new());
        speaker.on_update(at(0), snapshot([diversion(1)])).unwrap();
        let update = Message::Update(speaker.updates().remove(0));
        let cease = Message::Notification(NotificationMessage::new(NotificationCode::Cease, 2, "\x03bye".into()));
        let mut stream = [greeting(every_capability.unwrap()), bytes(&[update, refresh(), cease])].concat();
        for (index, byte) in edits {
            *index.get_mut(&mut stream) = byte;
        }
        speaker.peer().on_connected(at(0));
        for bytes in stream.chunks(piece) {
            if speaker.peer().on_bytes(at(1), bytes).is_err() {
                break;
            }
            speaker.messages();
        }
        prop_assert_eq!(speaker.tables(), tables([diversion(1)]));
    }
}
