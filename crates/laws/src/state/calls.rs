//! Patches that were saved more than once, because a keyed call was repeated after a restore or at a clone.
//!
//! A tablet that is offline cannot know that another of its lives took the call, and the patches get new ids. So each run
//! of a keyed call has a *call mark* in its `seen`, which names the call and the place in it of the run's first patch.
//! Patches at one place of one call are *copies*, and under laws 3 they count as one. The mark also has a [`Saving`], which
//! may show which of them was the repeat.
//!
//! A file's load is such a call too, of a [kind](CallKind) that laws 4 added. A timed row can come in many versions of its
//! file, so its patches have *row marks*, which stand in for their call and their places.
//!
//! The release with laws 2 gave such a run its key's nonce, and no mark. Only a marked run with that nonce shows that it
//! is a key's. The nonce is then *mixed*, and its patches are copies if they say the same at the same place.
//! So is a nonce whose patches were [moved](super::moved).

use super::evidence::{Evidence, IndexMap, IndexSet, Subject};
use super::moved::Moved;
use super::numbers::Birth;
use super::patches::RunHead;
use super::tags::Life;
use crate::Laws;
use indexmap::map::Entry;
use std::mem::{Discriminant, discriminant};
use twinlaw_history::entry::{Decimal, MarkedValue, Patch, Time, Verdict};
use twinlaw_history::{EffectId, EntryId, Height, Nonce, Position, Run, WriterId};

/// Its writer unless it is shared, its kind, and its nonce with the digest of what it wrote to the lane.
pub(super) type Call = (Option<WriterId>, CallKind, [u8; 16]);

/// The number is in the mark.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum CallKind {
    Keyed = 0,
    /// Of a file whose rows all have a time of day, so that no other measurement can have made the same text.
    SharedLoad = 1,
    /// Of any other file.
    Load = 2,
}

/// When a tablet saved a call. The copies of one call are in this order.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Saving {
    /// It has a mark of its own.
    birth: Birth,
    /// How many backups lie between the tablet's first folder and this one.
    pub generation: u16,
    /// By the tablet's clock, or zero.
    unix_ms: [u8; 6],
}

impl Saving {
    pub fn new(generation: u16, at: Option<Time>) -> Saving {
        let unix_ms = at.map_or(0, |at| at.unix_ms().max(0)).to_be_bytes();
        Saving { birth: Birth::default(), generation, unix_ms: *unix_ms.last_chunk().expect("6 of 8 bytes") }
    }

    pub fn under(self, laws: Laws) -> Saving {
        if laws >= Laws::Five { self } else { Saving { birth: Birth::default(), ..self } }
    }

    /// What orders the folders that copies were saved in.
    fn folder(self) -> (Birth, u16) {
        (self.birth, self.generation)
    }
}

/// The mark of a run whose first patch is at `place` among those that its call wrote to the lane.
#[derive(Debug, Clone, Copy)]
pub(crate) struct CallMark {
    pub nonce: Nonce,
    pub digest: [u8; 8],
    pub saving: Saving,
    pub kind: CallKind,
    pub place: u32,
}

impl CallMark {
    pub fn id(self) -> EffectId {
        let CallMark { nonce, digest, saving: Saving { generation, unix_ms, .. }, kind, place } = self;
        let fields = [
            &nonce[..],
            &digest,
            &generation.to_be_bytes(),
            &unix_ms,
            &(kind as u32).to_be_bytes(),
            &place.to_be_bytes(),
        ];
        EffectId(fields.concat().try_into().expect("these are 32 bytes"))
    }
}

/// The place of a run's first patch among those that its keyed call or load wrote to the lane, if it has a call mark.
pub fn place_in_call(run: &Run) -> Option<u64> {
    Marked::find(&RunHead::of(run)).map(|marked| marked.place)
}

/// Whether a run's patches came from a file.
pub fn is_of_a_load(run: &Run) -> bool {
    Marked::find(&RunHead::of(run)).is_some_and(|marked| marked.is_load())
}

/// A run's place in a keyed call.
#[derive(Debug, Clone, Copy)]
pub(super) struct Marked {
    /// Where the mark is in `seen`.
    pub index: usize,
    pub call: Call,
    saving: Saving,
    /// Of the run's first patch.
    pub place: u64,
}

impl Marked {
    pub fn find(&RunHead { life: (writer, nonce), seen, schema, .. }: &RunHead<'_>) -> Option<Marked> {
        let kind_of = |id: &EffectId| match id.0[24..28] {
            [0, 0, 0, 0] => Some(CallKind::Keyed),
            [0, 0, 0, 1] if schema >= 4 => Some(CallKind::SharedLoad),
            [0, 0, 0, 2] if schema >= 4 => Some(CallKind::Load),
            _ => None,
        };
        let mut candidates = seen.iter().enumerate().filter(|(_, id)| id.0[..8] == nonce);
        let (index, kind) = candidates.find_map(|(index, id)| Some((index, kind_of(id)?)))?;
        let (call, rest) = seen[index].0.split_first_chunk()?;
        // The births of two tablets do not say which was first.
        let birth = if kind == CallKind::SharedLoad { Birth::default() } else { Birth::of(seen) };
        let (generation, rest) = rest.split_first_chunk()?;
        let saving = Saving { birth, generation: u16::from_be_bytes(*generation), unix_ms: *rest.first_chunk()? };
        let call = ((kind != CallKind::SharedLoad).then_some(writer), kind, *call);
        Some(Marked { index, call, saving, place: u32::from_be_bytes(*rest.last_chunk()?).into() })
    }

    pub fn is_load(&self) -> bool {
        self.call.1 != CallKind::Keyed
    }
}

/// A patch of a kind that must not count twice.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Saved {
    Subject(Subject),
    /// With the tag's index.
    Tag(u32, EntryId),
    /// By its index among those.
    Untag(u32),
    /// With the counter's index.
    Count(u32, i64),
}

impl Saved {
    pub fn subject(&self) -> Option<Subject> {
        if let Saved::Subject(subject) = self { Some(*subject) } else { None }
    }

    pub fn tag_id(&self) -> Option<EntryId> {
        if let Saved::Tag(_, id) = self { Some(*id) } else { None }
    }
}

/// What a patch says, apart from its time, its author and what it saw.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) enum Content {
    Measurement([u32; 5], Option<Decimal>, Option<Verdict>),
    Fix(Option<Decimal>, Option<Verdict>),
    Flag(u32, [Option<Box<str>>; 4]),
    Tag(u32),
    Untag(u32),
    Count(u32, i64),
}

/// What copies share. The first two start with an index and a place.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Slot {
    /// With a kind of patch.
    OfCall(u32, u64, Discriminant<Saved>, Option<Discriminant<Subject>>),
    /// With the index of a content.
    OfMixedNonce(u32, u64, u32),
    /// A row mark, and a kind of patch that is no measurement.
    RowMark(u64, Discriminant<Saved>, Option<Discriminant<Subject>>),
    MarkedValue(MarkedValue),
}

/// A run's nonce and call by their indexes, and the place of a patch at some height. With no call, that is the height.
#[derive(Debug, Clone, Copy)]
pub(super) struct Placed {
    /// `None` for a load, whose nonce is never mixed.
    life: Option<u32>,
    call: Option<u32>,
    place: u64,
    height: Height,
    pub saving: Saving,
    /// The nonce in its move mark.
    pub moved_from: Option<Nonce>,
}

/// A place in a call, or a first height in a life, both by their indexes. With neither, it is a row mark.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Spot {
    call: Option<u32>,
    life: Option<u32>,
    place: i64,
}

impl Spot {
    pub fn moved_by(self, distance: i64) -> Spot {
        Spot { place: self.place + distance, ..self }
    }
}

impl Placed {
    pub fn is_of_a_call(&self) -> bool {
        self.call.is_some()
    }

    /// The index of the run's call, and the place there of its patch at `position`.
    pub fn in_call(&self, position: Position) -> Option<(u32, u64)> {
        Some((self.call?, self.place + (position.height.0 - self.height.0)))
    }

    #[inline]
    pub fn spot(&self, position: Position, row_mark: u64) -> Spot {
        if row_mark != 0 {
            return Spot { call: None, life: None, place: row_mark as i64 };
        }
        let place = (self.place + (position.height.0 - self.height.0)) as i64;
        Spot { call: self.call, life: self.life.filter(|_| self.call.is_none()), place }
    }

    /// The height that the run's patch at `position` was first saved at, as far as a move mark tells.
    pub fn first_height(&self, position: Position) -> Height {
        Height(self.call.map_or(self.place + (position.height.0 - self.height.0), |_| position.height.0))
    }
}

/// One patch, or measurements that follow each other in their places and their rows.
#[derive(Debug, Clone, Copy)]
struct Stretch {
    call: Option<u32>,
    place: u64,
    first: Saved,
    count: u32,
}

impl Stretch {
    fn get(&self, index: u32) -> (u64, Saved) {
        let saved = match self.first {
            Saved::Subject(Subject::Measurement(row)) => Saved::Subject(Subject::Measurement(row + index)),
            only => only,
        };
        (self.place + u64::from(index), saved)
    }
}

/// The runs of one writer and nonce.
#[derive(Debug, Clone, Default)]
struct Runs {
    stretches: Vec<Stretch>,
    /// Of either kind.
    has_marks: bool,
    /// The least height in those with no call mark. Their places count from there.
    lowest_unmarked: Option<Height>,
}

impl Runs {
    /// `None` unless the nonce is mixed.
    fn mixed_from(&self) -> Option<Height> {
        self.lowest_unmarked.filter(|_| self.has_marks)
    }
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Calls {
    calls: IndexSet<Call>,
    lives: IndexMap<Life, Runs>,
    stretches: usize,
    counters: IndexSet<Box<str>>,
    contents: IndexSet<Content>,
    /// The patch that was folded first at each slot.
    firsts: IndexMap<Slot, Saved>,
    /// All the patches of each slot that has several.
    copies: IndexMap<Slot, Vec<Saved>>,
    /// The index among those of each subject and tag.
    by_id: IndexMap<EntryId, u32>,
    /// Of each subject whose birth or generation is not 0.
    generations: IndexMap<EntryId, Saving>,
    /// It grows whenever those change, and is 0 if there have been none.
    repeats: usize,
}

impl Slot {
    fn of_call(call: u32, place: u64, saved: Saved) -> Slot {
        Slot::OfCall(call, place, discriminant(&saved), saved.subject().as_ref().map(discriminant))
    }
}

impl Evidence {
    pub(super) fn place_run(&mut self, head: &RunHead<'_>) -> Placed {
        let (marked, RunHead { life, seen, first_height: height, .. }) = (Marked::find(head), *head);
        let moved = Moved::find(seen).filter(|_| marked.is_none());
        let first = moved.unwrap_or(Moved { nonce: life.1, height });
        let is_marked = marked.is_some() || moved.is_some();
        let call = marked.map(|marked| self.calls.calls.insert_full(marked.call).0 as u32);
        let (place, saving) =
            marked.map_or((first.height.0, Saving::default()), |marked| (marked.place, marked.saving));
        let placed = Placed { life: None, call, place, height, saving, moved_from: moved.map(|moved| moved.nonce) };
        if marked.is_some_and(|marked| marked.is_load()) {
            return placed;
        }
        let entry = self.calls.lives.entry((life.0, first.nonce));
        let (index, runs) = (entry.index() as u32, entry.or_default());
        let before = runs.mixed_from();
        runs.has_marks |= is_marked;
        if marked.is_none() {
            runs.lowest_unmarked = Some(runs.lowest_unmarked.map_or(first.height, |known| known.min(first.height)));
        }
        if runs.mixed_from() != before {
            self.match_afresh(index, before.is_some());
        }
        Placed { life: Some(index), ..placed }
    }

    /// For a nonce that has just become mixed, or whose places have moved.
    #[cold]
    fn match_afresh(&mut self, life: u32, was_mixed: bool) {
        let Calls { lives, firsts, copies, by_id, repeats, .. } = &mut self.calls;
        *repeats += 1;
        if was_mixed {
            let is_its = |slot: &Slot| matches!(slot, Slot::OfMixedNonce(of, ..) if *of == life);
            firsts.retain(|slot, _| !is_its(slot));
            copies.iter_mut().filter(|(slot, _)| is_its(slot)).for_each(|(_, set)| set.clear());
            by_id.retain(|_, set| !copies[*set as usize].is_empty());
        }
        for stretch in lives[life as usize].stretches.clone() {
            for (place, saved) in (0..stretch.count).map(|index| stretch.get(index)) {
                let by_mark = stretch.call.and_then(|it| self.calls.copies.get_mut(&Slot::of_call(it, place, saved)));
                by_mark.into_iter().for_each(Vec::clear);
                self.match_by_content(life, stretch.call, place, saved);
            }
        }
    }

    /// Takes in a run's patch at `position`.
    #[inline]
    pub(super) fn place_patch(&mut self, run: Placed, position: Position, patch: &Patch<'_>, new: Saved) {
        if patch.row_mark != 0 {
            let other = Slot::RowMark(patch.row_mark, discriminant(&new), new.subject().as_ref().map(discriminant));
            // It has no generation, since those of two tablets do not say which was first.
            return self.fill(patch.marked_value().map_or(other, Slot::MarkedValue), new);
        }
        let place = run.place + (position.height.0 - run.height.0);
        if run.saving.folder() != Default::default() && new.subject().is_some() {
            self.calls.generations.insert(position.id, run.saving);
        }
        let Some(life) = run.life else {
            self.forget_rezoned_sets();
            return self.fill(Slot::of_call(run.call.expect("a load is a call"), place, new), new);
        };
        let runs = &mut self.calls.lives[life as usize];
        let is_measurement = matches!(new, Saved::Subject(Subject::Measurement(_)));
        let last = runs.stretches.last_mut();
        match last.filter(|it| is_measurement && it.call == run.call && it.get(it.count) == (place, new)) {
            Some(stretch) => stretch.count += 1,
            None => {
                runs.stretches.push(Stretch { call: run.call, place, first: new, count: 1 });
                self.calls.stretches += 1;
            }
        }
        if runs.mixed_from().is_some() {
            self.match_by_content(life, run.call, place, new);
        } else if let Some(call) = run.call {
            self.fill(Slot::of_call(call, place, new), new);
        }
    }

    #[cold]
    fn match_by_content(&mut self, life: u32, call: Option<u32>, place: u64, saved: Saved) {
        let lowest = self.calls.lives[life as usize].lowest_unmarked.filter(|_| call.is_none());
        let place = place - lowest.map_or(0, |height| height.0);
        let content = self.calls.contents.insert_full(self.content(saved)).0 as u32;
        self.fill(Slot::OfMixedNonce(life, place, content), saved);
    }

    pub(super) fn content(&self, saved: Saved) -> Content {
        match saved {
            Saved::Subject(Subject::Measurement(index)) => {
                let it = self.row(index);
                Content::Measurement([it.characteristic, it.sample, it.unit, it.gauge, it.limits], it.value, it.verdict)
            }
            Saved::Subject(Subject::Fix(index)) => {
                Content::Fix(self.fixes[index as usize].value, self.fixes[index as usize].verdict)
            }
            Saved::Subject(Subject::Flag(index)) => {
                let it = self.flags[index as usize].clone();
                Content::Flag(it.characteristic, [Some(it.code), Some(it.text), it.reference, it.severity])
            }
            Saved::Tag(tag, _) => Content::Tag(tag),
            Saved::Untag(index) => Content::Untag(self.tags.tag_of_untag(index)),
            Saved::Count(counter, delta) => Content::Count(counter, delta),
        }
    }

    /// A patch's copies, with itself among them, or none if it is the only one.
    #[inline]
    pub fn copies_of(&self, laws: Laws, id: &EntryId) -> &[Saved] {
        if self.calls.repeats == 0 {
            return &[];
        }
        if let Some((copies, _)) = (laws >= Laws::Five).then(|| self.reread(id)).flatten() {
            return if copies.len() > 1 { copies } else { &[] };
        }
        if let Some(copies) = self.rezoned_copies(id).filter(|_| laws >= Laws::Five) {
            return copies;
        }
        let set = self.calls.by_id.get(id).and_then(|index| self.calls.copies.get_index(*index as usize));
        set.filter(|(slot, _)| self.calls.is_known(laws, slot)).map_or(&[], |(_, copies)| copies)
    }

    #[inline]
    fn fill(&mut self, slot: Slot, new: Saved) {
        let first = match self.calls.firsts.entry(slot) {
            Entry::Occupied(first) => *first.get(),
            Entry::Vacant(vacant) => {
                vacant.insert(new);
                return;
            }
        };
        let ids = [first, new].map(|it| it.subject().map(|subject| self.origin(subject).0.id).or(it.tag_id()));
        let set = self.calls.copies.entry(slot);
        self.calls.by_id.extend(ids.into_iter().flatten().map(|id| (id, set.index() as u32)));
        let set = set.or_default();
        set.extend(set.is_empty().then_some(first).into_iter().chain([new]));
        self.calls.repeats += 1;
    }
}

impl Calls {
    pub(super) fn count(&mut self, counter: &str, delta: i64) -> Saved {
        let known = self.counters.get_index_of(counter);
        Saved::Count(known.unwrap_or_else(|| self.counters.insert_full(counter.into()).0) as u32, delta)
    }

    /// For what no slot shows: a move with no mark, or a row that may have been read in two ways.
    pub(super) fn note_repeat(&mut self) {
        self.repeats += 1;
    }

    /// The measurements or the flags at each place of each call.
    pub(super) fn results_by_place(&self) -> impl Iterator<Item = (&Call, u64, &[Saved])> {
        self.firsts.iter().filter_map(|(slot, first)| match (slot, first.subject()?) {
            (Slot::OfCall(call, place, ..), Subject::Measurement(_) | Subject::Flag(_)) => {
                let copies = self.copies.get(slot).filter(|copies| !copies.is_empty());
                Some((&self.calls[*call as usize], *place, copies.map_or(std::slice::from_ref(first), Vec::as_slice)))
            }
            _ => None,
        })
    }

    pub fn repeats(&self) -> usize {
        self.repeats
    }

    /// Laws 1 and 2 know of no copies, and laws 3 of none that a load has made.
    fn is_known(&self, laws: Laws, slot: &Slot) -> bool {
        let is_of_a_load = || match slot {
            Slot::OfCall(call, ..) => self.calls[*call as usize].1 != CallKind::Keyed,
            Slot::OfMixedNonce(..) => false,
            Slot::RowMark(..) | Slot::MarkedValue(_) => true,
        };
        laws >= Laws::Four || (laws == Laws::Three && !is_of_a_load())
    }

    fn sets(&self, laws: Laws) -> impl Iterator<Item = &Vec<Saved>> {
        self.copies.iter().filter(move |(slot, _)| self.is_known(laws, slot)).map(|(_, copies)| copies)
    }

    pub(super) fn generation(&self, laws: Laws, id: &EntryId) -> (Birth, u16) {
        self.generations.get(id).copied().unwrap_or_default().under(laws).folder()
    }

    /// The counts that add nothing: of each set of copies, all but the least.
    pub fn repeated_counts(&self, laws: Laws) -> impl Iterator<Item = (&str, i64)> {
        self.sets(laws).flat_map(|copies| {
            let count = |copy: &Saved| match copy {
                Saved::Count(counter, delta) => Some((&*self.counters[*counter as usize], *delta)),
                _ => None,
            };
            let mut counts: Vec<_> = copies.iter().filter_map(count).collect();
            counts.sort_unstable();
            counts.into_iter().skip(1)
        })
    }

    /// Each set of copies of an `untag`, by their indexes.
    pub fn repeated_untags(&self, laws: Laws) -> impl Iterator<Item = Vec<u32>> {
        let untag = |copy: &Saved| if let Saved::Untag(index) = copy { Some(*index) } else { None };
        let sets = self.sets(laws).filter(|copies| !copies.is_empty());
        sets.filter_map(move |copies| copies.iter().map(untag).collect())
    }

    pub fn size_bytes(&self) -> usize {
        self.calls.len() * 72
            + self.lives.len() * 224
            + self.stretches * 64
            + self.contents.len() * 160
            + self.counters.len() * 64
            + self.firsts.len() * 96
            + self.generations.len() * 72
            + self.repeats * 192
    }
}
