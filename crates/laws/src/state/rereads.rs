//! Copies of a timed row that two tablets read differently: in two time zones, or with two releases. This is from laws 5 on.
//!
//! Every link is between patches with one local time, so no chain of links runs from one hour of a log to the next. In a lane whose
//! rows were all read alike, the copies are those of laws 4, and nothing is worked out.

use super::calls::Saved;
use super::evidence::{Evidence, IndexMap, Subject};
use super::written::{line_of, offset_ms};
use twinlaw_history::EntryId;
use twinlaw_history::entry::{Body, Decimal, Patch, Time, Verdict};

/// How a row was read: with which offset, and whether by a release before schema 5.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Manner(i32, bool);

impl Manner {
    #[inline]
    pub fn of(schema: u64, at: Time, source: Option<&str>) -> Manner {
        Manner(offset_ms(at, source), schema < 5)
    }
}

/// Its time as its file wrote it, in milliseconds since 1970.
pub fn local_ms(patch: &Patch<'_>) -> i64 {
    patch.at.unix_ms() + i64::from(offset_ms(patch.at, patch.source))
}

/// A measurement or a flag with a row mark.
#[derive(Debug, Clone, Copy)]
struct Marked {
    subject: Subject,
    row_mark: u64,
    manner: Manner,
    line: Option<u32>,
    /// Whether it is a further value, and whether it has any.
    ties: [bool; 2],
}

/// What copies have in common, beside their local time.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
enum Likeness {
    MarkOfAValue(u64, Option<Decimal>),
    MarkOfAFlag(u64),
    /// With its characteristic, sample and gauge.
    LineOfAValue(u32, [u32; 3], Option<Decimal>, Option<Verdict>, [bool; 2]),
    /// With its characteristic, code and text.
    LineOfAFlag(u32, u32, [Box<str>; 2]),
}

#[derive(Debug, Clone, Default)]
pub(super) struct Rereads {
    marked: Vec<Marked>,
    /// They were not all read alike. Only then are the rest filled.
    is_mixed: bool,
    /// The indexes of those that a new one may be linked to. It is one, or several of one manner that nothing links yet.
    alike: IndexMap<(i64, Likeness), (Vec<usize>, Option<Manner>)>,
    /// The index of each one's set, in the order of `marked`.
    set_of: IndexMap<EntryId, usize>,
    /// With the indexes of their members. One that was merged into another is empty.
    sets: Vec<(Vec<usize>, Vec<Saved>)>,
}

impl Rereads {
    /// As [`Calls::copies_of`](super::calls::Calls::copies_of). None if laws 4 have the same answer.
    #[inline]
    pub fn copies_of(&self, id: &EntryId) -> Option<&[Saved]> {
        let (_, copies) = &self.sets[*self.set_of.get(id)?];
        Some(if copies.len() > 1 { copies } else { &[] })
    }

    /// The index of a patch's set of copies. None if all were read alike.
    pub fn set_of(&self, id: &EntryId) -> Option<usize> {
        self.set_of.get(id).copied()
    }

    /// The same for the offset that it was read with.
    pub fn offset_of(&self, id: &EntryId) -> Option<i32> {
        self.set_of.get_index_of(id).map(|index| self.marked[index].manner.0)
    }

    /// Returns whether they were apart.
    fn link(&mut self, both: [usize; 2]) -> bool {
        let mut sets = both.map(|index| self.set_of[index]);
        sets.sort_by_key(|set| self.sets[*set].0.len());
        let [smaller, larger] = sets;
        if smaller != larger {
            let (members, copies) = std::mem::take(&mut self.sets[smaller]);
            members.iter().for_each(|index| self.set_of[*index] = larger);
            self.sets[larger].0.extend(members);
            self.sets[larger].1.extend(copies);
        }
        smaller != larger
    }

    /// Links one to those with this likeness. With a `manner`, that takes one of another manner among them.
    fn meet(&mut self, index: usize, likeness: (i64, Likeness), manner: Option<Manner>) -> bool {
        let (waiting, only) = self.alike.entry(likeness).or_insert((Vec::new(), manner));
        if manner.is_some() && *only == manner {
            waiting.push(index);
            return false;
        }
        *only = None;
        let others = std::mem::replace(waiting, vec![index]);
        others.into_iter().filter(|other| self.link([*other, index])).count() > 0
    }

    pub fn size_bytes(&self) -> usize {
        self.marked.capacity() * size_of::<Marked>() + self.set_of.len() * 640
    }
}

impl Evidence {
    /// Takes in a patch with a row mark, from a run of this schema.
    #[inline]
    pub(super) fn place_among_rereads(&mut self, subject: Subject, patch: &Patch<'_>, schema: u64) {
        let ties = match &patch.body {
            Body::Measure(it) => [it.tie.is_some(), it.further_count > 0],
            Body::Flag(_) => [false; 2],
            _ => return,
        };
        let (all, manner) = (&mut self.calls.rereads, Manner::of(schema, patch.at, patch.source));
        all.marked.push(Marked {
            subject,
            row_mark: patch.row_mark,
            manner,
            line: patch.source.and_then(line_of),
            ties,
        });
        all.is_mixed |= all.marked[0].manner != manner;
        if all.is_mixed {
            (all.set_of.len()..all.marked.len()).for_each(|index| self.link_reread(index));
        }
    }

    #[cold]
    fn link_reread(&mut self, index: usize) {
        let Marked { subject, row_mark, manner, line, ties } = self.calls.rereads.marked[index];
        let (by_mark, by_line) = match subject {
            Subject::Flag(flag) => {
                let it = &self.flags[flag as usize];
                let by_line = |line| Likeness::LineOfAFlag(line, it.characteristic, [it.code.clone(), it.text.clone()]);
                (Likeness::MarkOfAFlag(row_mark), line.map(by_line))
            }
            _ => {
                let it = self.measurement(subject).expect("it is a flag or a measurement");
                let (value, names) = (it.value.map(Decimal::without_zeros), [it.characteristic, it.sample, it.gauge]);
                let by_line = |line| Likeness::LineOfAValue(line, names, value, it.verdict, ties);
                (Likeness::MarkOfAValue(row_mark, value), line.map(by_line))
            }
        };
        let (id, local_ms) = (self.origin(subject).0.id, self.date(subject).unix_ms() + i64::from(manner.0));
        let all = &mut self.calls.rereads;
        all.set_of.insert(id, all.sets.len());
        all.sets.push((vec![index], vec![Saved::Subject(subject)]));
        let is_linked = all.meet(index, (local_ms, by_mark), None);
        if by_line.is_some_and(|it| all.meet(index, (local_ms, it), Some(manner))) || is_linked {
            self.calls.note_repeat();
        }
    }
}
