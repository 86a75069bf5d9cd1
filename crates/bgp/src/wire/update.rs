//! Writes UPDATE messages.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

use anyhow::{Context, Result, ensure};
use bytes::BytesMut;
use floodwatch_routes::{Community, Family, Route, Target};
use ipnet::IpNet;
use rustbgpd_wire::{
    Afi, AsPath, AsPathSegment, FlowSpecRule, Ipv4NlriEntry, Ipv4Prefix, Ipv4UnicastMode, Ipv6Prefix,
    LargeCommunity, Message, MpReachNlri, MpUnreachNlri, NlriEntry, Origin, PathAttribute, Prefix, Safi,
    UpdateMessage, encode_message,
};

use super::flowspec;

/// iBGP must state a local preference, and this is every router's default.
const LOCAL_PREFERENCE: u32 = 100;
/// This many IPv6 host routes, or IPv4 rules, fill a little over half of a message.
const MAX_TARGETS: usize = 128;

#[derive(Clone, Debug)]
pub enum Advertisement {
    Announce(Route),
    Withdraw(Target),
    EndOfRib(Family),
}

impl Advertisement {
    pub fn family(&self) -> Family {
        match self {
            Self::Announce(route) => route.target().family(),
            Self::Withdraw(target) => target.family(),
            Self::EndOfRib(family) => *family,
        }
    }

    fn target(&self) -> Option<Target> {
        match self {
            Self::Announce(route) => Some(route.target()),
            Self::Withdraw(target) => Some(*target),
            Self::EndOfRib(_) => None,
        }
    }

    fn can_share_message(&self, other: &Self) -> bool {
        self.family() == other.family()
            && match (self, other) {
                (Self::Announce(Route::Unicast(a)), Self::Announce(Route::Unicast(b))) => {
                    (a.next_hop, a.local_preference, &a.communities)
                        == (b.next_hop, b.local_preference, &b.communities)
                }
                (Self::Announce(Route::Flowspec(a)), Self::Announce(Route::Flowspec(b))) => {
                    (a.action, &a.communities) == (b.action, &b.communities)
                }
                (Self::Withdraw(_), Self::Withdraw(_)) => true,
                _ => false,
            }
    }
}

pub fn codes(family: Family) -> (Afi, Safi) {
    match family {
        Family::Ipv4Unicast => (Afi::Ipv4, Safi::Unicast),
        Family::Ipv6Unicast => (Afi::Ipv6, Safi::Unicast),
        Family::Ipv4Flowspec => (Afi::Ipv4, Safi::FlowSpec),
        Family::Ipv6Flowspec => (Afi::Ipv6, Safi::FlowSpec),
    }
}

/// The facts of a session that decide how its routes are written.
pub struct Encoder {
    /// Our AS if the session is eBGP. The path of an iBGP route is empty.
    pub path: Option<u32>,
    pub has_four_octet_as: bool,
}

impl Encoder {
    /// One message for `first` and as many of the `following` as can share it, and how many it holds in all.
    pub fn pack<'a>(
        &self,
        first: &'a Advertisement,
        following: impl Iterator<Item = &'a Advertisement>,
    ) -> Result<(BytesMut, usize)> {
        let alike = following.take_while(|next| first.can_share_message(next));
        let mut batch = Vec::from_iter(std::iter::once(first).chain(alike).take(MAX_TARGETS));
        loop {
            match self.encode(first, batch.iter().filter_map(|each| each.target()).collect()) {
                Ok(message) => return Ok((message, batch.len())),
                Err(_) if batch.len() > 1 => batch.truncate(batch.len() / 2),
                Err(error) => {
                    return Err(error).with_context(|| format!("cannot write {:?}", first.target()));
                }
            }
        }
    }

    /// IPv4 unicast has its own fields in the message. Every other family goes in an attribute (RFC 4760).
    fn encode(&self, first: &Advertisement, mut nlri: Nlri) -> Result<BytesMut> {
        let ipv4 = std::mem::take(&mut nlri.ipv4);
        let other_family = Some(first.family()).filter(|&family| family != Family::Ipv4Unicast);
        let (announced, withdrawn, attributes) = match first {
            Advertisement::Announce(route) => {
                // RFC 7606 asks for the attribute with the NLRI to come first.
                let reach = other_family.map(|family| nlri.reach(family, route));
                (ipv4, Vec::new(), reach.into_iter().chain(self.attributes(route)?).collect())
            }
            _ => (Vec::new(), ipv4, Vec::from_iter(other_family.map(|family| nlri.unreach(family)))),
        };
        let (has_path_ids, mode) = (false, Ipv4UnicastMode::Body);
        let update = UpdateMessage::try_build(
            &announced,
            &withdrawn,
            &attributes,
            self.has_four_octet_as,
            has_path_ids,
            mode,
        )?;
        Ok(encode_message(&Message::Update(update))?)
    }

    fn attributes(&self, route: &Route) -> Result<Vec<PathAttribute>> {
        let segments = Vec::from_iter(self.path.map(|local_as| AsPathSegment::AsSequence(vec![local_as])));
        let mut attributes =
            vec![PathAttribute::Origin(Origin::Igp), PathAttribute::AsPath(AsPath { segments })];
        let mut local_preference = LOCAL_PREFERENCE;
        match route {
            Route::Unicast(route) => {
                ensure!(
                    route.next_hop.is_ipv4() == route.prefix.addr().is_ipv4(),
                    "its next hop is of another family"
                );
                if let IpAddr::V4(next_hop) = route.next_hop {
                    attributes.push(PathAttribute::NextHop(next_hop));
                }
                local_preference = route.local_preference.unwrap_or(local_preference);
                attributes.extend(communities(&route.communities));
            }
            Route::Flowspec(rule) => {
                attributes.push(PathAttribute::ExtendedCommunities(vec![flowspec::action(rule.action)]));
                attributes.extend(communities(&rule.communities));
            }
        }
        attributes.extend(self.path.is_none().then_some(PathAttribute::LocalPref(local_preference)));
        attributes.sort_by_key(PathAttribute::type_code);
        Ok(attributes)
    }
}

/// An empty list of communities is malformed, so it is left out.
fn communities(all: &BTreeSet<Community>) -> impl Iterator<Item = PathAttribute> {
    let (mut standard, mut large) = (Vec::new(), Vec::new());
    for &community in all {
        match community {
            Community::Standard(high, low) => standard.push(u32::from(high) << 16 | u32::from(low)),
            Community::Large(owner, first, second) => large.push(LargeCommunity::new(owner, first, second)),
        }
    }
    let standard = (!standard.is_empty()).then_some(PathAttribute::Communities(standard));
    standard.into_iter().chain((!large.is_empty()).then_some(PathAttribute::LargeCommunities(large)))
}

/// The targets of one message. They are of one family, so only one list has any.
#[derive(Default)]
struct Nlri {
    ipv4: Vec<Ipv4NlriEntry>,
    ipv6: Vec<NlriEntry>,
    rules: Vec<FlowSpecRule>,
}

impl FromIterator<Target> for Nlri {
    fn from_iter<I: IntoIterator<Item = Target>>(targets: I) -> Self {
        let mut nlri = Self::default();
        for target in targets {
            match (target.prefix, target.filter) {
                (destination, Some(filter)) => nlri.rules.push(flowspec::nlri(destination, filter)),
                (IpNet::V4(net), None) => {
                    let prefix = Ipv4Prefix::new(net.network(), net.prefix_len());
                    nlri.ipv4.push(Ipv4NlriEntry { path_id: 0, prefix });
                }
                (IpNet::V6(net), None) => {
                    let prefix = Prefix::V6(Ipv6Prefix::new(net.network(), net.prefix_len()));
                    nlri.ipv6.push(NlriEntry { path_id: 0, prefix });
                }
            }
        }
        nlri
    }
}

impl Nlri {
    fn reach(self, family: Family, route: &Route) -> PathAttribute {
        let (afi, safi) = codes(family);
        let next_hop = match route {
            Route::Unicast(route) => route.next_hop,
            // A rule is written with no next hop, whatever is given here.
            Route::Flowspec(_) => Ipv4Addr::UNSPECIFIED.into(),
        };
        PathAttribute::MpReachNlri(Box::new(MpReachNlri {
            afi,
            safi,
            next_hop,
            link_local_next_hop: None,
            announced: self.ipv6,
            flowspec_announced: self.rules,
            evpn_announced: Vec::new(),
            bgpls_announced: Vec::new(),
            vpn_announced: Vec::new(),
            labeled_announced: Vec::new(),
            rtc_announced: Vec::new(),
        }))
    }

    fn unreach(self, family: Family) -> PathAttribute {
        let (afi, safi) = codes(family);
        PathAttribute::MpUnreachNlri(Box::new(MpUnreachNlri {
            afi,
            safi,
            withdrawn: self.ipv6,
            flowspec_withdrawn: self.rules,
            evpn_withdrawn: Vec::new(),
            bgpls_withdrawn: Vec::new(),
            vpn_withdrawn: Vec::new(),
            labeled_withdrawn: Vec::new(),
            rtc_withdrawn: Vec::new(),
        }))
    }
}
