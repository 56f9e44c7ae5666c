//! How two eras are related. A *line* is an era and all before it, and a split can give the fleet rival lines.

use crate::manifest::Span;
use crate::rows::{self, topic};
use crate::{Archive, Blocks, EraId, Eras, Error, Manifest, Record, Result, gather};
use std::cmp::Reverse;
use std::sync::Arc;
use twinlaw_history::Hash;

const CACHE_BYTES: usize = 4 << 20;

/// It uses no plant's cache, and each call may wait for a place.
pub struct Line {
    archive: Archive,
    blocks: Arc<Blocks>,
    eras: Eras,
}

/// The last number up to `end` that passes a test which all before it pass too, or 0. Mostly that is `end`.
pub fn last_passing<E>(mut end: u32, mut test: impl FnMut(u32) -> Result<bool, E>) -> Result<u32, E> {
    let (mut passed, mut next) = (0, end);
    while passed < end {
        if test(next)? {
            passed = next
        } else {
            end = next - 1
        }
        next = end - (end - passed) / 2;
    }
    Ok(passed)
}

impl Archive {
    pub fn line(&self, tip: &Manifest) -> Line {
        let blocks = Arc::new(Blocks::new(tip.fleet(), 0, CACHE_BYTES));
        Line { archive: self.clone(), eras: Eras::new(tip.clone(), blocks.clone()), blocks }
    }
}

impl Line {
    pub fn tip(&self) -> &Manifest {
        self.eras.manifest()
    }

    pub(crate) fn id_of(&self, number: u32) -> Result<Option<Hash>> {
        match self.tip().era().checked_sub(number) {
            Some(1) => Ok(self.tip().previous()),
            _ => self.blocks.warm(&self.archive, || self.eras.manifest_of(number)),
        }
    }

    /// The manifest of the era with this number, from 1 to that of the tip.
    pub fn era(&self, number: u32) -> Result<Manifest> {
        let unlisted = || Error::Format(format!("{:?} does not list era {number}", self.tip()));
        match number == self.tip().era() {
            true => Ok(self.tip().clone()),
            false => self.archive.manifest(self.id_of(number)?.ok_or_else(unlisted)?),
        }
    }

    pub fn has(&self, era: EraId) -> Result<bool> {
        Ok(self.id_of(era.number)? == Some(era.manifest))
    }

    /// The last era before format 3, or 0.
    pub(crate) fn last_old_era(&self) -> Result<u32> {
        self.blocks.warm(&self.archive, || self.eras.last_old_era())
    }

    /// The objects whose hashes begin with this byte, from the [last old era](Line::last_old_era) on and before the tip.
    pub(crate) fn listed_objects(&self, first: u8) -> Result<Vec<Hash>> {
        let object = |rest: &[u8], _: &[u8]| Ok(Hash(rows::ending(&[&[first], rest].concat())?));
        let listed = |span: &Span| self.eras.table(&span.directory).all((&[topic::OBJECT, first], &[]), &object);
        Ok(self.blocks.warm(&self.archive, || gather(self.eras.spans().iter().map(listed)))?.concat())
    }

    /// How many of its pages have runs of this part. Each era with such a run adds one or more.
    pub fn pages_of(&self, part: &str) -> Result<usize> {
        self.blocks.warm(&self.archive, || self.eras.pages(part)).map(|pages| pages.len())
    }

    /// How many of its eras are also on the line of another.
    pub fn shared_with(&self, other: EraId) -> Result<u32> {
        if self.has(other)? {
            return Ok(other.number);
        }
        let other = self.archive.line(&self.archive.manifest(other.manifest)?);
        last_passing(self.tip().era().min(other.tip().era()), |it| Ok(self.id_of(it)? == other.id_of(it)?))
    }

    /// How many of its eras a place has. A certificate counts for nothing if no place has that era's manifest.
    pub fn kept_by(&self, record: &Record) -> Result<u32> {
        let (mut tips, mut kept) = (Vec::from_iter(record.tips().map(|it| it.era)), 0);
        tips.sort_by_key(|tip| (tip.manifest != self.tip().id(), Reverse(*tip)));
        for tip in tips {
            if kept < tip.number.min(self.tip().era()) {
                kept = kept.max(Error::unless_lost(self.shared_with(tip))?.unwrap_or(0));
            }
        }
        Ok(kept)
    }

    /// Whether it has each seal of another line, and each photo of that line's that its entries cite.
    pub fn has_merged(&self, other: &Line) -> Result<bool> {
        let chains = other.tip().standing().chains.iter();
        let tips = chains.flat_map(|(writer, chain)| chain.branches.iter().map(|branch| (*writer, branch.tip)));
        let seals = || gather(tips.clone().map(|(writer, tip)| self.eras.find_seal(writer, tip)));
        let photos = || gather(self.tip().standing().wanted_photos.iter().map(|(id, _)| other.eras.photo(*id)));
        Ok(self.blocks.warm(&self.archive, seals)?.iter().all(Option::is_some)
            && other.blocks.warm(&other.archive, photos)?.iter().all(Option::is_none))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_last_passing_number_is_found() {
        for (end, last) in (0..20).flat_map(|end| (0..=end).map(move |last| (end, last))) {
            assert_eq!(super::last_passing(end, |it| Ok::<_, ()>((1..=last).contains(&it))), Ok(last));
        }
    }
}
