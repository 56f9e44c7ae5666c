//! Putting one part's journal records together as runs, also across batches that are lost.
//!
//! A lost batch may have had a header, or entries that later ids cover. So the entries after it are known only by their
//! prints. In the journal of a release that kept none, they are [unproved](super::unproved).

use super::unsealed::{Print, print};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use twinlaw_history::{Basis, EffectId, EntryId, Header, Nonce, Run, RunBuilder, WriterId};
use twinlaw_replica::Result;
use twinlaw_store::{LogPosition, Snapshot};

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
    /// The most that the journal has ever had before it, apart from the readable records.
    pub unseen_bytes: u64,
    /// A later record of the journal is sealed, and a seal takes the whole journal.
    pub is_sealed: bool,
    /// It may have been sealed and delivered, though the log has lost that seal.
    pub may_have_left: bool,
}

/// One part's runs. The store's run stands in for a sealed piece that has no header.
#[derive(Default)]
pub(super) struct Joined {
    pub runs: Vec<Run>,
    /// The first piece whose ids cannot be proved, and all that build on it. Their ids mean nothing.
    pub unproved: Vec<Run>,
    /// The last ids of those that have the ids that they were saved under, and that may have left.
    pub may_have_left: BTreeSet<EntryId>,
    /// The ids that entries have in `runs`, by the prints of the different ones that they were saved under.
    renamed: BTreeMap<Print, EntryId>,
}

impl Joined {
    pub fn new(
        (writer, nonce): (WriterId, &impl Deref<Target = Nonce>),
        part: &str,
        pieces: Vec<Piece>,
        (snapshot, shelved): (&Snapshot, &[Run]),
    ) -> Result<Joined> {
        let is_whole = pieces.iter().all(|piece| piece.has_header);
        let stored =
            if is_whole { Vec::new() } else { snapshot.load(part, &snapshot.lane(part, LogPosition::default())?)? };
        let own = stored.iter().filter(|run| run.writer() == writer).chain(shelved.iter().filter(|_| !is_whole));
        let own = Vec::from_iter(own);
        let sealed = BTreeMap::from_iter(
            own.iter().copied().flat_map(|run| run.entries().map(move |(at, _)| (print(&at.id), run))),
        );
        let with_header = |piece: &Piece, parents: Basis| {
            let seen = Vec::from_iter(BTreeSet::from_iter(piece.seen.iter().copied()));
            let header = Header { part: part.to_owned(), nonce: **nonce, parents, seen };
            let start = RunBuilder::in_schema(piece.schema, writer, &header);
            Run::parse(writer, [start.bytes(), &piece.bytes].concat().into())
        };
        let (mut joined, mut pieces) = (Joined::default(), pieces.into_iter().peekable());
        let mut read_bytes = 0;
        while let Some(piece) = pieces.next() {
            let before_bytes = piece.unseen_bytes.saturating_add(read_bytes);
            read_bytes += piece.bytes.len() as u64;
            if piece.has_header {
                let run = Run::parse(writer, piece.bytes.into())?;
                joined.may_have_left.extend(piece.may_have_left.then_some(run.last().id));
                if joined.unproved.is_empty() { &mut joined.runs } else { &mut joined.unproved }.push(run);
                continue;
            }
            if let Some(run) = piece.prints.last().and_then(|last| sealed.get(last)) {
                joined.runs.push((*run).clone());
                continue;
            }
            if piece.prints.is_empty() && (piece.is_sealed || is_needed_to_explain(&own, &piece, before_bytes)) {
                continue;
            }
            // If the gap had nothing of this part, the run goes on and its entries keep their ids.
            let before = joined.runs.last().filter(|_| joined.unproved.is_empty());
            let longer = before.and_then(|run| {
                Some((Run::parse(writer, [run.bytes(), &piece.bytes[..]].concat().into()).ok()?, run.count()))
            });
            let is_proved = |(run, count): &(Run, u32)| match piece.prints.first() {
                Some(first) => run.entries().nth(*count as usize).is_some_and(|(at, _)| print(&at.id) == *first),
                None => (pieces.peek().filter(|next| next.has_header))
                    .and_then(|next| Run::parse(writer, next.bytes.clone().into()).ok())
                    .is_some_and(|next| next.parents().contains(&run.last())),
            };
            if let Some((run, _)) = longer.filter(is_proved) {
                joined.may_have_left.extend(piece.may_have_left.then_some(run.last().id));
                *joined.runs.last_mut().expect("it was made longer") = run;
            } else if piece.prints.is_empty() || !joined.unproved.is_empty() {
                joined.unproved.push(with_header(&piece, [].into_iter().collect())?);
            } else {
                // The gap may have had a header, and the earlier one must not speak for these entries.
                let run = with_header(&piece, before.iter().map(|run| run.last()).collect())?;
                let ids = piece.prints.into_iter().zip(run.entries().map(|(at, _)| at.id));
                joined.renamed.extend(ids.filter(|(old, id)| *old != print(id)));
                joined.runs.push(run);
            }
        }
        Ok(joined)
    }

    pub fn has_new_ids(&self) -> bool {
        !self.renamed.is_empty()
    }

    /// The id that an entry has in `runs`.
    pub fn id_of(&self, saved: EntryId) -> EntryId {
        self.renamed.get(&print(&saved)).copied().unwrap_or(saved)
    }
}

/// Whether these sealed runs have the piece's bytes, and more bytes than all that the journal can have had before it. What is
/// sealed comes first in the journal, so the piece is then no mere twin.
fn is_needed_to_explain(sealed: &[&Run], piece: &Piece, before_bytes: u64) -> bool {
    let has_it = |run: &&Run| {
        let mut rest = &run.bytes()[run.header_bytes().len()..];
        run.decoded().any(|(_, entry)| {
            let from_here = rest;
            rest = &rest[entry.len()..];
            from_here.starts_with(&piece.bytes)
        })
    };
    sealed.iter().map(|run| run.bytes().len() as u64).sum::<u64>() > before_bytes && sealed.iter().any(has_it)
}
