//! The addresses behind the names that this node dials. One name may list many plants, this one among them.

use std::collections::BTreeMap;

/// Names that are remembered, and addresses of each.
const NAMES_MAX: usize = 256;
const ADDRESSES_MAX: usize = 256;

/// What the network has found out while it dialled an address. It says so before it tells how that dial ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum AddressNews {
    /// The address is a name for these.
    Lists(Vec<String>),
    /// Two connections to it reached different nodes, as through a balancer.
    IsBalanced,
    /// The node there is of another fleet, or cannot speak with this one.
    Refuses,
}

pub(super) fn is_ipv6(address: &str) -> bool {
    address.starts_with('[')
}

/// Only those with more than one address.
#[derive(Debug, Default)]
pub(super) struct Names(BTreeMap<String, Vec<String>>);

impl Names {
    pub fn set(&mut self, name: &str, mut addresses: Vec<String>) {
        addresses.truncate(ADDRESSES_MAX);
        self.0.remove(name);
        if addresses.len() > 1 && self.0.len() < NAMES_MAX {
            self.0.insert(name.to_owned(), addresses);
        }
    }

    pub fn addresses(&self, name: &str) -> &[String] {
        self.0.get(name).map_or(&[], Vec::as_slice)
    }

    /// Whether it may stand for several nodes. One machine often has an address of each family.
    pub fn is_shared(&self, name: &str) -> bool {
        let of_family = |family| self.addresses(name).iter().filter(|address| is_ipv6(address) == family).count();
        of_family(false).max(of_family(true)) > 1
    }
}
