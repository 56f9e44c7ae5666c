//! Writing an era. Its packs are admitted to a scratch store that begins from the era before, which shows that they are
//! in a causal order and lack no cause, and works out the manifest's [`Standing`] by the very code that every node runs.

use super::groups::{GROUP_BYTES, admit, in_groups, seal_of};
use crate::suffix::raw_bytes_of;
use crate::{Disk, Error, Options, Result, Source, Store};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use twinlaw_archive::{Archive, EraWriter, Manifest as EraManifest, Shape, Standing, gather};
use twinlaw_history::Pack;

/// An era's runs are sorted in memory. So one with a limit also ends at this size before compression.
const RAW_BYTES_MAX: u64 = 96 << 20;

/// What an era is written from, besides its packs.
pub struct NewEra<'a> {
    pub archive: &'a Archive,
    /// None for the first.
    pub previous: Option<&'a EraManifest>,
    pub shape: Shape,
    /// [`Source::Own`] for packs from this node's log, whose signatures it has checked.
    pub source: Source,
    /// An empty folder for the scratch store. The caller removes it afterwards.
    pub scratch: Arc<dyn Disk>,
    pub options: Options,
}

impl NewEra<'_> {
    /// Writes these packs as an era, less the sealed ones that earlier eras have. It waits for the archive.
    pub fn write(self, packs: impl Iterator<Item = Result<Bytes>>) -> Result<EraManifest> {
        let era = EraWriter::new(self.archive, self.options.fleet, self.previous, self.shape);
        self.write_within(era, [u64::MAX; 2], packs)
    }

    /// The same in the shape and the format of `model`.
    pub fn write_like(self, model: &EraManifest, packs: impl Iterator<Item = Result<Bytes>>) -> Result<EraManifest> {
        let era = EraWriter::like(self.archive, self.previous, model);
        self.write_within(era, [u64::MAX; 2], packs)
    }

    /// As [`NewEra::write`] with only the first of the packs: about this many bytes of them, and whole shifts and ticks.
    pub fn write_up_to(self, size_bytes: u64, packs: impl Iterator<Item = Result<Bytes>>) -> Result<EraManifest> {
        let era = EraWriter::new(self.archive, self.options.fleet, self.previous, self.shape);
        self.write_within(era, [size_bytes, RAW_BYTES_MAX], packs)
    }

    /// Writes an era again from its own volume. That gives the same manifest only if all of the era follows from its packs, and
    /// then mends any of its objects that one of the places has lost.
    pub fn write_again(self, original: &EraManifest) -> Result<EraManifest> {
        let (era, packs) = (EraWriter::again(self.archive, self.previous, original)?, self.archive.volume(original));
        self.write_within(era, [u64::MAX; 2], packs.map(|pack| Ok(pack?)))
    }

    /// The room is for the packs' bytes, and for those before compression.
    fn write_within(
        self,
        mut era: EraWriter<'_>,
        mut room_bytes: [u64; 2],
        packs: impl Iterator<Item = Result<Bytes>>,
    ) -> Result<EraManifest> {
        let (fleet, scratch, options) = (self.options.fleet, self.scratch.clone(), self.options.clone());
        let store = match self.previous {
            Some(previous) => Store::found(scratch, options, previous, 1)?,
            None => Store::open(scratch, options)?,
        };
        in_groups(packs, (fleet, GROUP_BYTES.min(room_bytes[0])), |group| {
            self.add(&store, &mut era, group, &mut room_bytes)?;
            Ok(if room_bytes.contains(&0) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        let standing = store.warm(self.archive, || self.standing(&store))?;
        drop((store, self.scratch));
        Ok(era.finish(standing)?)
    }

    fn add(&self, store: &Store, era: &mut EraWriter<'_>, group: &[Pack], room_bytes: &mut [u64; 2]) -> Result<()> {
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
            let sizes = [pack.bytes().len() as u64, raw_bytes_of(pack.head())];
            room_bytes.iter_mut().zip(sizes).for_each(|(room, size)| *room = room.saturating_sub(size));
        }
        Ok(())
    }

    /// A store goes on wanting a cited photo that is only below its floor. A manifest does not.
    fn standing(&self, store: &Store) -> Result<Standing> {
        let (held, earlier) = (store.snapshot(), self.previous.map_or(&[][..], |it| &it.standing().wanted_photos));
        let mut standing = Standing { enrolments: held.enrolments().cloned().collect(), ..held.state().standing() };
        let is_lacking =
            |wanted| Ok::<_, Error>(earlier.binary_search(wanted).is_ok() || held.old_photo(wanted.0)?.is_none());
        let mut lacking = gather(standing.wanted_photos.iter().map(is_lacking))?.into_iter();
        standing.wanted_photos.retain(|_| lacking.next() == Some(true));
        Ok(standing)
    }
}
