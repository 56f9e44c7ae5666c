//! What tells places apart: the id in each.

use crate::addresses::OPERATORS_STEP;
use crate::block::hash;
use crate::place::LABEL;
use crate::{Archive, Error, Result, Search};
use bytes::Bytes;
use twinlaw_history::{FleetId, Hash};

const STAND_IN: &str = "stands in\n";
const PROBE: &str = "probe";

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

    /// Whether each of its places shows `fresh`, which must be random, once the first has been given that. A copy does not.
    pub fn are_one_place(&self, fresh: Hash) -> Result<bool> {
        let (first, bytes) = (&self.places[0], Bytes::from(format!("{fresh}\n")));
        first.place.put(PROBE, bytes.clone()).map_err(first.failed(PROBE))?;
        self.places[1..].iter().try_fold(true, |all, other| Ok(all && other.find(PROBE)?.as_ref() == Some(&bytes)))
    }

    /// Gives an id to a place that has been filled from the others, unless it has one. If the fleet has had an archive at that
    /// address, or no place lists any, the place becomes a [stand-in](crate::Record::is_stand_in).
    pub fn name_filled(&self, index: usize, fleet: FleetId, fresh: Hash) -> Result<()> {
        let is_stand_in = self.all_addresses()?.may_include(self.address(index)?);
        self.label(index, fleet, Some(Label { id: fresh, is_stand_in })).map(drop)
    }

    /// Records that a place hides no history: a stand-in is one no more, and all its places list it as the one at its address.
    /// Only an operator gives `fresh`, which is the id for an empty place. All the other places must have ids.
    pub fn accept(&self, index: usize, fleet: FleetId, fresh: Option<Hash>) -> Result<()> {
        let (watched, accepted) = (&self.places[index], |id| Label { id, is_stand_in: false });
        let Some(label) = self.label(index, fleet, fresh.map(accepted))? else { return Ok(()) };
        if label.is_stand_in {
            watched.place.put(LABEL, accepted(label.id).bytes(fleet)).map_err(watched.failed(LABEL))?;
        }
        let era = self.survey(index, fleet, Search::Quick)?.eras();
        self.list_occupant(self.address(index)?, label.id, era, fresh.map_or(1, |_| OPERATORS_STEP))
    }
}
