//! Putting a lane's unsealed runs on what damage has left of it, so that they mean what they did.
//!
//! A run that gets new ids says where it was first saved, by its call mark or by a move mark. The laws then count it once,
//! even if a backup or a plant has it under the old ones.

use super::pieces::Joined;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::{Body, Entry, Patch};
use twinlaw_history::{Basis, EffectId, EntryId, Header, Height, Nonce, Position, Run, RunBuilder};
use twinlaw_laws::{Moved, place_in_call};
use twinlaw_replica::Result;

/// Where each entry that got a new id now is, by its old id.
pub(super) type Moves = BTreeMap<EntryId, Position>;

/// It takes one lane's runs in their order.
pub(super) struct Mover<'a> {
    pub joined: &'a Joined,
    moves: &'a mut Moves,
    /// The new id of the last moved fix of each target, by the id that the target was saved under.
    fixes: BTreeMap<EntryId, EffectId>,
    /// The nonces that runs with a move mark had.
    lives: BTreeSet<Nonce>,
    /// The tablet's own adds that keep their ids, by tag. It is filled before the first `untag` is moved.
    kept_adds: Option<BTreeMap<String, BTreeSet<(Nonce, Position)>>>,
}

/// A fix with a number needs no list of those that it replaces.
fn target_of_fix(entry: &Entry<'_>) -> Option<EntryId> {
    let Entry::Patch(Patch { body: Body::Correct(fix), .. }) = entry else { return None };
    ((fix.value.is_some() || fix.verdict.is_some()) && fix.number == 0).then_some(fix.target)
}

impl<'a> Mover<'a> {
    pub fn new(joined: &'a Joined, moves: &'a mut Moves) -> Self {
        Mover { joined, moves, fixes: BTreeMap::new(), lives: BTreeSet::new(), kept_adds: None }
    }

    /// Whether [`Mover::note_kept`] must come before this run.
    pub fn needs_kept(&self, run: &Run) -> bool {
        let is_untag = |(entry, _)| matches!(entry, Entry::Patch(Patch { body: Body::Untag { .. }, .. }));
        self.kept_adds.is_none() && run.decoded().any(is_untag)
    }

    /// Takes the tablet's own runs that come before the moved ones.
    pub fn note_kept<'r>(&mut self, runs: impl Iterator<Item = &'r Run>) {
        let adds = self.kept_adds.insert(BTreeMap::new());
        for run in runs {
            for (at, entry) in run.entries() {
                if let Entry::Patch(Patch { body: Body::Tag { tag }, .. }) = entry {
                    adds.entry(tag.to_owned()).or_default().insert((run.header().nonce, at));
                }
            }
        }
    }

    /// An `untag` may list only the last add of a life, which no longer speaks for those that keep that life's nonce.
    fn list_kept(&self, entry: &mut Entry<'_>, saved_at: Height) {
        let Entry::Patch(Patch { body: Body::Untag { tag, adds }, .. }) = entry else { return };
        let Some(kept) = self.kept_adds.as_ref().and_then(|kept| kept.get(*tag)) else { return };
        let below =
            |nonce: &Nonce| kept.range(..(*nonce, Position { height: saved_at, id: EntryId::default() })).next_back();
        let last = self.lives.iter().filter_map(|nonce| below(nonce).filter(|(life, _)| life == nonce));
        *adds = Vec::from_iter(BTreeSet::from_iter(last.map(|(_, at)| at.id).chain(adds.iter().copied())));
    }

    /// The run on these parents. With a move mark it has `nonce`, since its heights are no longer those of its life.
    ///
    /// An old copy of a fix may come back above the moved fix that replaced it. So that one begins a run, which lists it.
    pub fn rebuild(&mut self, run: &Run, parents: Basis, nonce: Nonce) -> Result<Vec<Run>> {
        let (old, mut runs) = (run.header(), Vec::new());
        // A piece whose header is lost has been moved already.
        let first = Moved::find(&old.seen);
        let is_moved = parents != old.parents || first.is_some_and(|_| old.nonce == nonce);
        let has_mark = is_moved && place_in_call(run).is_none();
        let first = first.unwrap_or(Moved { nonce: old.nonce, height: run.first_height() });
        self.lives.extend(has_mark.then_some(first.nonce));
        // The fixes that it lists may have moved too.
        let listed = Vec::from_iter(old.seen.iter().map(|id| EffectId(self.id_now(EntryId(id.0)).0)));
        let header = |parents, index: u64, fixes: Vec<EffectId>| {
            let kept = old.seen.iter().chain(&listed).copied().filter(|id| !has_mark || Moved::of_mark(id).is_none());
            let mark = has_mark.then(|| Moved { height: Height(first.height.0 + index), ..first }.mark());
            let seen = Vec::from_iter(BTreeSet::from_iter(kept.chain(mark).chain(fixes)));
            Header { part: old.part.clone(), nonce: if has_mark { nonce } else { old.nonce }, parents, seen }
        };
        let replaced = run.decoded().filter_map(|(entry, _)| self.fixes.get(&target_of_fix(&entry)?).copied());
        let mut current = header(parents, 0, replaced.collect());
        let mut builder = RunBuilder::in_schema(run.schema(), run.writer(), &current);
        for (index, (at, mut entry)) in (0..).zip(run.entries()) {
            let target = target_of_fix(&entry).filter(|_| is_moved);
            let replaced = target.and_then(|target| self.fixes.get(&target));
            if let Some(replaced) = replaced.filter(|id| has_mark && current.seen.binary_search(id).is_err()) {
                let ended = builder.finish()?;
                current = header([ended.last()].into_iter().collect(), index, vec![*replaced]);
                builder = RunBuilder::in_schema(run.schema(), run.writer(), &current);
                runs.push(ended);
            }
            self.follow(&mut entry);
            is_moved.then(|| self.list_kept(&mut entry, Height(first.height.0 + index)));
            let new = builder.push(&entry);
            self.moves.extend((new != at).then_some((at.id, new)));
            self.fixes.extend(target.map(|target| (target, EffectId(new.id.0))));
        }
        runs.push(builder.finish()?);
        Ok(runs)
    }

    fn id_now(&self, saved: EntryId) -> EntryId {
        let id = self.joined.id_of(saved);
        self.moves.get(&id).map_or(id, |new| new.id)
    }

    /// A patch that names a moved one, as a withdrawal does, must go on naming it.
    fn follow(&self, entry: &mut Entry<'_>) {
        let follow = |id: &mut EntryId| *id = self.id_now(*id);
        match entry {
            Entry::Patch(Patch { body: Body::Correct(correction), .. }) => follow(&mut correction.target),
            Entry::Patch(Patch { body: Body::Untag { adds, .. }, .. }) => {
                adds.iter_mut().for_each(follow);
                adds.sort_unstable();
            }
            _ => {}
        }
    }
}
