//! Writing an era. Its packs must be in a causal order and lack no cause, and its manifest needs the [`Standing`] after them.
//!
//! A plant's own log nearly always [vouches](super::vouched) for all that. Otherwise the packs are admitted to a scratch store
//! that begins from the era before, which checks them by the very code that every node runs.

use super::groups::{GROUP_BYTES, admit, in_groups, seal_of};
use super::vouched::Vouched;
use crate::{Disk, Error, Options, Result, Snapshot, Source, Store};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use twinlaw_archive::Error::{CalledOff, Damaged, Differs, Place};
use twinlaw_archive::{Archive, Blocks, EraWriter, Eras, Format, Manifest as EraManifest, Shape, Standing, gather};
use twinlaw_history::Pack;

/// An era's runs are sorted in memory. So one with a limit also ends once that takes this much.
const MEMORY_BYTES_MAX: usize = 48 << 20;

/// What an era is written from, besides its packs.
pub struct NewEra<'a> {
    pub archive: &'a Archive,
    /// None for the first.
    pub previous: Option<&'a EraManifest>,
    pub shape: Shape,
    pub format: Format,
    /// [`Source::Own`] for packs from this node's log, whose signatures it has checked.
    pub source: Source,
    /// A plant's own store, if that may hold the packs. The era is the same without it, and takes several times as long.
    pub held: Option<&'a Snapshot>,
    /// An empty folder for the scratch store. The caller removes it afterwards.
    pub scratch: Arc<dyn Disk>,
    pub options: Options,
}

/// How much more an era may take.
#[derive(Clone, Copy)]
struct Room {
    pack_bytes: u64,
    memory_bytes: usize,
}

impl Room {
    const ANY: Room = Room { pack_bytes: u64::MAX, memory_bytes: usize::MAX };

    fn take(&mut self, pack: &Pack) {
        self.pack_bytes = self.pack_bytes.saturating_sub(pack.bytes().len() as u64);
    }

    fn go_on(self, used_bytes: usize) -> ControlFlow<()> {
        let is_left = self.pack_bytes > 0 && used_bytes < self.memory_bytes;
        if is_left { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    }
}

impl<'a> NewEra<'a> {
    /// Writes these packs as an era, less the sealed ones that earlier eras have. It waits for the archive.
    pub fn write(self, packs: impl Iterator<Item = Result<Bytes>>) -> Result<EraManifest> {
        let packs = packs.collect::<Result<Vec<_>>>()?;
        self.write_within(|| Ok(self.writer()), Room::ANY, || packs.iter().cloned().map(Ok))
    }

    /// The same in the shape and the format of `model`.
    pub fn write_like(self, model: &EraManifest, packs: impl Iterator<Item = Result<Bytes>>) -> Result<EraManifest> {
        let (packs, like) =
            (packs.collect::<Result<Vec<_>>>()?, || EraWriter::like(self.archive, self.previous, model));
        self.write_within(|| Ok(like()), Room::ANY, || packs.iter().cloned().map(Ok))
    }

    /// As [`NewEra::write`] with only the first of the packs: about this many bytes of them, and whole shifts and ticks. It keeps
    /// few of them in memory, and so may ask for them twice.
    pub fn write_up_to<I>(self, pack_bytes: u64, packs: impl FnMut() -> I) -> Result<EraManifest>
    where
        I: Iterator<Item = Result<Bytes>>,
    {
        self.write_within(|| Ok(self.writer()), Room { pack_bytes, memory_bytes: MEMORY_BYTES_MAX }, packs)
    }

    /// Writes an era again from its own volume. That gives the same manifest only if all of the era follows from its packs, and
    /// then mends any of its objects that one of the places has lost.
    pub fn write_again(self, original: &EraManifest) -> Result<EraManifest> {
        let packs = || self.archive.volume(original).map(|pack| Ok(pack?));
        let expecting = || Ok(EraWriter::expecting(self.archive, self.previous, original));
        match self.write_within(expecting, Room::ANY, packs) {
            Err(Error::Archive(Differs)) => {}
            written => return written,
        }
        self.write_within(|| Ok(EraWriter::again(self.archive, self.previous, original)?), Room::ANY, packs)
    }

    fn writer(&self) -> EraWriter<'a> {
        EraWriter::new(self.archive, self.options.fleet, self.previous, self.shape, self.format)
    }

    fn write_within<I: Iterator<Item = Result<Bytes>>>(
        &self,
        begin: impl Fn() -> Result<EraWriter<'a>>,
        room: Room,
        mut packs: impl FnMut() -> I,
    ) -> Result<EraManifest> {
        if let Some(held) = self.held.map(Snapshot::for_one_pass) {
            let (mut era, mut has_failed) = (begin()?, false);
            match self.add_vouched(&held, &mut era, room, packs().inspect(|pack| has_failed |= pack.is_err())) {
                Ok(Some(standing)) => return self.finish_vouched(&held, era, standing),
                Err(error @ Error::Archive(CalledOff | Damaged { .. } | Differs | Place { .. })) => return Err(error),
                Err(error) if has_failed => return Err(error),
                Ok(None) => tracing::info!("an era has something unusual, such as a fork, so a slower check is made"),
                Err(error) => tracing::info!(%error, "the log cannot vouch for an era, so a slower check is made"),
            }
        }
        let mut era = begin()?;
        let standing = self.add_admitted(&mut era, room, packs())?;
        Ok(era.finish(standing)?)
    }

    /// None if the log cannot vouch for the packs.
    fn add_vouched(
        &self,
        held: &Snapshot,
        era: &mut EraWriter<'_>,
        mut room: Room,
        packs: impl Iterator<Item = Result<Bytes>>,
    ) -> Result<Option<Standing>> {
        let Some(mut vouched) = Vouched::new(held, self.archive, self.previous)? else { return Ok(None) };
        let mut is_usual = true;
        in_groups(packs, (self.options.fleet, GROUP_BYTES.min(room.pack_bytes)), |group| {
            is_usual = vouched.add(era, group, self.source)?;
            group.iter().for_each(|pack| room.take(pack));
            Ok(if is_usual { room.go_on(era.size_bytes() + vouched.size_bytes()) } else { ControlFlow::Break(()) })
        })?;
        if !is_usual {
            return Ok(None);
        }
        era.fetch_for_merges();
        if self.source != Source::Peer {
            era.seek_plans();
        }
        vouched.finish()?.map(|at_end| self.standing(&at_end, held.blocks())).transpose()
    }

    /// The first writer of an era reads cited plans from the archive, which shows that every attester can have them.
    fn finish_vouched(&self, held: &Snapshot, mut era: EraWriter<'_>, standing: Standing) -> Result<EraManifest> {
        let lacked = if self.source == Source::Peer { era.lacked_plans() } else { Vec::new() };
        let plans = held.blocks().warm(self.archive, || gather(lacked.iter().map(|plan| held.plan(*plan))));
        // If that has failed, the era's writer seeks them itself.
        plans.iter().flatten().flatten().for_each(|plan| era.give_plan(plan));
        Ok(era.finish(standing)?)
    }

    fn add_admitted(
        &self,
        era: &mut EraWriter<'_>,
        mut room: Room,
        packs: impl Iterator<Item = Result<Bytes>>,
    ) -> Result<Standing> {
        let (fleet, scratch, options) = (self.options.fleet, self.scratch.clone(), self.options.clone());
        // An earlier try may have left its store.
        scratch.list()?.iter().try_for_each(|name| scratch.remove(name))?;
        let store = match self.previous {
            Some(previous) => Store::found(scratch, options, previous, 1)?,
            None => Store::open(scratch, options)?,
        };
        in_groups(packs, (fleet, GROUP_BYTES.min(room.pack_bytes)), |group| {
            self.admit(&store, era, group, &mut room)?;
            Ok(room.go_on(era.size_bytes()))
        })?;
        self.standing(&store.snapshot(), &store.blocks())
    }

    fn admit(&self, store: &Store, era: &mut EraWriter<'_>, group: &[Pack], room: &mut Room) -> Result<()> {
        let before = store.snapshot();
        let is_held = |pack| seal_of(pack).map_or(Ok(false), |(writer, tip)| before.holds_seal(writer, tip).known());
        let were_held = store.warm(self.archive, || gather(group.iter().map(is_held)))?;
        admit(store, self.archive, group, self.source)?;
        let (after, mut added) = (store.snapshot(), BTreeSet::new());
        for (pack, was_held) in group.iter().zip(were_held) {
            let branch = match seal_of(pack) {
                Some(seal) if was_held || !added.insert(seal) => continue,
                Some((writer, tip)) => after.branch_of(writer, tip)?.ok_or(Error::IndexDamaged)? as u16,
                None => 0,
            };
            era.push(pack, branch)?;
            room.take(pack);
        }
        Ok(())
    }

    /// A store goes on wanting a cited photo that is only below its floor. A manifest does not.
    fn standing(&self, at_end: &Snapshot, blocks: &Arc<Blocks>) -> Result<Standing> {
        let mut standing = Standing { enrolments: at_end.enrolments().cloned().collect(), ..at_end.state().standing() };
        let Some(previous) = self.previous else { return Ok(standing) };
        let (eras, earlier) = (Eras::new(previous.clone(), blocks.clone()), &previous.standing().wanted_photos);
        let is_lacking =
            |wanted| Ok::<_, Error>(earlier.binary_search(wanted).is_ok() || eras.photo(wanted.0)?.is_none());
        let lacking = blocks.warm(self.archive, || gather(standing.wanted_photos.iter().map(is_lacking)))?;
        let mut lacking = lacking.into_iter();
        standing.wanted_photos.retain(|_| lacking.next() == Some(true));
        Ok(standing)
    }
}
