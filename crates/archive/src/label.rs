//! What tells places apart: the id in each, and the addresses at which the fleet has had one.

use crate::block::hash;
use crate::place::LABEL;
use crate::{Archive, Error, Result};
use bytes::Bytes;
use std::collections::BTreeSet;
use twinlaw_history::{FleetId, Hash};

const ADDRESSES: &str = "addresses";
const STAND_IN: &str = "stands in\n";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Label {
    pub id: Hash,
    pub is_stand_in: bool,
}

impl Label {
    fn bytes(self, fleet: FleetId) -> Bytes {
        let text = format!("fleet {fleet}\nplace {}\n{}", self.id, if self.is_stand_in { STAND_IN } else { "" });
        format!("{text}check {}\n", hash(text.as_bytes())).into()
    }

    fn parse(bytes: &[u8]) -> Option<(FleetId, Label)> {
        let text = std::str::from_utf8(bytes).ok()?;
        let mut values = text.split_whitespace().skip(1).step_by(2);
        let (fleet, id) = (values.next()?.parse().ok()?, values.next()?.parse().ok()?);
        let label = Label { id, is_stand_in: text.contains(STAND_IN) };
        (label.bytes(fleet) == bytes).then_some((fleet, label))
    }
}

impl Archive {
    /// A place that has no label, or a damaged one, gets `fresh`.
    pub(crate) fn label(&self, index: usize, fleet: FleetId, fresh: Option<Label>) -> Result<Option<Label>> {
        let watched = &self.places[index];
        let mut found = watched.find(LABEL)?;
        if let Some(fresh) = fresh.filter(|_| found.as_deref().and_then(Label::parse).is_none()) {
            let written = match found {
                None => watched.place.put_if_absent(LABEL, fresh.bytes(fleet)).map(drop),
                Some(_) => watched.place.put(LABEL, fresh.bytes(fleet)),
            };
            written.map_err(watched.failed(LABEL))?;
            found = watched.find(LABEL)?;
        }
        match found.as_deref().and_then(Label::parse) {
            Some((other, _)) if other != fleet => {
                Err(Error::OtherFleet { place: watched.place.to_string(), fleet: other })
            }
            found => Ok(found.map(|(_, label)| label)),
        }
    }

    /// The id of one of its places, which is the same under each name that the place has. A place that has none, or a
    /// damaged one, gets `fresh`, which must be random. Without that it is None, and nothing is written.
    pub fn place_id(&self, index: usize, fleet: FleetId, fresh: Option<Hash>) -> Result<Option<Hash>> {
        Ok(self.label(index, fleet, fresh.map(|id| Label { id, is_stand_in: false }))?.map(|it| it.id))
    }

    /// Gives an id to a place that has been filled from the others, unless it has one. If the fleet has had an archive at that
    /// address, or no place lists any, the place becomes a [stand-in](crate::Record::is_stand_in).
    pub fn name_filled(&self, index: usize, fleet: FleetId, fresh: Hash) -> Result<()> {
        let listed = self.all_addresses()?;
        let is_stand_in = listed.is_empty() || listed.contains(&self.address(index)?);
        self.label(index, fleet, Some(Label { id: fresh, is_stand_in })).map(drop)
    }

    /// Records that a place hides no history: an empty one gets the id `fresh`, and a stand-in is one no more.
    pub fn accept(&self, index: usize, fleet: FleetId, fresh: Option<Hash>) -> Result<()> {
        let (watched, accepted) = (&self.places[index], |id| Label { id, is_stand_in: false });
        match self.label(index, fleet, fresh.map(accepted))?.filter(|it| it.is_stand_in) {
            Some(label) => watched.place.put(LABEL, accepted(label.id).bytes(fleet)).map_err(watched.failed(LABEL)),
            None => Ok(()),
        }
    }

    /// Has each of its places, which must have ids, list the addresses of `others`, and those that any lists.
    pub fn list_addresses(&self, others: &Archive) -> Result<()> {
        let mut all = self.all_addresses()?;
        all.extend((0..others.places.len()).filter_map(|index| others.address(index).ok()));
        let text = Bytes::from(String::from_iter(all.iter().map(|address| format!("{address}\n"))));
        let list = |index| match self.addresses(index)?.is_superset(&all) {
            true => Ok(()),
            false => {
                self.places[index].place.put(ADDRESSES, text.clone()).map_err(self.places[index].failed(ADDRESSES))
            }
        };
        Vec::from_iter((0..self.places.len()).map(list)).into_iter().collect()
    }

    fn address(&self, index: usize) -> Result<Hash> {
        let watched = &self.places[index];
        Ok(hash(watched.place.address().map_err(watched.failed(ADDRESSES))?.as_bytes()))
    }

    fn addresses(&self, index: usize) -> Result<BTreeSet<Hash>> {
        let bytes = self.places[index].find(ADDRESSES)?.unwrap_or_default();
        Ok(String::from_utf8_lossy(&bytes).lines().filter_map(|line| line.parse().ok()).collect())
    }

    fn all_addresses(&self) -> Result<BTreeSet<Hash>> {
        (0..self.places.len()).try_fold(BTreeSet::new(), |all, index| Ok(&all | &self.addresses(index)?))
    }
}
