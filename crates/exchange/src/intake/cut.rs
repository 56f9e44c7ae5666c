//! Cutting a suffix into *parcels*, which are its single shifts and ticks. Only those are held or carried, so that one
//! whose cause is gone cannot keep another out of the history, or drag it into an adoption.

use crate::Host;
use crate::transfer::source::is_bare;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Enrolment, Item, Pack, PackBuilder, WriterId};
use twinlaw_store::{Error, Missing, SealFacts, Source, Verified};

/// Whether its seals are anything but those of one shift or tick, each once and in order.
pub(crate) fn is_compound(suffix: &Verified) -> bool {
    let goes_on = |[a, b]: &[SealFacts; 2]| a.more && (b.writer, b.previous) == (a.writer, Some(a.tip));
    !suffix.seals().array_windows().all(goes_on)
}

/// The indexes of each parcel's seals. A shift is found by its chain, since other writers' packs may lie inside it. If
/// the chain forks inside a shift, both branches get the packs before the fork.
fn shifts(seals: &[SealFacts]) -> Vec<Vec<usize>> {
    let first: BTreeMap<_, _> =
        seals.iter().enumerate().rev().map(|(index, it)| ((it.writer, it.tip), index)).collect();
    let before = |index: &usize| {
        let seal = &seals[*index];
        first.get(&(seal.writer, seal.previous?)).copied().filter(|before| seals[*before].more)
    };
    let ends = BTreeSet::from_iter(first.values().copied().filter(|index| !seals[*index].more));
    let shift = |end| Vec::from_iter(std::iter::successors(Some(end), before)).into_iter().rev().collect();
    ends.into_iter().map(shift).collect()
}

/// The packs that go with one seal, by their indexes in the suffix.
#[derive(Default)]
struct Share {
    packs: Vec<usize>,
    /// Unsealed ones that go at the end of its parcel.
    extras: Vec<usize>,
    /// The writers whose enrolments begin one of `packs`.
    introduced: Vec<WriterId>,
}

/// A photo goes with the first seal that cites it, since it is let go with its parcel. It also stays with a [bare](is_bare)
/// pack that it follows. Other unsealed packs go with the seal after them, or with the last.
fn shares(host: &dyn Host, suffix: &Verified) -> Result<Vec<Share>, Error> {
    let mut shares = Vec::from_iter(suffix.seals().iter().map(|_| Share::default()));
    let (citers, mut next, last) = (suffix.photo_citers(), 0, shares.len() - 1);
    let (photos, mut before) = (BTreeSet::from_iter(suffix.photo_indexes()), None);
    for index in 0..suffix.pack_count() {
        let bare = match &before {
            Some(pack) if photos.contains(&index) && is_bare(pack)? => Some(next - 1),
            _ => None,
        };
        let seals = Vec::from_iter(citers.get(&index).into_iter().flatten().copied().chain(bare));
        if !seals.is_empty() {
            seals.into_iter().for_each(|seal| shares[seal].extras.push(index));
            continue;
        }
        let (pack, share) =
            (Pack::parse(suffix.pack_bytes(index)?, host.identity().fleet())?, &mut shares[next.min(last)]);
        if let Some(Item::Enrolment(enrolment)) = pack.first_item()? {
            share.introduced.push(enrolment.id());
        }
        share.packs.push(index);
        next += usize::from(pack.seal().is_some());
        before = Some(pack);
    }
    // A pack may stand in a suffix twice. What came with it the second time goes with the first.
    let mut first = BTreeMap::new();
    for (index, seal) in suffix.seals().iter().enumerate() {
        let earlier = *first.entry((seal.writer, seal.tip)).or_insert(index);
        if earlier != index {
            let Share { packs, extras, .. } = std::mem::take(&mut shares[index]);
            shares[earlier].extras.extend(extras);
            shares[earlier].extras.extend(packs.into_iter().filter(|pack| !suffix.is_sealed(*pack)));
        }
    }
    Ok(shares)
}

/// Each parcel has its writer's enrolment if the suffix has it, and any other that it cannot be checked without.
pub(crate) fn cut(host: &dyn Host, suffix: &Verified) -> Result<Vec<Arc<Verified>>, Error> {
    let (store, shares) = (host.store(), shares(host, suffix)?);
    let enrolments: BTreeMap<_, _> = suffix.enrolments().map(|it| (it.id(), it)).collect();
    let assemble = |added: &[&Enrolment], packs: &[usize]| {
        let (mut spool, mut first) = (store.spool(), PackBuilder::default());
        added.iter().for_each(|enrolment| first.push(&Item::Enrolment((*enrolment).clone())));
        if !first.is_empty() {
            spool.append_pack(first.unsealed(host.identity().fleet())?.bytes())?;
        }
        packs.iter().try_for_each(|index| spool.append_pack(&suffix.pack_bytes(*index)?))?;
        store.verify(spool, Source::Peer)
    };
    let parcel = |seals: Vec<usize>| {
        let (writer, own) = (suffix.seals()[seals[0]].writer, || seals.iter().map(|seal| &shares[*seal]));
        let extras = BTreeSet::from_iter(own().flat_map(|share| &share.extras));
        let packs = Vec::from_iter(own().flat_map(|share| &share.packs).chain(extras).copied());
        let is_introduced = shares[seals[0]].introduced.contains(&writer);
        let mut added = Vec::from_iter(enrolments.get(&writer).copied().filter(|_| !is_introduced));
        loop {
            match assemble(&added, &packs) {
                Err(Error::Missing(Missing::Enrolment(id)))
                    if enrolments.get(&id).is_some_and(|it| !added.contains(it)) =>
                {
                    added.push(enrolments[&id]);
                }
                parcel => return parcel.map(Arc::new),
            }
        }
    };
    shifts(suffix.seals()).into_iter().map(parcel).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_history::{Role, SealId, SealNumber, Tip};

    /// Seal `id` of a writer, which follows the seal `previous` unless that is 0.
    fn seal(writer: u8, previous: u8, id: u8, more: bool) -> SealFacts {
        let tip = |id| Tip { number: SealNumber(u64::from(id)), id: SealId([id; 32]) };
        let previous = (previous > 0).then(|| tip(previous));
        SealFacts { writer: WriterId([writer; 32]), role: Role::Tablet, tip: tip(id), previous, more }
    }

    #[test]
    fn shifts_are_found_by_chain_whatever_lies_inside_them() {
        let tied = [seal(1, 0, 1, true), seal(2, 0, 1, false), seal(1, 1, 2, false), seal(1, 2, 3, false)];
        assert_eq!(shifts(&tied), [vec![1], vec![0, 2], vec![3]]);
        let forked = [seal(1, 0, 1, true), seal(1, 1, 2, false), seal(1, 1, 3, false)];
        assert_eq!(shifts(&forked), [[0, 1], [0, 2]]);
        let repeated = [seal(1, 0, 1, true), seal(1, 1, 2, false), seal(1, 0, 1, true), seal(1, 1, 2, false)];
        assert_eq!(shifts(&repeated), [[0, 1]]);
    }
}
