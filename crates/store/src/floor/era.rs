//! Writing an era. Its packs are admitted to a scratch store that begins from the era before, which shows that they are
//! in a causal order and lack no cause, and works out the manifest's [`Standing`] by the very code that every node runs.

use crate::{Disk, Error, Options, Outcome, Result, Source, Store};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_archive::{Archive, EraWriter, Manifest as EraManifest, Shape, Standing, gather};
use twinlaw_history::{Pack, Tip, WriterId};

/// Packs are admitted in groups of about this size.
const GROUP_BYTES: usize = 1 << 20;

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

fn seal_of(pack: &Pack) -> Option<(WriterId, Tip)> {
    pack.seal().map(|seal| seal.writer).zip(pack.tip())
}

impl NewEra<'_> {
    /// Writes these packs as an era, less the sealed ones that earlier eras have. It waits for the archive.
    ///
    /// The same packs in the same order give the same bytes at any node. So to write an era again from its volume is to
    /// check all of it, and mends any of its objects that a place has lost.
    pub fn write(self, packs: impl Iterator<Item = Result<Bytes>>) -> Result<EraManifest> {
        let (fleet, scratch, options) = (self.options.fleet, self.scratch.clone(), self.options.clone());
        let store = match self.previous {
            Some(previous) => Store::begin(scratch, options, previous)?,
            None => Store::open(scratch, options)?,
        };
        let mut era = EraWriter::new(self.archive, fleet, self.previous, self.shape);
        let (mut group, mut open, mut size_bytes, mut due_bytes) = (Vec::new(), BTreeSet::new(), 0, GROUP_BYTES);
        for bytes in packs {
            let pack = Pack::parse(bytes?, fleet)?;
            if let Some(seal) = pack.seal() {
                seal.previous_tip().into_iter().for_each(|previous| _ = open.remove(&(seal.writer, previous)));
                open.extend(seal_of(&pack).filter(|_| seal.more));
            }
            size_bytes += pack.bytes().len();
            group.push(pack);
            // A receipt may name an entry that stands later in the suffix that it came in, so a group may have to grow.
            if open.is_empty() && size_bytes >= due_bytes {
                match self.add(&store, &mut era, &group) {
                    Err(Error::Missing(_)) => due_bytes = 2 * size_bytes,
                    added => (group, size_bytes, due_bytes) = added.map(|()| (Vec::new(), 0, GROUP_BYTES))?,
                }
            }
        }
        if !open.is_empty() {
            return Err(twinlaw_archive::Error::NotAnEra("they end inside a shift or a tick").into());
        }
        self.add(&store, &mut era, &group)?;
        Ok(era.finish(store.warm(self.archive, || self.standing(&store))?)?)
    }

    fn add(&self, store: &Store, era: &mut EraWriter<'_>, group: &[Pack]) -> Result<()> {
        let (before, suffix) = (store.snapshot(), store.verify_packs(group, self.source)?);
        let is_held = |pack| seal_of(pack).map_or(Ok(false), |(writer, tip)| before.holds_seal(writer, tip).known());
        let were_held = store.warm(self.archive, || gather(group.iter().map(is_held)))?;
        match store.warm(self.archive, || store.admit(&suffix))?.0 {
            Outcome::Ready | Outcome::Known => {}
            Outcome::Deferred(missing) => return Err(Error::Missing(missing)),
            Outcome::Refused(refusal) => return Err(refusal.into()),
        }
        let (after, mut added) = (store.snapshot(), BTreeSet::new());
        for (pack, was_held) in group.iter().zip(were_held) {
            match seal_of(pack) {
                Some(seal) if was_held || !added.insert(seal) => {}
                Some((writer, tip)) => {
                    era.push(pack, after.branch_of(writer, tip)?.ok_or(Error::IndexDamaged)? as u16)?
                }
                None => era.push(pack, 0)?,
            }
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
