//! Seal chains: what is held of them, and what a peer lacks.

use crate::index::{Row, Topic};
use crate::log::ReadAhead;
use crate::{Error, LogPosition, Lookup, Result, Snapshot};
use bytes::Bytes;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use twinlaw_archive::Chain;
use twinlaw_archive::gather;
use twinlaw_history::{FleetId, PackHead, Refusal, SealNumber, Tip, WriterId};

/// How many of a branch's seals are taken from the index at a time.
const SEALS_PER_LOOKUP: u64 = 128;

/// A sealed pack, as it lies in the log and as it travels.
#[derive(Debug, Clone)]
pub struct LoggedPack {
    pub position: LogPosition,
    pub bytes: Bytes,
    pub writer: WriterId,
    /// Its seal says that more follows, so a suffix must not end with it.
    pub more: bool,
    fleet: FleetId,
}

impl LoggedPack {
    /// For a bare pack, this hashes all of it.
    pub fn tip(&self) -> Result<Tip> {
        let head = PackHead::parse(&self.bytes, self.fleet).map_err(Refusal::from)?;
        Ok(head.seal().expect("it was found to have a seal").tip())
    }
}

impl Snapshot {
    pub(crate) fn chain(&self, writer: WriterId) -> Option<&Chain> {
        self.state.chains.get(&writer)
    }

    /// In ascending order. There are several if the chain has forked, and none if nothing of it is held.
    pub fn tips(&self, writer: WriterId) -> Vec<Tip> {
        self.chain(writer).map(Chain::tips).unwrap_or_default()
    }

    /// By ascending writer.
    pub fn all_tips(&self) -> impl Iterator<Item = (WriterId, Vec<Tip>)> {
        self.state.chains.iter().map(|(writer, chain)| (*writer, chain.tips()))
    }

    /// The writers with more than one tip.
    pub fn forks(&self) -> impl Iterator<Item = (WriterId, Vec<Tip>)> {
        self.state
            .chains
            .iter()
            .filter(|(_, chain)| chain.branches.len() > 1)
            .map(|(writer, chain)| (*writer, chain.tips()))
    }

    pub(crate) fn seal_row(&self, writer: WriterId, tip: Tip) -> Result<Option<Row>> {
        let (key, print) = (self.keys().key(Topic::Seal, &writer.0), self.keys().print(&tip.id.0));
        // Nearly every seal that is asked about is recent, and each segment costs a search.
        self.watch(self.state.index.find_newest(key, tip.number.0, self.floor_position(), |row| row.print() == print))
    }

    pub(crate) fn seal_rows(&self, writer: WriterId, first: u64, last: u64) -> Result<Vec<Row>> {
        self.rows(Topic::Seal, &writer.0, first..=last, LogPosition(0))
    }

    /// The branch that holds a seal. A tip, or a seal past all tips, needs no look at the index.
    pub(crate) fn branch_of(&self, writer: WriterId, tip: Tip) -> Result<Option<usize>> {
        let Some(chain) = self.chain(writer) else { return Ok(None) };
        match chain.branch_ending_at(tip) {
            None if chain.branches.iter().any(|branch| branch.tip.number > tip.number) => self
                .seal_row(writer, tip)?
                .map_or_else(|| self.old_branch(writer, tip), |row| Ok(Some(row.count().into()))),
            branch => Ok(branch),
        }
    }

    pub fn holds_seal(&self, writer: WriterId, tip: Tip) -> Lookup {
        Lookup::of(self.branch_of(writer, tip), |branch| branch.is_some())
    }

    /// Where the pack under a seal is, if it is held.
    pub fn seal_position(&self, writer: WriterId, tip: Tip) -> Result<Option<LogPosition>> {
        match self.seal_row(writer, tip)? {
            Some(row) => Ok(Some(row.position())),
            None => Ok(self.old_seal(writer, tip)?.map(|(_, position)| position)),
        }
    }

    /// Whether both seals are held, and `ancestor` is `tip` or comes before it on its line of descent.
    pub fn descends(&self, writer: WriterId, tip: Tip, ancestor: Tip) -> Lookup {
        self.is_on_line(writer, tip, ancestor).into()
    }

    fn is_on_line(&self, writer: WriterId, tip: Tip, ancestor: Tip) -> Result<bool> {
        let (Some(chain), Some(branch)) = (self.chain(writer), self.branch_of(writer, tip)?) else { return Ok(false) };
        Ok(ancestor.number <= tip.number
            && self.branch_of(writer, ancestor)? == Some(chain.ancestor_branch(branch, ancestor.number)))
    }

    /// The positions of the seals of one branch from `first` to `last`, all of which it has.
    pub(crate) fn branch_positions(
        &self,
        writer: WriterId,
        branch: usize,
        first: u64,
        last: u64,
    ) -> Result<Vec<LogPosition>> {
        let dropped = first..=last.min(self.dropped_tip(writer, branch).map_or(0, |tip| tip.number.0));
        let old = gather(dropped.map(|number| self.old_seal_on(writer, branch, SealNumber(number))))?;
        let rows = self.seal_rows(writer, first, last)?;
        let logged = rows.iter().filter(|row| usize::from(row.count()) == branch).map(Row::position);
        let positions = Vec::from_iter(old.into_iter().flatten().map(|(_, position)| position).chain(logged));
        self.watch(if positions.len() as u64 == last - first + 1 { Ok(positions) } else { Err(Error::IndexDamaged) })
    }

    /// The tips, and their ancestors 1, 2, 4 and so on back, in ascending order. From these a peer can tell nearly all
    /// that the two have in common, also across a fork. Below a floor it has only the last seals, so it is never cold.
    pub fn locator(&self, writer: WriterId) -> Result<Vec<Tip>> {
        let Some(chain) = self.chain(writer) else { return Ok(Vec::new()) };
        let mut locator = chain.tips();
        for (index, branch) in chain.branches.iter().enumerate() {
            locator.extend(self.dropped_tip(writer, index));
            let is_logged = |number: &u64| {
                let dropped = self.dropped_tip(writer, chain.ancestor_branch(index, SealNumber(*number)));
                dropped.is_none_or(|tip| *number > tip.number.0)
            };
            let behind =
                (0..u64::BITS).map_while(|power| branch.tip.number.0.checked_sub(1 << power).filter(|&n| n > 0));
            for number in behind.take_while(is_logged) {
                locator.extend(self.ancestor(writer, branch.tip, SealNumber(number))?);
            }
        }
        locator.sort_unstable();
        locator.dedup();
        Ok(locator)
    }

    /// The seal with this number on the way to a held one. None if its pack is damaged, since the exchange that asks for it
    /// may be what mends that.
    pub fn ancestor(&self, writer: WriterId, tip: Tip, number: SealNumber) -> Result<Option<Tip>> {
        let branch = self.branch_of(writer, tip)?.filter(|_| (1..=tip.number.0).contains(&number.0));
        let Some((chain, branch)) = self.chain(writer).zip(branch) else { return Ok(None) };
        let branch = chain.ancestor_branch(branch, number);
        if let Some(last) = self.stump_tip(writer, branch).filter(|last| number <= last.number) {
            return Ok((number == last.number).then_some(last));
        }
        if let Some((tip, _)) = self.old_seal_on(writer, branch, number)? {
            return Ok(Some(tip));
        }
        match self.seal_at(self.branch_positions(writer, branch, number.0, number.0)?[0]) {
            Err(Error::Damaged(_)) => Ok(None),
            seal => Ok(seal?.map(|seal| seal.tip())),
        }
    }

    /// The pack under a seal, if it is held.
    pub fn pack(&self, writer: WriterId, tip: Tip) -> Result<Option<LoggedPack>> {
        self.seal_position(writer, tip)?.map(|position| self.sealed_pack(position, self.pack_at(position)?)).transpose()
    }

    fn sealed_pack(&self, position: LogPosition, bytes: Bytes) -> Result<LoggedPack> {
        let sealer = PackHead::sealer(&bytes, self.fleet()).map_err(|_| self.damaged(position))?;
        let (writer, more) = self.watch(sealer.ok_or(Error::IndexDamaged))?;
        Ok(LoggedPack { position, writer, more, bytes, fleet: self.fleet() })
    }

    /// The packs of these chains that are neither among a peer's given seals nor ancestors of them, in log order.
    /// Seals that are not held here say nothing. The iterator is lazy, owns its snapshot, and ends after an error.
    pub fn missing(&self, chains: &[(WriterId, Vec<Tip>)]) -> impl Iterator<Item = Result<LoggedPack>> + Send + use<> {
        let (mut packs, mut has_failed) = (self.missing_past_errors(chains), false);
        std::iter::from_fn(move || (!has_failed).then(|| packs.next())?.inspect(|next| has_failed = next.is_err()))
    }

    /// The same, but it goes on after a pack that cannot be read.
    pub fn missing_past_errors(
        &self,
        chains: &[(WriterId, Vec<Tip>)],
    ) -> impl Iterator<Item = Result<LoggedPack>> + Send + use<> {
        let (mut packs, mut is_cold) = (self.missing_across_fetches(chains), false);
        std::iter::from_fn(move || {
            (!is_cold).then(|| packs.next())?.inspect(|next| is_cold = matches!(next, Err(Error::Cold(_))))
        })
    }

    /// The same, but after [`Error::Cold`] it tries the same pack again, and so never ends unless the caller fetches.
    pub fn missing_across_fetches(
        &self,
        chains: &[(WriterId, Vec<Tip>)],
    ) -> impl Iterator<Item = Result<LoggedPack>> + Send + use<> {
        let (mut start, mut walk) = (Some((self.clone(), chains.to_vec())), None);
        std::iter::from_fn(move || {
            if let Some((held, chains)) = start.take() {
                match Walk::start(held.clone(), &chains) {
                    Ok(started) => walk = Some(started),
                    Err(error) => {
                        start = matches!(error, Error::Cold(_)).then_some((held, chains));
                        return Some(Err(error));
                    }
                }
            }
            walk.as_mut()?.next().transpose()
        })
    }
}

/// The seals of one branch that are still to be given.
struct Stretch {
    writer: WriterId,
    branch: usize,
    /// The numbers that have not been looked up.
    numbers: std::ops::Range<u64>,
    positions: std::vec::IntoIter<LogPosition>,
}

/// Merges stretches by position.
struct Walk {
    held: Snapshot,
    stretches: Vec<Stretch>,
    heads: BinaryHeap<Reverse<(LogPosition, usize)>>,
    ahead: ReadAhead,
    /// Some are below the floor. Only the archive's order is then causal, for all that it has.
    is_archived: bool,
}

impl Walk {
    fn start(held: Snapshot, chains: &[(WriterId, Vec<Tip>)]) -> Result<Walk> {
        let mut theirs: BTreeMap<WriterId, Vec<(usize, SealNumber)>> = BTreeMap::new();
        let mut cold = BTreeMap::<_, Vec<_>>::new();
        for (writer, tips) in chains {
            let seals = theirs.entry(*writer).or_default();
            for tip in tips {
                match held.branch_of(*writer, *tip) {
                    Err(error @ Error::Cold(_)) => cold.entry(*writer).or_default().push((tip.number.0, error)),
                    branch => seals.extend(branch?.map(|branch| (branch, tip.number))),
                }
            }
        }
        let mut stretches = Vec::new();
        for (writer, seals) in theirs {
            let Some(chain) = held.chain(writer) else { continue };
            for (branch, first) in chain.first_lacked(seals).into_iter().enumerate() {
                let first = held.stump_tip(writer, branch).map_or(first, |last| first.max(last.number.0 + 1));
                let numbers = first..chain.branches[branch].tip.number.0 + 1;
                stretches.push(Stretch { writer, branch, numbers, positions: Vec::new().into_iter() });
            }
        }
        // A locator reaches far back. Its old seals matter only where its newer ones leave something to be sent.
        let matters = |writer, number| {
            let own = stretches[stretches.partition_point(|it| it.writer < writer)..].iter();
            own.take_while(|it| it.writer == writer).any(|it| it.numbers.contains(&number))
        };
        let cold =
            cold.into_iter().flat_map(|(writer, seals)| seals.into_iter().filter(move |it| matters(writer, it.0)));
        gather(cold.map(|(_, error)| Err::<(), _>(error)))?;
        let is_archived = stretches.iter().any(|Stretch { writer, branch, numbers, .. }| {
            held.dropped_tip(*writer, *branch).is_some_and(|tip| numbers.start <= tip.number.0)
        });
        let mut walk = Walk { held, stretches, heads: BinaryHeap::new(), ahead: ReadAhead::default(), is_archived };
        gather((0..walk.stretches.len()).map(|index| walk.advance(index)))?;
        Ok(walk)
    }

    fn advance(&mut self, index: usize) -> Result<()> {
        self.look_up(index)?;
        self.heads.extend(self.stretches[index].positions.next().map(|position| Reverse((position, index))));
        Ok(())
    }

    fn look_up(&mut self, index: usize) -> Result<()> {
        let Stretch { writer, branch, numbers, positions } = &mut self.stretches[index];
        if positions.len() == 0 && numbers.start < numbers.end {
            let end = numbers.end.min(numbers.start + SEALS_PER_LOOKUP);
            let mut found = self.held.branch_positions(*writer, *branch, numbers.start, end - 1)?;
            for (position, number) in found.iter_mut().zip(numbers.start..).filter(|_| self.is_archived) {
                *position = self.held.archived_position(*writer, *branch, number)?.unwrap_or(*position);
            }
            *positions = found.into_iter();
            numbers.start = end;
        }
        Ok(())
    }

    /// If it is cold, it stays where it is.
    fn next(&mut self) -> Result<Option<LoggedPack>> {
        let Some(&Reverse((position, index))) = self.heads.peek() else { return Ok(None) };
        let old = position.archived().map(|at| self.held.old_pack(at)).transpose();
        let old = match old.and_then(|old| self.look_up(index).map(|()| old)) {
            Err(cold @ Error::Cold(_)) => return Err(cold),
            old => old,
        };
        self.heads.pop();
        let old = old?;
        self.advance(index)?;
        let bytes = match old {
            Some(bytes) => bytes,
            None => self.held.record_ahead(&mut self.ahead, position)?.1.into(),
        };
        self.held.sealed_pack(position, bytes).map(Some)
    }
}
