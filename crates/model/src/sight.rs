//! Which addresses are one customer's, and so what that customer may be shown.
//!
//! One customer's prefix may lie inside another's, and so inside another's carpet. A sum has no addresses, and a masked
//! address has lost its host. So whatever sums, masks or tells of addresses asks a [`Sight`] first.

use std::net::IpAddr;

use ipnet::IpNet;

use crate::attack::Attack;
use crate::groups::PrefixList;

/// One customer's addresses by the present prefix list. An address is of the customer of its longest prefix, and names are
/// compared exactly.
#[derive(Clone, Copy)]
pub struct Sight<'a> {
    list: &'a PrefixList,
    /// None stands for the addresses that have no customer.
    customer: Option<&'a str>,
}

impl<'a> Sight<'a> {
    pub fn new(list: &'a PrefixList, customer: Option<&'a str>) -> Self {
        Self { list, customer }
    }

    /// That of the customer for whom the attack began.
    pub fn of_attack(list: &'a PrefixList, attack: &'a Attack) -> Self {
        Self::new(list, attack.customer.as_deref())
    }

    /// That of the customer whose prefix holds the whole victim now.
    pub fn of_victim(list: &'a PrefixList, victim: IpNet) -> Self {
        Self::new(list, list.longest(victim).and_then(|row| row.customer.as_deref()))
    }

    pub fn is_a_customers(self) -> bool {
        self.customer.is_some()
    }

    pub fn has(self, address: IpAddr) -> bool {
        self.holds(address.into())
    }

    pub fn has_all_of(self, net: IpNet) -> bool {
        self.parts(net).all(|(_, is_own)| is_own)
    }

    pub fn has_any_of(self, net: IpNet) -> bool {
        self.parts(net).any(|(_, is_own)| is_own)
    }

    /// Cuts `net` into prefixes that no row divides, and says of each whether it is the customer's.
    pub fn parts(self, net: IpNet) -> impl Iterator<Item = (IpNet, bool)> {
        let mut uncut = vec![net.trunc()];
        std::iter::from_fn(move || {
            loop {
                let net = uncut.pop()?;
                if self.list.after(net).next().is_none_or(|row| !net.contains(&row.net)) {
                    return Some((net, self.holds(net)));
                }
                uncut.extend(net.subnets(net.prefix_len() + 1).into_iter().flatten());
            }
        })
    }

    /// Whether a route or rule that overlaps the victim bears on this customer. One inside a carpet may cover only others.
    pub fn is_concerned_by(self, route: IpNet, victim: IpNet) -> bool {
        route.contains(&victim) || self.has_any_of(route)
    }

    fn holds(self, net: IpNet) -> bool {
        Self::of_victim(self.list, net).customer == self.customer
    }
}

#[cfg(test)]
pub(crate) fn list_of(rows: &[(&str, &str)]) -> PrefixList {
    let listing = |&(net, customer): &(&str, &str)| crate::groups::Listing {
        net: net.parse().unwrap(),
        customer: Some(customer.into()),
        ..Default::default()
    };
    PrefixList::new(rows.iter().map(listing).collect()).unwrap()
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_prefix_is_a_customers_as_far_as_its_addresses_are(
        rows in proptest::collection::vec(((0..32u8, 27..=32u8), 0..3usize), 0..10),
        asked in (0..32u8, 27..=32u8),
    ) {
        use crate::groups::Listing;
        let net = |(host, length)| IpNet::new_assert([10, 0, 0, host].into(), length).trunc();
        let names = [Some("acme"), Some("ACME"), None];
        let rows = std::collections::BTreeMap::from_iter(rows.into_iter().map(|(own, name)| (net(own), names[name])));
        let listing = |(&net, name): (_, &Option<&str>)| Listing { net, customer: name.map(Into::into), ..Listing::default() };
        let (list, asked) = (PrefixList::new(rows.iter().map(listing).collect()).unwrap(), net(asked));
        let owner = |host: IpNet| {
            let around = rows.iter().filter(|(net, _)| net.contains(&host));
            around.max_by_key(|(net, _)| net.prefix_len()).and_then(|(_, name)| *name)
        };
        let owners = Vec::from_iter(asked.subnets(32).unwrap().map(owner));
        for name in names {
            let sight = Sight::new(&list, name);
            assert_eq!(sight.has_all_of(asked), owners.iter().all(|own| *own == name));
            assert_eq!(sight.has_any_of(asked), owners.contains(&name));
        }
    }
}
