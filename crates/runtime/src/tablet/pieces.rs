//! Putting one part's journal records together as runs, also across batches that are lost.
//!
//! A lost batch may have had a header, or entries that later ids cover. So the entries after it are known only by their
//! prints, and in the journal of a release that kept none, only by their bytes.

use super::unsealed::{Print, print};
use crate::Result;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use twinlaw_history::entry::{Body, Entry, Flag, Patch};
use twinlaw_history::{EffectId, EntryId, Header, Nonce, Run, RunBuilder, WriterId};
use twinlaw_store::{Gap, LogPosition, Snapshot};

/// Bytes of one run, with no gap among them.
pub(super) struct Piece {
    pub has_header: bool,
    pub bytes: Vec<u8>,
    /// Without a header, one for each entry or none at all.
    pub prints: Vec<Print>,
    /// Without a header, the schema that it had.
    pub schema: u64,
    /// Without a header, what that had seen, and the piece's move mark. It is empty if there are no prints.
    pub seen: Vec<EffectId>,
    /// How many of the journal's gaps come before it.
    pub gaps_before: usize,
    /// Nothing before it shows that it is not.
    pub may_be_sealed: bool,
}

/// One part's runs. The store's run stands in for a sealed piece that has no header.
#[derive(Default)]
pub(super) struct Joined {
    pub runs: Vec<Run>,
    /// The last ids of those that have the ids that they were saved under, and that a lost batch may have marked as sealed.
    pub may_have_left: BTreeSet<EntryId>,
    /// The ids that entries have in `runs`, by the prints of the different ones that they were saved under.
    renamed: BTreeMap<Print, EntryId>,
    /// The entries after a gap that have no prints, by the ids that they have in `runs`. They may have been saved under others.
    doubtful: BTreeSet<EntryId>,
    /// The ids of all that is in `runs` or the store. Filled only if something is doubtful.
    known: BTreeSet<EntryId>,
    /// The doubtful adds of each tag that no untag has named so far.
    tags: BTreeMap<String, Vec<EntryId>>,
    has_doubtful_measurement: bool,
}

/// A place in the tablet's own stored runs: the index of one, and a number of its bytes.
type Place = (usize, usize);

impl Joined {
    pub fn new(
        (writer, nonce): (WriterId, &impl Deref<Target = Nonce>),
        part: &str,
        pieces: Vec<Piece>,
        gaps: &[Gap],
        (snapshot, shelved): (&Snapshot, &[Run]),
    ) -> Result<Joined> {
        let is_whole = pieces.iter().all(|piece| piece.has_header);
        let stored =
            if is_whole { Vec::new() } else { snapshot.load(part, &snapshot.lane(part, LogPosition::default())?)? };
        let own = Vec::from_iter(stored.iter().filter(|run| run.writer() == writer).chain(shelved));
        // A seal takes the whole journal, so what is sealed comes first, and in the order of the store.
        let (mut joined, mut sealed_to) = (Joined::default(), Some((0, 0)));
        let mut pieces = pieces.into_iter().peekable();
        while let Some(piece) = pieces.next() {
            let (before, after) = gaps.split_at(piece.gaps_before);
            let may_have_left = piece.may_be_sealed && after.iter().any(|gap| gap.may_cancel);
            if piece.has_header {
                let index = own.iter().position(|run| run.bytes().starts_with(&piece.bytes));
                sealed_to = index.map(|index| (index, piece.bytes.len()));
                let run = Run::parse(writer, piece.bytes.into())?;
                joined.may_have_left.extend(may_have_left.then_some(run.last().id));
                joined.runs.push(run);
                continue;
            }
            let ends_run = pieces.peek().map_or(gaps.len(), |next| next.gaps_before) == piece.gaps_before;
            let lost_bytes = before.iter().fold(0, |sum, gap| gap.size_bytes.saturating_add(sum));
            if let Some(end) = sealed_to
                .filter(|_| piece.may_be_sealed)
                .and_then(|from| find(&own, from, &piece, (lost_bytes, ends_run)))
            {
                sealed_to = Some(end);
                joined.runs.push(own[end.0].clone());
                continue;
            }
            // If the gap had nothing of this part, the run goes on and its entries keep their ids.
            let (before, follows_sealed) = (joined.runs.last(), sealed_to.take().is_some());
            let longer = before.filter(|_| !follows_sealed).and_then(|run| {
                Some((Run::parse(writer, [run.bytes(), &piece.bytes[..]].concat().into()).ok()?, run.count()))
            });
            // Else it may have had a header, and the earlier one must not speak for these entries.
            let goes_on = |(run, count): &(Run, u32)| match piece.prints.first() {
                Some(first) => run.entries().nth(*count as usize).is_some_and(|(at, _)| print(&at.id) == *first),
                None => run.header().seen.is_empty(),
            };
            let (run, sure) = match longer.filter(goes_on) {
                Some(longer) => {
                    joined.runs.pop();
                    longer
                }
                None => {
                    let parents = before.iter().map(|run| run.last()).collect();
                    let seen = Vec::from_iter(BTreeSet::from_iter(piece.seen));
                    let header = Header { part: part.to_owned(), nonce: **nonce, parents, seen };
                    let start = RunBuilder::in_schema(piece.schema, writer, &header);
                    (Run::parse(writer, [start.bytes(), &piece.bytes].concat().into())?, 0)
                }
            };
            joined.may_have_left.extend((may_have_left && sure > 0).then_some(run.last().id));
            let ids = run.entries().skip(sure as usize).map(|(at, _)| at.id);
            if piece.prints.is_empty() {
                joined.doubtful.extend(ids);
            } else {
                joined.renamed.extend(piece.prints.into_iter().zip(ids).filter(|(old, id)| *old != print(id)));
            }
            joined.runs.push(run);
        }
        if !joined.doubtful.is_empty() {
            joined.known =
                stored.iter().chain(shelved).chain(&joined.runs).flat_map(Run::entries).map(|(at, _)| at.id).collect();
        }
        Ok(joined)
    }

    /// Whether the height that each entry was saved at is known.
    pub fn has_true_heights(&self) -> bool {
        self.doubtful.is_empty()
    }

    pub fn has_new_ids(&self) -> bool {
        !self.renamed.is_empty()
    }

    /// The id that an entry has in `runs`.
    pub fn id_of(&self, saved: EntryId) -> EntryId {
        self.renamed.get(&print(&saved)).copied().unwrap_or(saved)
    }

    /// Takes each unsealed entry in order, and makes it name the entries whose ids a gap has changed. Without prints, a
    /// correction's target cannot be found. Then this gives a flag, so that a person decides.
    pub fn mend(&mut self, id: EntryId, entry: &mut Entry<'_>) -> Option<Entry<'static>> {
        let Entry::Patch(patch) = entry else { return None };
        let follow = |id: &mut EntryId| *id = self.id_of(*id);
        match &mut patch.body {
            Body::Correct(correction) => follow(&mut correction.target),
            Body::Untag { adds, .. } => adds.iter_mut().for_each(follow),
            _ => {}
        }
        match &mut patch.body {
            Body::Tag { tag } if self.doubtful.contains(&id) => self.tags.entry(tag.to_string()).or_default().push(id),
            Body::Measure(_) => self.has_doubtful_measurement |= self.doubtful.contains(&id),
            Body::Untag { tag, adds } => {
                let seen = self.tags.remove(*tag).unwrap_or_default();
                let unnamed = Vec::from_iter(seen.into_iter().filter(|add| adds.binary_search(add).is_err()));
                adds.iter_mut().filter(|add| !self.known.contains(add)).zip(unnamed).for_each(|(add, id)| *add = id);
            }
            Body::Correct(correction) if self.has_doubtful_measurement && !self.known.contains(&correction.target) => {
                let text = "Damage to this tablet's journal hid which measurement a correction or withdrawal was for. \
                    Find it in the trail, and record it again.";
                let body = Body::Flag(Flag { code: "lost-target", text, ..Flag::default() });
                return Some(Entry::Patch(Patch::new(patch.at, body)));
            }
            _ => {}
        }
        None
    }
}

/// Where the piece ends in the first run that has it, at or after `from`. A run's first entry is in its header's record, and
/// what the journal no longer shows of the run must have had room in the lost batches.
fn find(own: &[&Run], from: Place, piece: &Piece, (lost_bytes, ends_run): (u64, bool)) -> Option<Place> {
    let entries = &piece.bytes[..];
    own.iter().enumerate().skip(from.0).find_map(|(index, run)| {
        let starts = run
            .decoded()
            .scan(run.header_bytes().len(), |next, (_, bytes)| Some(std::mem::replace(next, *next + bytes.len())));
        let (start, _) = starts.zip(run.entries()).skip(1).find(|(start, (at, _))| {
            let rest = &run.bytes()[*start..];
            (index, *start) >= from
                && (start - if index == from.0 { from.1 } else { 0 }) as u64 <= lost_bytes
                && piece.prints.first().is_none_or(|first| *first == print(&at.id))
                && if ends_run { rest == entries } else { rest.starts_with(entries) }
        })?;
        Some((index, start + entries.len()))
    })
}
