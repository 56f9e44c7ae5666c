//! Reading many runs and their proofs, one after another.

use crate::floor::listed_place;
use crate::index::{Keys, Topic};
use crate::packs::Opened;
use crate::{LogPosition, Result, RunPlace, Snapshot};
use std::sync::Arc;
use twinlaw_archive::{ItemAt, ListedRun, OpenRow, Proofs};
use twinlaw_history::{Frame, Position, Proof, Run, Tip, WriterId};

/// It keeps the last frame, so the runs and proofs of one tick take one read of the log.
pub struct RunReader<'a> {
    snapshot: &'a Snapshot,
    last: Option<(LogPosition, Arc<Frame>)>,
    /// The last whose head a proof needed.
    pack: Option<Arc<Opened>>,
    /// The last that a run below the floor was in.
    row: Option<OpenRow>,
}

impl RunReader<'_> {
    fn frame(&mut self, &RunPlace { position, item, .. }: &RunPlace) -> Result<&Frame> {
        let last = match self.last.take().filter(|(at, frame)| *at == position && frame.has(item)) {
            Some(last) => last,
            None => {
                let frame = self.snapshot.packs().frame_with(position, item)?;
                (position, frame.ok_or_else(|| self.snapshot.damaged(position))?)
            }
        };
        Ok(&self.last.insert(last).1)
    }

    fn old<T>(
        &mut self,
        part: &str,
        at: ItemAt,
        read: impl FnOnce(&OpenRow) -> twinlaw_archive::Result<Option<T>>,
    ) -> Result<Option<T>> {
        Ok(self.snapshot.old_row(part, at, &mut self.row)?.map_or(Ok(None), read)?)
    }

    /// None if the run is about another part whose name has the same hash.
    pub fn run(&mut self, part: &str, place: &RunPlace) -> Result<Option<Run>> {
        let snapshot = self.snapshot;
        if let Some(at) = place.archived() {
            let old = self.old(part, at, |row| row.run(at, Proofs::Without))?;
            return Ok(old.map(|old| old.run).filter(|run| run.part() == part));
        }
        Ok(Some(snapshot.run_in(self.frame(place)?, place)?).filter(|run| run.part() == part))
    }

    /// As [`RunReader::run`], but quicker for a run that is only passed on. The log's checksums are its only check here.
    pub fn run_to_send(&mut self, part: &str, place: &RunPlace) -> Result<Option<Run>> {
        if let Some(at) = place.archived() {
            return Ok(self.old(part, at, |row| row.run_to_send(at))?.filter(|run| run.part() == part));
        }
        let run = self.frame(place)?.own_run(place.item, place.entries);
        match run.filter(|run| run.last().height == place.last_height && run.part() == part) {
            None => self.run(part, place),
            run => Ok(run),
        }
    }

    /// The seal of the pack that a run of this part is in, unless that is unsealed.
    pub fn holder(&mut self, part: &str, place: &RunPlace) -> Result<Option<(WriterId, Tip)>> {
        match place.archived() {
            Some(at) => self.old(part, at, |row| Ok(row.listed(at).map(|old| old.holder))),
            None => Ok(self.snapshot.seal_at(place.position)?.map(|seal| (seal.writer, seal.tip()))),
        }
    }

    /// As [`Snapshot::proof`], for a run of this part.
    pub fn proof(&mut self, part: &str, place: &RunPlace) -> Result<Option<Proof>> {
        let snapshot = self.snapshot;
        if let Some(at) = place.archived() {
            return self.old(part, at, |row| row.proof(at));
        }
        if let Some(proof) = self.frame(place)?.proof_in_bare(place.item, snapshot.fleet()) {
            return Ok(Some(proof));
        }
        let pack = self.pack.take().filter(|pack| pack.position == place.position);
        let pack = pack.map_or_else(|| snapshot.open(place.position), Ok)?;
        let frame = self.frame(place)?;
        let proof = if frame.has(place.item) { pack.head.proof(frame, place.item) } else { snapshot.proof(place)? };
        self.pack = Some(pack);
        Ok(proof)
    }
}

impl Snapshot {
    pub fn can_release_packs(&self) -> bool {
        self.shared.packs.has_frames()
    }

    /// Frees the memory of the packs that were read lately.
    pub fn release_packs(&self) {
        self.shared.packs.forget();
    }

    pub fn run_reader(&self) -> RunReader<'_> {
        RunReader { snapshot: self, last: None, pack: None, row: None }
    }

    /// The run that ends with an entry, from the index alone unless it is below the floor.
    pub fn run_ending_with(&self, part: &str, entry: Position) -> Result<Option<RunPlace>> {
        let (height, print) = (entry.height.0, self.keys().print(&entry.id.0));
        let level = self.rows(Topic::Run, part.as_bytes(), height..=height, LogPosition(0))?;
        let mut found = level.iter().find(|row| Keys::same_id(row.print(), print)).map(RunPlace::of);
        if found.is_none() && self.floor.is_some() && self.dropped_ends_of(part, height).has_end(entry) != Some(false) {
            self.list_old(part, entry.height..=entry.height, |old: &ListedRun| {
                if found.is_none() && old.last_height == entry.height && self.old_last_id(part, old)? == entry.id {
                    found = Some(listed_place(old));
                }
                Ok(())
            })?;
        }
        Ok(found)
    }
}
