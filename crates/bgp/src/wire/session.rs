//! The protocol on one TCP connection, from our OPEN until it closes.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use floodwatch_model::time::Mono;
use floodwatch_routes::{Family, PeerSettings};
use rustbgpd_fsm::{Action, Event, NegotiatedSession, PeerConfig, SessionState, TimerType};
use rustbgpd_wire::notification::cease_subcode::{HARD_RESET, MAX_PREFIXES, PEER_DECONFIGURED};
use rustbgpd_wire::notification::{self, NotificationCode};
use rustbgpd_wire::{
    BgpCodec, BgpCodecError, Capability, Message, NotificationMessage, OpenMessage, RouteRefreshSubtype,
    encode_message,
};
use tokio_util::codec::Decoder;

use super::update::{Advertisement, Encoder, codes};

pub struct Session {
    machine: rustbgpd_fsm::Session,
    encoder: Encoder,
    is_restart: bool,
    offers_graceful_restart: bool,
    retention: Retention,
    /// At most one incomplete message.
    input: BytesMut,
    output: BytesMut,
    /// When `output` was last empty, or last shrank.
    output_moved_at: Mono,
    hold_time: Duration,
    hold_expires_at: Option<Mono>,
    keepalive_due_at: Option<Mono>,
}

/// When the peer keeps our routes beyond the end of the session.
#[derive(Clone, Copy, PartialEq)]
enum Retention {
    Never,
    /// Graceful restart (RFC 4724).
    WithoutNotification,
    /// Also after a NOTIFICATION or an expired hold timer (RFC 8538).
    WithoutHardReset,
}

pub enum SessionEvent {
    /// With the families that both sides have offered.
    Established(BTreeSet<Family>),
    RefreshAsked(Family),
}

/// A session has ended. Its connection is to be closed after `last_bytes`.
#[derive(Debug)]
pub struct Closed {
    pub reason: String,
    pub last_bytes: Bytes,
    /// Whether the peer ended it because we had passed its prefix limit.
    pub is_over_limit: bool,
}

impl Closed {
    /// With no NOTIFICATION, so that a peer with graceful restart keeps our routes.
    pub fn silently(reason: impl Into<String>) -> Self {
        Self { reason: reason.into(), last_bytes: Bytes::new(), is_over_limit: false }
    }
}

impl Session {
    /// `is_restart` tells a peer that is restarting too not to wait for our End-of-RIB before it chooses its routes.
    pub fn new(now: Mono, settings: &PeerSettings, is_restart: bool) -> Self {
        let mut config = PeerConfig::new(settings.local_as, settings.peer_as, settings.router_id);
        config.hold_time = settings.hold_time_s;
        config.families = settings.families.iter().copied().map(codes).collect();
        config.disable_ipv4_unicast = !settings.families.contains(&Family::Ipv4Unicast);
        config.graceful_restart = settings.graceful_restart_s > 0;
        config.gr_restart_time = settings.graceful_restart_s;
        let path = Some(settings.local_as).filter(|&local_as| local_as != settings.peer_as);
        let mut session = Self {
            machine: rustbgpd_fsm::Session::new(config),
            encoder: Encoder { path, has_four_octet_as: false },
            is_restart,
            offers_graceful_restart: settings.graceful_restart_s > 0,
            retention: Retention::Never,
            input: BytesMut::new(),
            output: BytesMut::new(),
            output_moved_at: now,
            hold_time: Duration::from_secs(settings.hold_time_s.into()),
            hold_expires_at: None,
            keepalive_due_at: None,
        };
        for event in [Event::ManualStart, Event::TcpConnectionConfirmed] {
            session.handle(now, event).expect("a new connection is no error");
        }
        session
    }

    pub fn on_bytes(&mut self, now: Mono, bytes: &[u8]) -> Result<Vec<SessionEvent>, Closed> {
        self.input.extend_from_slice(bytes);
        let mut events = Vec::new();
        loop {
            events.extend(match BgpCodec::new().decode(&mut self.input) {
                Ok(None) => return Ok(events),
                Ok(Some(message)) => self.on_message(now, message)?,
                Err(BgpCodecError::Decode(error)) => {
                    let (code, subcode, data) = error.to_notification();
                    self.send(&Message::Notification(NotificationMessage::new(code, subcode, data)));
                    return Err(self.close(format!("the peer sent a bad message: {error}")));
                }
                Err(error) => return Err(Closed::silently(error.to_string())),
            });
        }
    }

    fn on_message(&mut self, now: Mono, message: Message) -> Result<Option<SessionEvent>, Closed> {
        match message {
            Message::Open(open) => {
                self.retention = self.retention_of(&open);
                self.handle(now, Event::OpenReceived(open))
            }
            Message::Keepalive => self.handle(now, Event::KeepaliveReceived),
            Message::Notification(notice) => {
                let notice = cause_of(notice);
                let is_over_limit = (notice.code, notice.subcode) == (NotificationCode::Cease, MAX_PREFIXES);
                Err(Closed {
                    is_over_limit,
                    ..Closed::silently(format!("the peer sent: {}", describe(&notice)))
                })
            }
            // A request for a family that was not offered is ignored (RFC 2918).
            Message::RouteRefresh(request) if self.machine.state() == SessionState::Established => {
                let asked = request
                    .afi()
                    .zip(request.safi())
                    .filter(|_| request.subtype() == RouteRefreshSubtype::Normal);
                Ok(Family::ALL
                    .into_iter()
                    .find(|&family| Some(codes(family)) == asked)
                    .map(SessionEvent::RefreshAsked))
            }
            // The peer's routes are never parsed. They only show that it is alive.
            _ => self.handle(now, Event::UpdateReceived),
        }
    }

    /// The timers are whole seconds, so a few calls a second are enough.
    pub fn on_time(&mut self, now: Mono) -> Result<(), Closed> {
        if self.output.is_empty() {
            self.output_moved_at = now;
        } else if now.since(self.output_moved_at) > self.hold_time {
            // A peer that talks but does not read would keep withdrawn routes for ever (RFC 9687).
            return Err(Closed::silently("the peer has stopped reading"));
        }
        if self.hold_expires_at.take_if(|at| now >= *at).is_some() {
            // A flood on the path can expire the timer, and our NOTIFICATION would then remove its mitigation.
            if self.retention == Retention::WithoutNotification {
                return Err(Closed::silently("the hold timer expired"));
            }
            self.handle(now, Event::HoldTimerExpires)?;
        }
        if self.keepalive_due_at.take_if(|at| now >= *at).is_some() {
            self.handle(now, Event::KeepaliveTimerExpires)?;
        }
        Ok(())
    }

    fn handle(&mut self, now: Mono, event: Event) -> Result<Option<SessionEvent>, Closed> {
        let after = |seconds: u32| Some(now + Duration::from_secs(seconds.into()));
        let mut outcome = None;
        for action in self.machine.handle_event(event) {
            match action {
                Action::SendOpen(open) => self.send(&Message::Open(self.own_open(open))),
                Action::SendKeepalive => self.send(&Message::Keepalive),
                Action::SendNotification(notice) => {
                    let reason = format!("we sent: {}", describe(&notice));
                    self.send(&Message::Notification(notice));
                    return Err(self.close(reason));
                }
                Action::StartTimer(TimerType::Hold, seconds) => self.hold_expires_at = after(seconds),
                Action::StartTimer(TimerType::Keepalive, seconds) => self.keepalive_due_at = after(seconds),
                Action::StopTimer(TimerType::Hold) => self.hold_expires_at = None,
                Action::SessionEstablished(negotiated) => outcome = Some(self.on_established(&negotiated)),
                // The rest are about making and closing connections, which the daemon does.
                _ => {}
            }
        }
        Ok(outcome)
    }

    /// The library's OPEN offers what its own daemon can do, and says that a restart has lost our forwarding state.
    /// A peer would then drop our routes as soon as we connect again. We forward nothing, so nothing is ever lost.
    fn own_open(&self, mut open: OpenMessage) -> OpenMessage {
        open.capabilities.retain_mut(|capability| match capability {
            Capability::GracefulRestart { restart_state, notification, families, .. } => {
                (*restart_state, *notification) = (self.is_restart, true);
                for family in families {
                    family.forwarding_preserved = true;
                }
                true
            }
            Capability::MultiProtocol { .. } | Capability::RouteRefresh | Capability::FourOctetAs { .. } => {
                true
            }
            _ => false,
        });
        open
    }

    fn retention_of(&self, peers_open: &OpenMessage) -> Retention {
        let retention = |capability: &Capability| match capability {
            Capability::GracefulRestart { notification: true, .. } => Some(Retention::WithoutHardReset),
            Capability::GracefulRestart { .. } => Some(Retention::WithoutNotification),
            _ => None,
        };
        let offered = peers_open.capabilities.iter().rev().find_map(retention);
        offered.filter(|_| self.offers_graceful_restart).unwrap_or(Retention::Never)
    }

    fn on_established(&mut self, negotiated: &NegotiatedSession) -> SessionEvent {
        self.encoder.has_four_octet_as = negotiated.four_octet_as;
        let is_shared = |&family: &Family| negotiated.negotiated_families.contains(&codes(family));
        SessionEvent::Established(Family::ALL.into_iter().filter(is_shared).collect())
    }

    /// Writes one UPDATE, and returns how many of the advertisements it holds.
    pub fn advertise<'a>(
        &mut self,
        mut queue: impl Iterator<Item = &'a Advertisement>,
    ) -> Result<usize, Closed> {
        let Some(first) = queue.next() else { return Ok(0) };
        let (message, count) =
            self.encoder.pack(first, queue).map_err(|error| Closed::silently(format!("{error:#}")))?;
        self.output.extend_from_slice(&message);
        Ok(count)
    }

    /// Ends the session so that the peer drops our routes at once.
    pub fn cease(&mut self, reason: &str) -> Closed {
        let (subcode, data) = match self.retention {
            Retention::WithoutHardReset => {
                (HARD_RESET, vec![NotificationCode::Cease.as_u8(), PEER_DECONFIGURED])
            }
            _ => (PEER_DECONFIGURED, Vec::new()),
        };
        self.send(&Message::Notification(NotificationMessage::new(
            NotificationCode::Cease,
            subcode,
            data.into(),
        )));
        self.close(reason.into())
    }

    fn close(&mut self, reason: String) -> Closed {
        Closed { last_bytes: self.output.split().freeze(), ..Closed::silently(reason) }
    }

    fn send(&mut self, message: &Message) {
        // Only a NOTIFICATION that quotes too much of the peer's can fail, and the connection closes after it anyway.
        self.output.extend_from_slice(&encode_message(message).unwrap_or_default());
    }

    pub fn output(&self) -> &[u8] {
        &self.output
    }

    pub fn on_written(&mut self, now: Mono, bytes: usize) {
        self.output.advance(bytes);
        self.output_moved_at = now;
    }
}

/// A Hard Reset wraps the NOTIFICATION that caused it.
fn cause_of(notice: NotificationMessage) -> NotificationMessage {
    match (notice.code, notice.subcode, &notice.data[..]) {
        (NotificationCode::Cease, HARD_RESET, &[code, subcode, ..]) => {
            NotificationMessage::new(NotificationCode::from_u8(code), subcode, notice.data.slice(2..))
        }
        _ => notice,
    }
}

fn describe(notice: &NotificationMessage) -> &'static str {
    notification::description(notice.code, notice.subcode)
}
