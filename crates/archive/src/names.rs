//! A name set: which parts a directory may have. It is small enough to keep at hand, so a new part costs no fetch.
//!
//! A name is taken as a *serial*, which is its last digits, and a *stem*, which is the rest. A row has the serials of one
//! stem that share their high bits. Only a stem's hash is kept, so two stems may be mistaken for each other, which costs a
//! fetch and nothing else.

use crate::table::{self, TableWriter};
use crate::{Archive, Manifest, Result};
use std::collections::BTreeMap;
use twinlaw_history::cbor::{Codec, Reader, Writer};

/// Any more might not fit in 64 bits.
const DIGITS_MAX: usize = 18;
const STEM_HASH_BYTES: usize = 5;
/// A row stands for this many serials.
pub(crate) const ROW_SERIALS: u64 = 4096;

pub(crate) struct Name {
    /// Of its row.
    pub key: Vec<u8>,
    serial: u64,
}

impl Name {
    pub fn of(part: &str) -> Name {
        let bytes = part.as_bytes();
        let end = bytes.iter().rposition(u8::is_ascii_digit).map_or(0, |last| last + 1);
        let digits = bytes[..end].iter().rev().take(DIGITS_MAX).take_while(|byte| byte.is_ascii_digit()).count();
        let serial = bytes[end - digits..end].iter().fold(0, |serial, digit| serial * 10 + u64::from(digit - b'0'));
        let mut key = bytes.to_vec();
        key[end - digits..end].fill(b'0');
        let stem = xxhash_rust::xxh3::xxh3_64(&key).to_be_bytes();
        key.clear();
        key.extend_from_slice(&stem);
        Name::under(key, serial)
    }

    /// `key` begins with the hash of a stem.
    fn under(mut key: Vec<u8>, serial: u64) -> Name {
        key.truncate(STEM_HASH_BYTES);
        Writer::new(&mut key).uint(serial / ROW_SERIALS);
        Name { key, serial }
    }

    /// Its place in its row.
    fn low(&self) -> u32 {
        (self.serial % ROW_SERIALS) as u32
    }

    /// Whether a row with its key has it.
    pub fn is_in(&self, row: &[u8]) -> Result<bool> {
        let reaching = stretches(row).find(|it| it.as_ref().map_or(true, |(_, end)| *end > self.low()));
        Ok(reaching.transpose()?.is_some_and(|(start, _)| start <= self.low()))
    }
}

/// The serials of some rows that have one key, with a bit for each. It is empty until it has any.
#[derive(Default)]
pub(crate) struct Serials(Vec<u64>);

impl Serials {
    pub fn add(&mut self, row: &[u8]) -> Result<()> {
        for stretch in stretches(row) {
            let (mut start, end) = stretch.map(|(start, end)| (start, end.min(ROW_SERIALS as u32)))?;
            self.0.resize(self.0.len().max(end.div_ceil(64) as usize), 0);
            while start < end {
                let count = (end - start).min(64 - start % 64);
                self.0[start as usize / 64] |= u64::MAX >> (64 - count) << (start % 64);
                start += count;
            }
        }
        Ok(())
    }

    pub fn has(&self, name: &Name) -> bool {
        self.0.get(name.low() as usize / 64).is_some_and(|bits| bits >> (name.low() % 64) & 1 == 1)
    }

    pub fn size_bytes(&self) -> usize {
        self.0.capacity() * size_of::<u64>()
    }
}

/// A row's serials, as starts and ends. It stores how many are absent, how many present, and so on by turns.
fn stretches(row: &[u8]) -> impl Iterator<Item = Result<(u32, u32)>> {
    let (mut r, mut end) = (Reader::new(row), 0_u32);
    std::iter::from_fn(move || {
        (!r.is_done()).then(|| {
            let start = end.saturating_add(u32::decode(&mut r)?);
            end = start.saturating_add(u32::decode(&mut r)?);
            Ok((start, end))
        })
    })
}

pub(crate) fn row(mut stretches: Vec<(u32, u32)>) -> Vec<u8> {
    stretches.sort_unstable();
    stretches.dedup_by(|next, last| (next.0 <= last.1).then(|| last.1 = last.1.max(next.1)).is_some());
    let (mut row, mut last_end) = (Vec::new(), 0);
    for (start, end) in stretches {
        Writer::new(&mut row).put(&(start - std::mem::replace(&mut last_end, end))).put(&(end - start));
    }
    row
}

pub(crate) fn union(_key: &[u8], a: &[u8], b: &[u8]) -> Result<Vec<u8>> {
    stretches(a).chain(stretches(b)).collect::<Result<_>>().map(row)
}

/// In the order of their keys.
pub(crate) fn rows<'a>(parts: impl Iterator<Item = &'a str>) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    rows_from(parts.map(|part| (Name::of(part), 1)))
}

/// Each name comes with how many serials there are from its own on.
fn rows_from(names: impl Iterator<Item = (Name, u32)>) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    let mut rows = BTreeMap::<_, Vec<_>>::new();
    for (mut name, count) in names {
        let end = name.serial + u64::from(count);
        while name.serial < end {
            let next = end.min((name.serial + 1).next_multiple_of(ROW_SERIALS));
            rows.entry(name.key.clone()).or_default().push((name.low(), name.low() + (next - name.serial) as u32));
            name = Name::under(name.key, next);
        }
    }
    rows.into_iter().map(|(key, stretches)| (key, row(stretches)))
}

impl Manifest {
    /// For measuring, since a billion real parts would take days to write. It gives the same era, whose oldest name set also
    /// claims some serials from each of these names on. That era reads as this one does, but nobody would attest it.
    pub fn claiming(&self, archive: &Archive, names: impl Iterator<Item = (String, u32)>) -> Result<Manifest> {
        let (archive, mut content) = (&archive.noting(None), (*self.content).clone());
        let writer = || TableWriter::new(archive, (self.shape(), self.format()), Vec::new());
        let claimed = writer().write(rows_from(names.map(|(first, count)| (Name::of(&first), count))))?;
        content.spans[0].names =
            table::merge(writer(), [content.spans[0].names, claimed].into_iter(), union, u64::MAX)?.0;
        content.objects.extend(archive.written()?);
        let manifest = Manifest::new(
            content,
            self.format(),
            self.adopted.as_deref().cloned().unwrap_or_default(),
            self.photos().to_vec(),
        );
        archive.put(manifest.bytes().clone())?;
        archive.written().map(|_| manifest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_union_has_exactly_the_names_of_both_sets() {
        let mut rng = fastrand::Rng::with_seed(1);
        let forms = |n: u64| [format!("SN-{n}"), format!("SN-{n:06}"), format!("{n}-é"), format!("9{n:020}")];
        let odd = ["A", "0", "é", "SN-", "SN-7-", "00"].map(str::to_owned);
        let names = Vec::from_iter((4000..4200).flat_map(forms).chain(odd).map(|name| (name, rng.u8(..4))));
        let set = |bit| rows(names.iter().filter(move |(_, sets)| sets & bit != 0).map(|(name, _)| &name[..]));
        let mut both = BTreeMap::from_iter(set(1));
        for (key, second) in set(2) {
            let first = both.entry(key).or_default();
            *first = union(&[], first, &second).unwrap();
        }
        assert_eq!(both, BTreeMap::from_iter(set(3)));
        for (name, sets) in names.iter().map(|(name, sets)| (Name::of(name), sets)) {
            assert_eq!(both.get(&name.key).is_some_and(|row| name.is_in(row).unwrap()), *sets != 0);
            let mut serials = Serials::default();
            set(1).chain(set(2)).filter(|(key, _)| *key == name.key).for_each(|(_, row)| serials.add(&row).unwrap());
            assert_eq!(serials.has(&name), *sets != 0);
        }
    }
}
