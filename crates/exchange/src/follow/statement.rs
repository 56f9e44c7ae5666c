//! Saying what a tablet holds in the lanes that it asks for. All of this runs in jobs.

use super::Locators;
use crate::held::Lanes;
use crate::watch::doubt;
use crate::watch::fingerprint::{self, Fingerprint, GROUP_LANES, NO_FINGERPRINT, SUMMED_LANES_MAX};
use crate::watch::message::{Change, PAGE_LANES_MAX, Page, Stated};
use crate::{Deferral, Host, LaneRequest, WorkList};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

/// Up to this many lanes in which the tablet holds something get locators at once. Sums are far shorter, but cost a round
/// trip if any lane differs.
const LOCATED_LANES_MAX: usize = 64;
/// Positions in one page, counting each lane as some more for its name.
const PAGE_POSITIONS: usize = 100_000;
const NAME_POSITIONS: usize = PAGE_POSITIONS.div_ceil(PAGE_LANES_MAX);

/// A peer's fingerprints, for each group of lanes in which they have differed.
pub(super) type Differed = BTreeMap<u32, Bytes>;

/// The lanes that a statement has only summed.
#[derive(Default)]
pub(super) struct Summed {
    pub salt: u64,
    parts: Vec<String>,
    fingerprints: Vec<Fingerprint>,
    /// Also from earlier links.
    pub differed: Differed,
}

impl Summed {
    /// Where the peer's own are known, it is asked only whether they still hold. Any that do not, it sends again.
    pub fn sums(&self) -> Vec<u64> {
        let ours = self.fingerprints.chunks(GROUP_LANES).zip(0..);
        ours.map(|(ours, group)| fingerprint::sum(self.differed.get(&group).map_or(ours, |it| it.as_chunks().0)))
            .collect()
    }

    /// Takes in one page of the peer's fingerprints.
    pub fn add(&mut self, groups: &[(u32, Bytes)]) -> impl Iterator<Item = (u32, Bytes)> + use<> {
        let is_sound = |(group, theirs): &&(u32, Bytes)| {
            (*group as usize) < self.parts.len().div_ceil(GROUP_LANES)
                && theirs.len() <= size_of::<[Fingerprint; GROUP_LANES]>()
        };
        let sound =
            Vec::from_iter(groups.iter().filter(is_sound).map(|(group, it)| (*group, Bytes::copy_from_slice(it))));
        self.differed.extend(sound.clone());
        sound.into_iter()
    }

    /// The lanes whose fingerprints differ from the peer's.
    pub fn differing(&self) -> Vec<(String, Change)> {
        let mut is_different = vec![false; self.parts.len()];
        for (group, theirs) in &self.differed {
            let ours =
                self.fingerprints.iter().zip(&mut is_different).skip((*group as usize).saturating_mul(GROUP_LANES));
            for (index, (ours, is_different)) in ours.take(GROUP_LANES).enumerate() {
                *is_different = theirs.as_chunks().0.get(index) != Some(ours);
            }
        }
        self.parts
            .iter()
            .zip(is_different)
            .filter(|(_, differs)| *differs)
            .map(|(part, _)| (part.clone(), Change::Moved))
            .collect()
    }
}

/// Turns lanes that are new to the peer into [`Change::Summed`], if the tablet holds something in many of them.
pub(super) fn sum(host: &dyn Host, lanes: &mut [(String, Change)], salt: u64) -> Result<Summed, Deferral> {
    let (snapshot, mut summed, mut indexes) =
        (host.store().snapshot(), Summed { salt, ..Summed::default() }, Vec::new());
    let is_held = |part: &str| !snapshot.holds_lane(part).is_no();
    let added = || lanes.iter().enumerate().filter(|(_, (part, change))| *change == Change::Added && is_held(part));
    if added().nth(LOCATED_LANES_MAX).is_none() {
        return Ok(Summed::default());
    }
    for (index, (part, _)) in added().take(SUMMED_LANES_MAX) {
        let fingerprint = fingerprint::fingerprint(&snapshot, part, salt)?;
        if fingerprint != NO_FINGERPRINT {
            summed.parts.push(part.clone());
            summed.fingerprints.push(fingerprint);
            indexes.push(index);
        }
    }
    indexes.into_iter().for_each(|index| lanes[index].1 = Change::Summed);
    Ok(summed)
}

/// Whether the log has a run without its pack in any of these lanes.
pub(super) fn has_fetched(host: &dyn Host, parts: &BTreeSet<String>) -> twinlaw_store::Result<bool> {
    let log = host.store().snapshot();
    for part in parts {
        for place in log.lane(part, Default::default())? {
            if log.seal_at(place.position)?.is_none() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The runs in these lanes, beyond what a peer holds there, whose ticks or shifts may have more for the rest of the list.
/// None if they are too many to name.
pub(super) fn doubted(host: &dyn Host, list: &WorkList, lanes: Lanes) -> Option<Lanes> {
    let lanes = lanes.into_iter().filter(|(part, _)| list.could_halve(part));
    let lanes = Vec::from_iter(lanes.map(|(part, theirs)| LaneRequest { part, theirs, ..LaneRequest::default() }));
    doubt::doubted(host, &host.store().snapshot(), lanes.iter()).ok()
}

/// A lane that has moved and is among those `stated` before keeps that locator.
pub(super) fn pages(
    host: &dyn Host,
    lanes: Vec<(String, Change)>,
    mut stated: Locators,
) -> Result<Vec<Page>, Deferral> {
    let (mut pages, mut room) = (Vec::<Page>::new(), 0_usize);
    for (part, change) in lanes {
        let held = match (change, stated.remove(&part)) {
            (Change::Dropped | Change::Summed, _) => Vec::new(),
            (Change::Moved, Some(held)) => held,
            _ => host.locator(&part)?,
        };
        if room == 0 {
            pages.push(Page::default());
            room = PAGE_POSITIONS;
        }
        room = room.saturating_sub(held.len() + NAME_POSITIONS);
        pages.last_mut().expect("a page was just added").0.push(Stated { part, change, held });
    }
    Ok(pages)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lanes_that_differ_are_stated_again_whatever_the_peer_sends() {
        let (parts, fingerprints) = (1..=40).map(|n| (format!("P{n}"), [n; 8])).unzip();
        let mut summed = Summed { parts, fingerprints, ..Summed::default() };
        let mut second = summed.fingerprints[GROUP_LANES..].to_vec();
        second[1] = NO_FINGERPRINT;
        second.pop();
        let groups = [(1, second.into_flattened().into()), (u32::MAX, Bytes::new())];
        assert_eq!(summed.add(&groups).count(), 1);
        assert_eq!(summed.differing(), ["P34", "P40"].map(|part| (part.to_owned(), Change::Moved)));
    }
}
