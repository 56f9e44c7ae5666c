//! What a whole-history tablet holds beyond its chains.
//!
//! While it followed a list, it got runs without their packs. Until those packs come, its chains do not name all that it
//! reads, so the *loose* heads of its lanes go into its history hash and its frontier, as its unsealed runs do.

use crate::Tablet;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Basis, Lane, Pack};
use twinlaw_replica::Result;
use twinlaw_replica::read::Reader;
use twinlaw_replica::replica::LOOSE_HEADS_NOTE;
use twinlaw_store::{Cursor, LogPosition, Snapshot};

#[derive(Default)]
pub(super) struct LooseHeads {
    lanes: BTreeMap<String, Basis>,
    /// The lanes that have a run without its pack, even under a head that is not loose.
    partial: BTreeSet<String>,
    /// Lanes that were on the list when it was last fetched.
    last_fetched: BTreeSet<String>,
    /// Whether the log has been looked at since the list was given up.
    is_known: bool,
    through: LogPosition,
    /// The list was given up in this life, so lanes that were on their way may still land.
    may_grow: bool,
}

impl LooseHeads {
    /// After an error it can be called again.
    fn follow(&mut self, snapshot: &Snapshot) -> Result<()> {
        let (mut moved, mut all_fetched) = (BTreeSet::new(), BTreeSet::new());
        for pack in snapshot.packs_between(self.through..snapshot.position()) {
            let pack = Pack::parse(pack?.1, snapshot.fleet())?;
            let is_unsealed = pack.seal().is_none();
            let mut fetched = BTreeSet::new();
            if is_unsealed || !self.lanes.is_empty() || !self.partial.is_empty() {
                pack.skim(|_, part, _| {
                    let is_loose = self.lanes.contains_key(part) || self.partial.contains(part);
                    moved.extend((is_unsealed || is_loose).then(|| part.to_owned()));
                    fetched.extend((is_unsealed && part != twinlaw_laws::RECALLS).then(|| part.to_owned()));
                })?;
            }
            if !fetched.is_empty() {
                all_fetched.extend(fetched.iter().cloned());
                self.last_fetched = fetched;
            }
        }
        if all_fetched.len() > self.last_fetched.len() && twinlaw_exchange::was_last_list(snapshot, &all_fetched) {
            self.last_fetched = all_fetched;
        }
        for part in moved {
            let (heads, is_partial) = loose_heads(snapshot, &part)?;
            _ = if is_partial { self.partial.insert(part.clone()) } else { self.partial.remove(&part) };
            match heads {
                heads if heads.positions().is_empty() => self.lanes.remove(&part),
                heads => self.lanes.insert(part, heads),
            };
        }
        self.through = snapshot.position();
        Ok(())
    }
}

/// The heads of a stored lane that end no run of a sealed pack, and whether any of its runs is in no such pack.
fn loose_heads(snapshot: &Snapshot, part: &str) -> Result<(Basis, bool)> {
    let (mut lane, mut sealed, mut fetched) = (Lane::default(), BTreeSet::new(), BTreeSet::new());
    let mut long = Vec::new();
    for places in snapshot.lane(part, LogPosition::default())?.chunk_by(|a, b| a.position == b.position) {
        let is_sealed = snapshot.seal_at(places[0].position)?.is_some();
        for run in snapshot.load(part, places)? {
            if is_sealed { &mut sealed } else { &mut fetched }.insert(run.last());
            let run = Arc::new(run);
            long.extend((is_sealed && run.count() > 1).then(|| run.clone()));
            lane.add(run);
        }
    }
    fetched.retain(|end| !sealed.contains(end));
    // A restored writer's prefix ends inside its twin.
    for run in if fetched.is_empty() { Vec::new() } else { long } {
        run.entries().for_each(|(entry, _)| _ = fetched.remove(&entry));
    }
    Ok((lane.heads().positions().iter().copied().filter(|head| !sealed.contains(head)).collect(), !fetched.is_empty()))
}

impl Tablet {
    /// Must succeed before a tablet gives up its list to follow everything.
    pub(crate) fn expect_loose_heads(&self) -> Result<()> {
        let mut loose = self.state().loose.lock();
        (loose.may_grow, loose.is_known) = (true, false);
        self.set_note(LOOSE_HEADS_NOTE, Some(&[]))
    }

    fn may_have_loose_heads(&self, snapshot: &Snapshot) -> Result<bool> {
        let Some(note) = self.note(LOOSE_HEADS_NOTE) else { return Ok(false) };
        let cursor = str::from_utf8(&note).ok().and_then(|text| text.parse::<Cursor>().ok());
        Ok(!cursor.map_or(Ok(false), |cursor| snapshot.continues(&cursor))?)
    }

    /// Brings what is known of the runs without packs up to the reader's snapshot.
    fn with_loose<T>(&self, reader: &Reader<'_>, see: impl FnOnce(&LooseHeads) -> T) -> Result<Option<T>> {
        let mut seen = None;
        if self.may_have_loose_heads(&reader.snapshot)? {
            // The reader holds the journal's lock, so callers come one at a time, each with a later snapshot.
            let mut loose = self.state().loose.lock();
            loose.follow(&reader.snapshot)?;
            seen = Some(see(&loose));
            if loose.lanes.is_empty() && loose.partial.is_empty() && !loose.may_grow {
                // A failure costs only time.
                let _ = self.set_note(LOOSE_HEADS_NOTE, Some(reader.snapshot.cursor().to_string().as_bytes()));
            }
        }
        self.state().loose.lock().is_known = true;
        self.end_growth_if_whole();
        Ok(seen)
    }

    /// By part, the heads that end no run of a sealed pack.
    pub(crate) fn loose_heads(&self, reader: &Reader<'_>) -> Result<BTreeMap<String, Basis>> {
        Ok(self.with_loose(reader, |loose| loose.lanes.clone())?.unwrap_or_default())
    }

    /// The first part that has a run without its pack.
    pub(crate) fn part_without_pack(&self, reader: &Reader<'_>) -> Result<Option<String>> {
        Ok(self.with_loose(reader, |loose| loose.partial.first().cloned())?.flatten())
    }

    /// Parts of the list that it gave up. There are none once it has had all packs, since damage may then have taken any.
    pub(crate) fn parts_last_fetched(&self, reader: &Reader<'_>) -> Result<BTreeSet<String>> {
        let parts = self.with_loose(reader, |loose| loose.last_fetched.clone())?;
        Ok(parts.filter(|_| self.note(LOOSE_HEADS_NOTE).is_some_and(|note| note.is_empty())).unwrap_or_default())
    }

    /// Whether it had no such part when it last looked. It never waits.
    pub fn is_known_to_have_all_packs(&self) -> bool {
        self.state().loose.try_lock().is_some_and(|loose| loose.is_known && loose.partial.is_empty())
    }

    /// The loose heads now, and those of an `earlier` snapshot.
    pub fn loose_heads_since(&self, earlier: &Snapshot) -> Result<BTreeMap<String, Basis>> {
        let (mut lanes, now) = (self.loose_heads(&self.reader())?, self.store().snapshot());
        if self.may_have_loose_heads(earlier)? {
            for part in now.parts_between(earlier.position()..now.position())? {
                let mut heads = loose_heads(earlier, &part)?.0.positions().to_vec();
                heads.extend(lanes.get(&part).into_iter().flat_map(Basis::positions));
                lanes.extend((!heads.is_empty()).then(|| (part, Basis::from_iter(heads))));
            }
        }
        Ok(lanes)
    }
}
