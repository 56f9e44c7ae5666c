//! The copies among files' rows that their marks alone do not settle. All of this is from laws 5 on.
//!
//! What a load saves depends on what its tablet holds. After a wipe or a restore, the same load may save rows that it once left
//! out, withdraw later values, or take another nonce. So a patch *restates* one that its writer loaded under an earlier birth, if
//! the tablet would have left it out for that one. It is then a copy of that one, and not of those that its marks name.
//!
//! A copy that only a revocation has struck is set *apart*, so that it says nothing of the trusted ones.
//!
//! Few lanes have either. This module notices those that may, and [`regroup`] works out their copies when they are asked for.

mod regroup;

use super::calls::{Call, Content, Marked, Saved};
use super::evidence::{Evidence, IndexMap, IndexSet, NONE, Subject};
use super::load_marks::{KeyMark, OldRows, REPLACED, TextMark};
use super::numbers::Birth;
use super::patches::RunHead;
use crate::Laws;
use regroup::Regrouped;
use std::sync::OnceLock;
use twinlaw_history::entry::{Correction, Tie, Time};
use twinlaw_history::{EntryId, Position, WriterId};

/// A key and what it was used for.
type Key = ([u8; 8], [u8; 8]);

/// What the runs of one saving of a load have in common. Its withdrawals have no call.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Load {
    writer: WriterId,
    birth: Birth,
    call: Option<Call>,
    key: Option<Key>,
    text: Option<TextMark>,
}

impl Load {
    fn old_rows(&self) -> OldRows {
        self.text.map_or(OldRows::None, |text| text.old_rows)
    }
}

/// A patch of a load, or one with a row mark.
#[derive(Debug, Clone, Copy)]
pub(super) struct Loaded {
    pub saved: Saved,
    pub position: Position,
    pub at: Time,
    pub fields: u32,
    pub place: Place,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Place {
    /// An index, or [`NONE`].
    pub load: u32,
    pub in_call: u64,
    pub row_mark: u64,
    /// An index among the authors, or [`NONE`].
    pub by: u32,
}

/// What equal patches share: their content, fields, author, tie and count of further values, and their time if their loads are dated.
type Said = (Content, [u32; 2], (Option<Tie>, u32), Option<Time>);

/// The least birth among some loads, and the greatest among those of them that may restate.
#[derive(Debug, Clone, Copy)]
struct Births(Birth, Birth);

impl Births {
    /// Returns whether one of them may now restate another.
    fn add<K: Eq + std::hash::Hash>(all: &mut IndexMap<K, Births>, key: K, birth: Birth, may_restate: bool) -> bool {
        let Births(least, greatest) = all.entry(key).or_insert(Births(birth, Birth::default()));
        (*least, *greatest) = (birth.min(*least), if may_restate { birth.max(*greatest) } else { *greatest });
        least < greatest
    }
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Reloads {
    loads: IndexSet<Load>,
    pub(super) authors: IndexSet<Box<str>>,
    /// The measurements by their rows, which have the rest.
    rows: Vec<(u32, Place)>,
    others: Vec<Loaded>,
    /// The target and the load of each withdrawal under a key.
    withdrawals: Vec<(EntryId, u32)>,
    replaced: IndexSet<EntryId>,
    /// The measurements that a revocation has voided, and no other order.
    distrusted: IndexSet<EntryId>,
    by_key: IndexMap<(WriterId, Key), Births>,
    /// The same without the replacements that were in vain. After a wipe, a slow clock can give such a repeat the lower birth.
    in_earnest: IndexMap<(WriterId, Key), Births>,
    by_writer: IndexMap<WriterId, Births>,
    /// It is kept only once there are several births, and has this many of `rows` and of `others`.
    by_said: IndexMap<(WriterId, Said), Births>,
    compared: (usize, usize),
    /// Some load may restate a patch of another, whatever they say.
    pub has_several_births: bool,
    /// None while the marks are sure to settle all.
    regrouped: Option<OnceLock<Box<Regrouped>>>,
}

impl Reloads {
    pub fn size_bytes(&self) -> usize {
        let regrouped = self.regrouped.as_ref().map_or(0, |_| self.rows.len() + self.others.len());
        size_of_val(&self.rows[..])
            + size_of_val(&self.others[..])
            + (self.withdrawals.len() + self.replaced.len() + self.distrusted.len()) * 48
            + (self.loads.len() + self.by_said.len() + regrouped) * 224
    }
}

impl Evidence {
    /// Returns the index of the run's load, or [`NONE`].
    pub(super) fn begin_load(&mut self, head: &RunHead<'_>, marked: Option<Marked>) -> u32 {
        let (call, key) = (marked.filter(Marked::is_load).map(|it| it.call), KeyMark::of(head.seen));
        if call.is_none() && key.is_none() {
            return NONE;
        }
        let (writer, birth) = (head.life.0, Birth::of(head.seen));
        if let Some(KeyMark { key, content, .. }) = key.filter(|it| it.flags & KeyMark::IN_VAIN == 0) {
            Births::add(&mut self.reloads.in_earnest, (writer, (key, content)), birth, true);
        }
        let key = key.map(|it| (it.key, it.content));
        let load = Load { writer, birth, call, key, text: call.and(TextMark::of(head.seen)) };
        let Reloads { loads, by_key, by_writer, has_several_births, .. } = &mut self.reloads;
        *has_several_births |= Births::add(by_writer, writer, birth, load.old_rows() != OldRows::None);
        let index = loads.insert_full(load).0 as u32;
        let is_repeated = key.is_some_and(|key| Births::add(by_key, (writer, key), birth, true));
        self.regroup_if(is_repeated);
        index
    }

    #[inline]
    pub(super) fn add_loaded(&mut self, patch: Loaded) {
        match patch.saved {
            Saved::Subject(Subject::Measurement(row)) => self.reloads.rows.push((row, patch.place)),
            _ => self.reloads.others.push(patch),
        }
        let has_equals = self.reloads.has_several_births && self.reloads.regrouped.is_none() && self.compare_new();
        self.regroup_if(has_equals);
    }

    /// Returns whether a patch that was not yet compared may restate another, or be restated.
    fn compare_new(&mut self) -> bool {
        let mut by_said = std::mem::take(&mut self.reloads.by_said);
        let has_equals = self.loaded_from(self.reloads.compared).filter(|it| it.place.row_mark == 0).any(|patch| {
            let load = &self.reloads.loads[patch.place.load as usize];
            Births::add(&mut by_said, (load.writer, self.said_by(&patch)), load.birth, load.old_rows() != OldRows::None)
        });
        (self.reloads.by_said, self.reloads.compared) = (by_said, (self.reloads.rows.len(), self.reloads.others.len()));
        has_equals
    }

    fn loaded_from(&self, (rows, others): (usize, usize)) -> impl Iterator<Item = Loaded> {
        let of_row = |&(index, place): &(u32, Place)| {
            let (row, saved) = (self.row(index), Saved::Subject(Subject::Measurement(index)));
            Loaded { saved, position: row.position, at: row.at, fields: row.fields, place }
        };
        self.reloads.rows[rows..].iter().map(of_row).chain(self.reloads.others[others..].iter().copied())
    }

    fn said_by(&self, patch: &Loaded) -> Said {
        let is_dated = self.reloads.loads[patch.place.load as usize].text.is_some_and(|text| text.is_dated);
        let result = match patch.saved {
            Saved::Subject(Subject::Measurement(row)) => self.tie_and_count(self.row(row)),
            _ => Default::default(),
        };
        (self.content_of(patch.saved), [patch.fields, patch.place.by], result, is_dated.then_some(patch.at))
    }

    pub(super) fn add_withdrawal(&mut self, withdrawal: &Correction<'_>, load: u32) {
        self.reloads.withdrawals.extend((load != NONE).then_some((withdrawal.target, load)));
        self.reloads.replaced.extend((withdrawal.text == REPLACED).then_some(withdrawal.target));
    }

    /// Says whether revocations alone have voided a measurement.
    pub(super) fn set_distrusted(&mut self, id: EntryId, is_distrusted: bool) {
        let all = &mut self.reloads.distrusted;
        let has_changed = if is_distrusted { all.insert(id) } else { all.swap_remove(&id) };
        self.regroup_if(has_changed && self.calls.repeats() > 0);
    }

    /// For each change that may bear on the copies. Once they are regrouped, each counts as a repeat.
    #[inline]
    pub(super) fn regroup_if(&mut self, is_needed: bool) {
        let may_be_apart = !self.reloads.distrusted.is_empty() && self.calls.repeats() > 0;
        if is_needed || may_be_apart || self.reloads.regrouped.is_some() {
            self.reloads.regrouped = Some(OnceLock::new());
            self.calls.note_repeat();
        }
    }

    #[inline]
    fn regrouped(&self, laws: Laws) -> Option<&Regrouped> {
        let cell = self.reloads.regrouped.as_ref().filter(|_| laws >= Laws::Five)?;
        Some(cell.get_or_init(|| Box::new(Regrouped::of(self))))
    }

    /// A patch's copies, with itself among them, or none if it is the only one.
    #[inline]
    pub fn copies_of(&self, laws: Laws, id: &EntryId) -> &[Saved] {
        match self.regrouped(laws) {
            None => self.calls.copies_of(laws, id),
            // Laws 3 know of just the copies that are from no file.
            Some(regrouped) => regrouped.copies_of(id).unwrap_or_else(|| self.calls.copies_of(Laws::Three, id)),
        }
    }

    pub(super) fn sets_of_copies(&self, laws: Laws) -> impl Iterator<Item = &Vec<Saved>> {
        let regrouped = self.regrouped(laws);
        self.calls.sets(regrouped.map_or(laws, |_| Laws::Three)).chain(regrouped.into_iter().flat_map(|it| &it.sets))
    }

    /// Whether a withdrawal that counts has this very id as its target.
    #[inline]
    pub fn is_withdrawn(&self, laws: Laws, id: &EntryId) -> bool {
        let repeated = || self.regrouped(laws).and_then(|it| it.repeated_withdrawals.get(id)).copied().unwrap_or(0);
        self.amendments.get(id).is_some_and(|amendment| amendment.withdrawals > repeated())
    }

    #[inline]
    pub(super) fn is_apart(&self, laws: Laws, id: &EntryId) -> bool {
        self.regrouped(laws).is_some_and(|regrouped| regrouped.apart.contains(id))
    }
}
