//! The addresses at which the fleet has had an archive, and which one it last had at each. Every place lists them all.

use crate::block::hash;
use crate::{Archive, Result};
use std::collections::BTreeMap;
use twinlaw_history::Hash;

const ADDRESSES: &str = "addresses";
/// A version's bits from this one on are the latest era that the place had while in use.
const ERA_SHIFT: u32 = 32;
/// An operator may accept a place with no other at hand, so that must outrank what only the others list of the same era.
pub(crate) const OPERATORS_STEP: u64 = 1 << 16;
/// The version of a place that was accepted while empty. It comes just after whichever other version it first meets.
const UNDATED: u64 = 0;

/// The place that is in use at an address. Of two, the greater is the later.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Occupant {
    version: u64,
    id: Hash,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Addresses(BTreeMap<Hash, Option<Occupant>>);

impl Addresses {
    /// It leaves out what is damaged.
    fn parse(text: &str) -> Addresses {
        let parse = |line: &str| {
            let mut words = line.split(' ');
            let address = words.next()?.parse().ok()?;
            let mut occupant =
                || Some(Occupant { version: words.next()?.parse().ok()?, id: words.next()?.parse().ok()? });
            Some((address, occupant()))
        };
        Addresses(text.lines().filter_map(parse).collect())
    }

    fn text(&self) -> String {
        let line = |(address, occupant): (&Hash, &Option<Occupant>)| match occupant {
            Some(Occupant { version, id }) => format!("{address} {version} {id}\n"),
            None => format!("{address}\n"),
        };
        self.0.iter().map(line).collect()
    }

    pub(crate) fn merged<'a>(lists: impl IntoIterator<Item = &'a Addresses>) -> Addresses {
        let mut all = Addresses::default();
        let mut listed = Vec::from_iter(lists.into_iter().flat_map(|list| &list.0));
        listed.sort_by_key(|(_, occupant)| std::cmp::Reverse(**occupant));
        for (address, occupant) in listed {
            let known = all.0.entry(*address).or_default();
            *known = match (*occupant.min(known), *occupant.max(known)) {
                (Some(Occupant { version: UNDATED, id }), Some(last)) if last.id != id => {
                    Some(Occupant { version: last.version.saturating_add(OPERATORS_STEP), id })
                }
                (_, last) => last,
            };
        }
        all
    }

    pub(crate) fn id_at(&self, address: Hash) -> Option<Hash> {
        self.0.get(&address)?.map(|occupant| occupant.id)
    }

    pub(crate) fn era_at(&self, address: Hash) -> u32 {
        self.0.get(&address).copied().flatten().map_or(0, |occupant| (occupant.version >> ERA_SHIFT) as u32)
    }

    /// Earlier releases listed none.
    pub(crate) fn may_include(&self, address: Hash) -> bool {
        self.0.is_empty() || self.0.contains_key(&address)
    }
}

impl Archive {
    /// Has each of its places, which must have ids, list the addresses of `others`, and all that any lists.
    pub fn list_addresses(&self, others: &Archive) -> Result<()> {
        let addresses = (0..others.places.len()).filter_map(|index| others.address(index).ok());
        let theirs = Addresses(addresses.map(|address| (address, None)).collect());
        self.list(&Addresses::merged([&self.all_addresses()?, &theirs]))
    }

    /// Has each of its places say that this id is now the one in use at an address, and has this era.
    pub(crate) fn list_occupant(&self, address: Hash, id: Hash, era: u32, step: u64) -> Result<()> {
        let mut all = self.all_addresses()?;
        let occupant = all.0.entry(address).or_default();
        let last = occupant.map_or(UNDATED, |it| it.version).max(u64::from(era) << ERA_SHIFT);
        *occupant = Some(Occupant { version: if last == UNDATED { last } else { last.saturating_add(step) }, id });
        self.list(&all)
    }

    fn list(&self, all: &Addresses) -> Result<()> {
        let list = |index: usize| {
            let (watched, listed) = (&self.places[index], self.addresses(index)?);
            match Addresses::merged([all, &listed]) {
                same if same == listed => Ok(()),
                more => watched.place.put(ADDRESSES, more.text().into()).map_err(watched.failed(ADDRESSES)),
            }
        };
        self.at_once(self.places.len(), list).into_iter().collect()
    }

    pub(crate) fn address(&self, index: usize) -> Result<Hash> {
        let watched = &self.places[index];
        Ok(hash(watched.place.address().map_err(watched.failed(ADDRESSES))?.as_bytes()))
    }

    pub(crate) fn addresses(&self, index: usize) -> Result<Addresses> {
        Ok(Addresses::parse(&String::from_utf8_lossy(&self.places[index].find(ADDRESSES)?.unwrap_or_default())))
    }

    pub(crate) fn all_addresses(&self) -> Result<Addresses> {
        let lists =
            self.at_once(self.places.len(), |index| self.addresses(index)).into_iter().collect::<Result<Vec<_>>>()?;
        Ok(Addresses::merged(&lists))
    }
}
