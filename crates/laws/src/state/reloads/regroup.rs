//! Works out all the copies among a lane's loaded patches afresh.

use super::{Key, Load, Loaded, Said};
use crate::state::calls::{Saved, Slot};
use crate::state::evidence::{Evidence, IndexMap, IndexSet, Subject};
use crate::state::load_marks::OldRows;
use twinlaw_history::{EntryId, Nonce};

#[derive(Debug, Clone, Default)]
pub(super) struct Regrouped {
    /// Each has several patches.
    pub sets: Vec<Vec<Saved>>,
    by_id: IndexMap<EntryId, usize>,
    pub apart: IndexSet<EntryId>,
    /// How many withdrawals of each target are by repeats of keyed loads.
    pub repeated_withdrawals: IndexMap<EntryId, u32>,
}

/// A patch, and what it shares with its copies.
type Slotted = (Loaded, Slot);

impl Regrouped {
    #[cold]
    pub fn of(evidence: &Evidence) -> Regrouped {
        let (reloads, mut regrouped) = (&evidence.reloads, Regrouped::default());
        let is_distrusted = |Loaded { saved, position, .. }: &Loaded| {
            matches!(saved, Saved::Subject(Subject::Measurement(_)))
                && reloads.distrusted.contains(&position.id)
                && !evidence.amendments.contains_key(&position.id)
        };
        let mut slots = IndexMap::<_, Vec<_>>::default();
        with_slots(evidence).for_each(|(patch, slot)| slots.entry(slot).or_default().push(patch));
        for copies in slots.into_values() {
            let (distrusted, others): (Vec<_>, Vec<_>) = copies.into_iter().partition(is_distrusted);
            regrouped.apart.extend(distrusted.iter().map(|it| it.position.id).filter(|_| !others.is_empty()));
            for set in [distrusted, others].into_iter().filter(|set| set.len() > 1) {
                regrouped.by_id.extend(set.iter().map(|it| (it.position.id, regrouped.sets.len())));
                regrouped.sets.push(set.iter().map(|it| it.saved).collect());
            }
        }
        repeated_withdrawals(evidence).for_each(|it| *regrouped.repeated_withdrawals.entry(it).or_default() += 1);
        regrouped
    }

    pub fn copies_of(&self, id: &EntryId) -> Option<&[Saved]> {
        self.by_id.get(id).map(|set| &*self.sets[*set])
    }
}

/// The target of each withdrawal in a repeat, unless that only loads again a value which the first saving withdrew.
fn repeated_withdrawals(evidence: &Evidence) -> impl Iterator<Item = EntryId> {
    let reloads = &evidence.reloads;
    let said = |target: &EntryId| {
        let index = reloads.rows.binary_search_by_key(&evidence.row_of(target)?, |(row, _)| *row).ok()?;
        let patch = evidence.loaded_from((index, 0)).next()?;
        let load = reloads.loads.get_index(patch.place.load as usize).filter(|it| it.call.is_some())?;
        Some(((evidence.said_by(&patch), patch.place.row_mark), load.old_rows()))
    };
    let (mut firsts, mut repeats) = (IndexSet::default(), Vec::new());
    for (target, load) in &reloads.withdrawals {
        let Load { writer, birth, key: Some(key), .. } = reloads.loads[*load as usize] else { continue };
        match reloads.in_earnest.get(&(writer, key)).is_some_and(|first| first.0 < birth) {
            true => repeats.push((*target, (writer, key))),
            false => firsts.extend(said(target).map(|(said, _)| ((writer, key), said))),
        }
    }
    repeats.into_iter().filter_map(move |(target, key)| {
        let reloaded = said(&target).filter(|(_, claim)| matches!(claim, OldRows::OfItsStart | OldRows::Equal));
        reloaded.is_none_or(|(said, _)| !firsts.contains(&(key, said))).then_some(target)
    })
}

/// Each loaded patch with the slot of the one that it restates, or else with its own.
fn with_slots(evidence: &Evidence) -> impl Iterator<Item = Slotted> {
    let mut loads = IndexMap::<_, Vec<_>>::default();
    for patch in evidence.loaded_from((0, 0)) {
        let load = evidence.reloads.loads.get_index(patch.place.load as usize).filter(|it| it.call.is_some());
        loads.entry(load).or_default().push((patch, evidence.slot_of(&patch, load.and_then(|it| it.call))));
    }
    let mut all = loads.swap_remove(&None).unwrap_or_default();
    let mut loads = Vec::from_iter(loads.into_iter().filter_map(|(load, patches)| Some((load?, patches))));
    loads.iter_mut().for_each(|(_, patches)| patches.sort_by_key(|(it, _)| (it.place.in_call, it.position)));
    loads.sort_by_key(|(load, patches)| (load.writer, load.birth, patches[0].0.position));
    for of_writer in loads.chunk_by_mut(|a, b| a.0.writer == b.0.writer) {
        let mut earlier = Earlier::default();
        for of_birth in of_writer.chunk_by_mut(|a, b| a.0.birth == b.0.birth) {
            for (load, patches) in of_birth.iter_mut() {
                earlier.restate(evidence, load, patches);
                let replaced = patches.iter().filter(|(it, _)| evidence.reloads.replaced.contains(&it.position.id));
                earlier.replaced.extend(replaced.map(|(_, slot)| *slot));
            }
            of_birth.iter().for_each(|(load, patches)| earlier.add(evidence, load, patches));
        }
    }
    all.extend(loads.into_iter().flat_map(|(_, patches)| patches));
    all.into_iter()
}

/// How a later load can name an earlier one's text.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Text {
    Whole(Nonce),
    Start([u8; 8]),
}

/// One writer's loads under the births before some birth, in their order.
#[derive(Default)]
struct Earlier<'a> {
    loads: Vec<(&'a Load, &'a [Slotted])>,
    by_text: IndexMap<Text, Vec<usize>>,
    by_key: IndexMap<(Key, u64), Slotted>,
    /// Of each set of copies, the first.
    by_said: IndexMap<Said, IndexMap<Slot, Loaded>>,
    /// Also by the loads of that birth that have been taken.
    replaced: IndexSet<Slot>,
}

impl<'a> Earlier<'a> {
    fn add(&mut self, evidence: &Evidence, load: &'a Load, patches: &'a [Slotted]) {
        let whole = load.call.and_then(|(.., call)| call.first_chunk().copied()).map(Text::Whole);
        for text in whole.into_iter().chain(load.text.map(|it| Text::Start(it.start))) {
            self.by_text.entry(text).or_default().push(self.loads.len());
        }
        self.loads.push((load, patches));
        for &(patch, slot) in patches {
            if let Some(key) = load.key {
                self.by_key.entry((key, patch.place.in_call)).or_insert((patch, slot));
            }
            if patch.place.row_mark == 0 {
                self.by_said.entry(evidence.said_by(&patch)).or_default().entry(slot).or_insert(patch);
            }
        }
    }

    /// Gives each of a load's patches the slot of the one that it restates.
    fn restate(&self, evidence: &Evidence, load: &Load, patches: &mut [Slotted]) {
        let of_start = self.of_its_start(evidence, load, patches);
        let is_a_repeat = load.key.is_some_and(|key| evidence.reloads.by_key[&(load.writer, key)].0 < load.birth);
        let brings_back = load.old_rows() == OldRows::EqualUnlessReplaced && !is_a_repeat;
        let stands = |slot: &Slot| !brings_back || !self.replaced.contains(slot);
        let (mut taken, mut rest) = (IndexSet::default(), Vec::new());
        for (patch, slot) in patches {
            let of_key = load.key.and_then(|key| self.by_key.get(&(key, patch.place.in_call)));
            let of_key = of_key.filter(|(first, _)| first.saved.kind() == patch.saved.kind()).map(|(_, slot)| slot);
            match of_key.or(of_start.get(&patch.place.in_call).filter(|it| stands(it))) {
                Some(found) => (*slot, _) = (*found, taken.insert(*found)),
                None => rest.push((&*patch, slot)),
            }
        }
        // The flags of two inspections are often equal.
        let goes_by_content = |patch: &Loaded| {
            let is_a_flag = matches!(patch.saved, Saved::Subject(Subject::Flag(_)));
            load.old_rows() >= OldRows::Equal && patch.place.row_mark == 0 && !is_a_flag
        };
        let mut equals = IndexMap::default();
        for (patch, slot) in rest.into_iter().filter(|(patch, _)| goes_by_content(patch)) {
            let Some((index, _, all)) = self.by_said.get_full(&evidence.said_by(patch)) else { continue };
            let next = equals.entry(index).or_insert(all.iter()).find(|(it, _)| stands(it) && !taken.contains(*it));
            *slot = next.filter(|(_, first)| first.at <= patch.at).map_or(*slot, |(found, _)| *found);
        }
    }

    /// The slots, by place, of the earlier loads of texts that this one starts with.
    fn of_its_start(&self, evidence: &Evidence, load: &Load, patches: &[Slotted]) -> IndexMap<u64, Slot> {
        let mut slots = IndexMap::default();
        let Some(text) = load.text.filter(|it| it.old_rows != OldRows::None) else { return slots };
        let named = |text| self.by_text.get(&text).into_iter().flatten().copied();
        let is_old = |index: &usize| {
            text.old_rows >= OldRows::Equal || self.loads[*index].0.text.is_some_and(|it| it.is_harmless)
        };
        let is_restated = |(first, _): &Slotted| {
            let from = &patches[patches.partition_point(|(it, _)| it.place.in_call < first.place.in_call)..];
            let mut there = from.iter().map(|(it, _)| it).take_while(|it| it.place.in_call == first.place.in_call);
            let said = |patch: &Loaded| (evidence.said_by(patch), patch.place.row_mark);
            !from.is_empty() && there.all(|it| first.at <= it.at && said(it) == said(first))
        };
        let candidates = named(Text::Whole(text.whole)).chain(named(Text::Start(text.start)).filter(is_old));
        for (_, earlier) in crate::state::ascending(candidates).map(|index| self.loads[index]) {
            if earlier.iter().all(is_restated) {
                earlier.iter().for_each(|(patch, slot)| _ = slots.entry(patch.place.in_call).or_insert(*slot));
            }
        }
        slots
    }
}
