//! Putting the packs of a file into a causal order.
//!
//! A file is admitted whole, so each cause must come before its effects. A plant's log is in such an order. A tablet's
//! packs are not: they build on lanes whose own packs are on its shelf, or came later.

use super::source::is_bare;
use foldhash::{HashMap, HashSet};
use std::collections::VecDeque;
use twinlaw_history::{Domain, FleetId, Item, Pack};
use twinlaw_store::{Error, Spool};

/// The start of an id. A collision could only cost a good order.
type Name = u64;

fn name(id: &[u8; 32]) -> Name {
    u64::from_le_bytes(*id.first_chunk().expect("an id has 32 bytes"))
}

struct Outline {
    /// The offset and size of a pack, and of the photos that go with it though it does not cite them.
    spans: Vec<(u64, usize)>,
    brings: Vec<Name>,
    needs: Vec<Name>,
}

fn outline(pack: &Pack) -> Result<(Vec<Name>, Vec<Name>), Error> {
    let mut brings = Vec::from_iter(pack.seal().map(|seal| name(&seal.tip().id.0)));
    let mut needs = Vec::from_iter(pack.seal().and_then(|seal| seal.previous_tip()).map(|tip| name(&tip.id.0)));
    for item in pack.items()? {
        if let Item::Plan(plan) = &item {
            brings.push(name(&Domain::Plan.hash(plan)));
        }
        let Some(run) = item.run() else { continue };
        brings.push(name(&run.last().id.0));
        let named = run.summary().named.iter().flat_map(|(_, basis)| basis.positions());
        needs.extend(run.parents().iter().chain(named).map(|cause| name(&cause.id.0)));
        needs.extend(run.summary().plans.iter().map(|plan| name(&plan.0)));
    }
    brings.sort_unstable();
    needs.retain(|need| brings.binary_search(need).is_err());
    Ok((brings, needs))
}

/// Where each pack is in `spool`, with its length before it, in an order in which each follows the causes that the
/// spool has. A pack is only ever moved later, so it still follows its writer's enrolment.
/// Repeats are left out. A receiver would shelve them, and send them back with more.
pub(crate) fn sort(spool: &Spool, fleet: FleetId) -> Result<Vec<(u64, usize)>, Error> {
    let (mut packs, mut offset) = (Vec::<Outline>::new(), 0);
    let (mut places, mut unsealed, mut bare) = (HashMap::default(), HashSet::default(), None);
    for bytes in spool.packs() {
        let pack = Pack::parse(bytes?, fleet)?;
        let ((brings, needs), size_bytes) = (outline(&pack)?, size_of::<u32>() + pack.bytes().len());
        let is_photo = matches!(pack.first_item()?, Some(Item::Photo(_)));
        // A tablet may have one pack in its log and in several suffixes on its shelf.
        let first = pack.seal().map(|seal| *places.entry(seal.id()).or_insert(packs.len()));
        let owner = bare.filter(|_| is_photo);
        let is_new = match first {
            Some(first) => first == packs.len(),
            None => unsealed.insert((owner, Domain::Photo.hash(pack.bytes()))),
        };
        if let Some(Outline { spans, .. }) = owner.and_then(|index| packs.get_mut(index)) {
            spans.extend(is_new.then_some((offset, size_bytes)));
        } else {
            bare = first.filter(|_| is_bare(&pack).unwrap_or(false));
            if is_new {
                packs.push(Outline { spans: vec![(offset, size_bytes)], brings, needs });
            }
        }
        offset += size_bytes as u64;
    }
    let mut to_come: HashSet<Name> = packs.iter().flat_map(|pack| &pack.brings).copied().collect();
    let (mut order, mut waiting) = (Vec::new(), HashMap::<Name, Vec<usize>>::default());
    let mut queue: VecDeque<usize> = (0..packs.len()).collect();
    while let Some(index) = queue.pop_front() {
        let pack = &mut packs[index];
        while pack.needs.pop_if(|need| !to_come.contains(need)).is_some() {}
        if let Some(need) = pack.needs.last() {
            waiting.entry(*need).or_default().push(index);
            continue;
        }
        order.push(index);
        for brought in pack.brings.iter().filter(|brought| to_come.remove(brought)) {
            waiting.remove(brought).into_iter().flatten().for_each(|woken| queue.push_front(woken));
        }
    }
    // Packs that wait for each other still go, and the receiver says what is missing.
    let mut stuck: Vec<_> = waiting.into_values().flatten().collect();
    stuck.sort_unstable();
    Ok(order.into_iter().chain(stuck).flat_map(|index| packs[index].spans.clone()).collect())
}
