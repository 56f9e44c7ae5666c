//! What can still be read of a batch that is damaged past repair.

use super::salvage::Salvaged;
use crate::packs::Packs;
use crate::{Error, LogPosition, Result, Source, Spool};
use bytes::Bytes;
use twinlaw_history::{FleetId, Item, Pack, Tip, WriterId, unsealed_suffix};

/// Sorts it into suffixes that do not depend on each other.
pub(super) struct Remains<'a> {
    fleet: FleetId,
    spool: &'a dyn Fn() -> Spool,
    /// The shifts and ticks, or the stretches of them that are sound.
    sealed: Vec<Salvaged>,
    /// The last of those ends on this seal, which says that more follows.
    open: Option<(WriterId, Tip)>,
    photos: Salvaged,
    runs: Salvaged,
}

impl<'a> Remains<'a> {
    pub fn new(fleet: FleetId, spool: &'a dyn Fn() -> Spool) -> Self {
        let (photos, runs) = (Salvaged::new(spool(), Some(Source::Peer)), Salvaged::new(spool(), None));
        Remains { fleet, spool, sealed: Vec::new(), open: None, photos, runs }
    }

    pub fn add_pack(&mut self, bytes: Bytes) -> Result<()> {
        let Ok(pack) = Pack::parse(bytes, self.fleet) else { return Ok(()) };
        let Some(seal) = pack.seal() else { return self.add_photos(pack.items().unwrap_or_default()) };
        let goes_on = |(writer, tip): (WriterId, Tip)| writer == seal.writer && Some(tip.id) == seal.previous;
        if !std::mem::replace(&mut self.open, seal.more.then(|| (seal.writer, seal.tip()))).is_some_and(goes_on) {
            self.sealed.push(Salvaged::new((self.spool)(), Some(Source::Peer)));
        }
        self.sealed.last_mut().expect("one was added").add(pack.head(), pack.bytes())
    }

    /// Takes the photos and the sealer's own runs from the sound frames of a damaged pack, if its head is sound.
    /// It says whether it has left runs out for want of room.
    pub fn add_frames(&mut self, packs: &Packs, position: u64, may_leave_runs: bool) -> Result<bool> {
        let Some(pack) = packs.open(LogPosition(position))? else { return Ok(false) };
        let (mut photos, mut runs) = (Vec::new(), Vec::new());
        for (number, span) in pack.head.spans().iter().enumerate() {
            let Some(frame) = packs.frame(&pack, number)? else { continue };
            for index in span.node.leaves.clone() {
                match frame.item(index) {
                    Ok(Item::Run(run)) => {
                        runs.push(Item::Foreign { run, proof: pack.head.proof(&frame, index).map(Box::new) })
                    }
                    Ok(photo @ Item::Photo(_)) => photos.push(photo),
                    _ => {}
                }
            }
        }
        let added =
            unsealed_suffix(self.fleet, runs.into_iter().map(Ok), |pack| self.runs.add(pack.head(), pack.bytes()));
        let is_left = may_leave_runs && matches!(added, Err(Error::Full(_)));
        if is_left {
            self.runs = Salvaged::new((self.spool)(), None)
        } else {
            added?
        }
        self.add_photos(photos).map(|()| is_left)
    }

    /// The rest of an unsealed pack is left out. Nothing shows whether it lacks a part of its suffix, and a peer has
    /// those lanes.
    fn add_photos(&mut self, items: Vec<Item>) -> Result<()> {
        let photos = items.into_iter().filter(|item| matches!(item, Item::Photo(_)));
        unsealed_suffix(self.fleet, photos.map(Ok), |pack| self.photos.add(pack.head(), pack.bytes()))
    }

    /// Runs without their pack are of use only to a tablet, which can seal its own again. Half a tick is never shown.
    pub fn finish(self, is_tablet: bool) -> impl Iterator<Item = Salvaged> {
        is_tablet.then_some(self.runs).into_iter().chain(self.sealed).chain([self.photos])
    }
}
