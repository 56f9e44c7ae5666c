//! The parity of one file of a log, from which a lost sector is made again with no peer and no free room.
//!
//! The file is cut into blocks of one page, and those into stripes. Each stripe deals its blocks to a few groups in turn,
//! so that neighbours are in different groups. A group's *slot* has the XOR of its blocks and a checksum of each, so any
//! one of them follows from the others.
//!
//! A slot says how far it covers the file, and has a checksum of its own. So one that is behind is still of use, and one
//! that is torn is made again. It covers only committed bytes, which never change.
//!
//! The slots are in a file beside it. But if the file has a [`Head`], that has the slots of its last stripe until the stripe is full.
//! A slot that is still growing has two places, which it uses in turn, so that a power loss never tears its only copy. With
//! no head, the second is where the next stripe's slot will be.

use super::head::{Head, SIDES};
use super::tail::Stretch;
use crate::checksum::checksum;
use crate::disk::{File, PAGE_BYTES, read_or_zeros};
use std::borrow::Cow;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

const BLOCK_BYTES: u64 = PAGE_BYTES;
/// This many blocks in a row can be lost at once.
pub(super) const GROUPS: u64 = 8;
const GROUP_BLOCKS: u64 = 64;
const STRIPE_BLOCKS: u64 = GROUPS * GROUP_BLOCKS;
pub(super) const STRIPE_BYTES: u64 = STRIPE_BLOCKS * BLOCK_BYTES;
pub(super) const SLOT_BYTES: u64 = BLOCK_BYTES + 4 * GROUP_BLOCKS + 8 + 8;

/// The blocks that hold any of these bytes.
pub(super) fn blocks_of(bytes: Range<u64>) -> Range<u64> {
    bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES)
}

fn slot_of(block: u64) -> u64 {
    block / STRIPE_BLOCKS * GROUPS + block % GROUPS
}

fn place_of(block: u64) -> usize {
    (block % STRIPE_BLOCKS / GROUPS) as usize
}

fn blocks_in(slot: u64) -> impl Iterator<Item = u64> {
    (0..GROUP_BLOCKS).map(move |place| slot / GROUPS * STRIPE_BLOCKS + place * GROUPS + slot % GROUPS)
}

/// How many of a block's bytes lie before `end`.
fn length_before(block: u64, end: u64) -> usize {
    end.saturating_sub(block * BLOCK_BYTES).min(BLOCK_BYTES) as usize
}

fn block_sum(block: u64, bytes: &[u8]) -> u32 {
    checksum(bytes, [block, 0]) as u32
}

fn xor(into: &mut [u8], bytes: &[u8]) {
    into.iter_mut().zip(bytes).for_each(|(into, byte)| *into ^= byte);
}

struct Slot {
    xor: Vec<u8>,
    sums: Vec<u32>,
    /// It covers the bytes of its blocks that lie before this offset.
    end: u64,
}

impl Slot {
    fn empty() -> Slot {
        Slot { xor: vec![0; BLOCK_BYTES as usize], sums: vec![0; GROUP_BLOCKS as usize], end: 0 }
    }

    fn encode(&self, number: u64) -> Vec<u8> {
        let mut bytes = self.xor.clone();
        bytes.extend(self.sums.iter().flat_map(|sum| sum.to_le_bytes()));
        bytes.extend(self.end.to_le_bytes());
        bytes.extend(checksum(&bytes, [number, 0]).to_le_bytes());
        bytes
    }

    fn decode(bytes: &[u8], number: u64) -> Option<Slot> {
        let (body, _) =
            bytes.split_last_chunk().filter(|(body, sum)| checksum(body, [number, 0]).to_le_bytes() == **sum)?;
        let (body, end) = body.split_last_chunk()?;
        let (xor, sums) = body.split_at(BLOCK_BYTES as usize);
        let sums = sums.as_chunks().0.iter().map(|sum| u32::from_le_bytes(*sum)).collect();
        Some(Slot { xor: xor.to_vec(), sums, end: u64::from_le_bytes(*end) })
    }

    /// With its number. A head's slot may be of any stripe.
    fn decode_in_head(bytes: &[u8], group: u64) -> Option<(u64, Slot)> {
        let end = u64::from_le_bytes(*bytes[..bytes.len() - 8].last_chunk()?);
        let number = end.checked_sub(1)? / STRIPE_BYTES * GROUPS + group;
        Some((number, Slot::decode(bytes, number)?))
    }

    /// Whether it covers all of its blocks, and so will not grow.
    fn is_full(&self, number: u64) -> bool {
        blocks_in(number).last().is_some_and(|block| self.end >= (block + 1) * BLOCK_BYTES)
    }

    /// Whether a block starts with what was covered of it.
    fn agrees(&self, block: u64, bytes: &[u8]) -> bool {
        let covered = &bytes[..length_before(block, self.end)];
        covered.is_empty() || block_sum(block, covered) == self.sums[place_of(block)]
    }
}

/// The covered bytes of a damaged block, as they were written.
pub(super) struct Remade {
    pub offset: u64,
    pub bytes: Vec<u8>,
    pub changed_bits: u64,
}

impl Remade {
    fn new(block: u64, bytes: Vec<u8>, stored: &[u8]) -> Remade {
        let changed_bits = bytes.iter().zip(stored).map(|(byte, was)| u64::from((byte ^ was).count_ones())).sum();
        Remade { offset: block * BLOCK_BYTES, bytes, changed_bits }
    }
}

/// What [`Parity::extend`] works with.
pub(super) struct Extension<'a> {
    pub place: Place,
    /// Whether the disk can spare the room for a slot's second place.
    pub has_room: &'a dyn Fn() -> bool,
    /// Those of the file's bytes that are still in memory, by their offsets.
    pub written: &'a [Stretch],
    /// Durably puts a block in its place.
    pub write_back: &'a dyn Fn(Remade) -> io::Result<()>,
}

/// How far a slot covers, and its bytes.
type StoredSlot = (u64, Vec<u8>);

/// A file of a log, and its slots.
pub(super) struct Parity {
    pub data: Arc<dyn File>,
    pub head: Option<Head>,
    pub beside: Option<Arc<dyn File>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    Head,
    Beside,
}

/// Whatever is lost, or past the file's end, is zeros. Also says whether the disk failed to read any of it.
fn read_padded(file: &dyn File, offset: u64, size_bytes: usize) -> io::Result<(Vec<u8>, bool)> {
    let mut bytes = vec![0; size_bytes];
    let has_holes = match read_or_zeros(file, offset, &mut bytes) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
            let held_bytes = file.size_bytes()?.saturating_sub(offset).min(size_bytes as u64) as usize;
            bytes.fill(0);
            held_bytes > 0 && read_or_zeros(file, offset, &mut bytes[..held_bytes])?
        }
        read => read?,
    };
    Ok((bytes, has_holes))
}

/// What there is for one group: each side's slot with its number, if that is sound.
#[derive(Default)]
struct Sides([Option<(u64, Slot)>; SIDES]);

impl Sides {
    /// The side that covers less, and so can be written over.
    fn spare(&self) -> usize {
        let [first, second] = self.0.each_ref().map(|side| side.as_ref().map(|(_, slot)| slot.end));
        usize::from(second < first)
    }

    fn holding(self, number: u64) -> impl Iterator<Item = (usize, Slot)> {
        let sides = self.0.into_iter().enumerate();
        sides.filter_map(move |(side, slot)| Some((side, slot.filter(|slot| slot.0 == number)?.1)))
    }
}

impl Parity {
    fn sides(&self, number: u64) -> io::Result<Sides> {
        let Some(head) = &self.head else { return Ok(Sides::default()) };
        let bytes = head.slots(number % GROUPS)?;
        let mut sides = bytes.chunks(SLOT_BYTES as usize);
        Ok(Sides([(); SIDES].map(|()| Slot::decode_in_head(sides.next()?, number % GROUPS))))
    }

    fn sides_beside(&self, number: u64) -> io::Result<Sides> {
        let Some(file) = &self.beside else { return Ok(Sides::default()) };
        let read = |side| {
            let (bytes, _) = read_padded(&**file, Self::offset_beside(number, side), SLOT_BYTES as usize)?;
            io::Result::Ok(Slot::decode(&bytes, number))
        };
        let first = read(0)?;
        let has_second = self.head.is_none() && !first.as_ref().is_some_and(|slot| slot.is_full(number));
        let second = if has_second { read(1)? } else { None };
        Ok(Sides([first, second].map(|slot| Some((number, slot?)))))
    }

    /// The one that covers most, and its place if it has one.
    fn fullest(number: u64, in_head: Sides, beside: Sides) -> (Slot, Option<Place>) {
        let placed = |sides: Sides, place| sides.holding(number).map(move |(_, slot)| (slot, Some(place)));
        let found = placed(beside, Place::Beside).chain(placed(in_head, Place::Head));
        found.max_by_key(|(slot, _)| slot.end).unwrap_or_else(|| (Slot::empty(), None))
    }

    fn slot(&self, number: u64) -> io::Result<Slot> {
        Ok(Self::fullest(number, self.sides(number)?, self.sides_beside(number)?).0)
    }

    /// Where a side of a slot is in the file of slots.
    fn offset_beside(number: u64, side: usize) -> u64 {
        (number + side as u64 * GROUPS) * SLOT_BYTES
    }

    fn write_slot(&self, place: Place, side: usize, number: u64, slot: &Slot) -> io::Result<()> {
        match (place, &self.head, &self.beside) {
            (Place::Head, Some(head), _) => head.write_slot(number % GROUPS, side, &slot.encode(number)),
            (Place::Beside, _, Some(file)) => {
                let offset = Self::offset_beside(number, side);
                file.write_at(offset, &slot.encode(number)).inspect_err(|error| {
                    // The part that found room would pass for damage.
                    if error.kind() == ErrorKind::StorageFull {
                        let _ = file.write_at(offset, &[0; SLOT_BYTES as usize]);
                    }
                })
            }
            _ => unreachable!("a place is made before a slot is put there"),
        }
    }

    fn block(&self, block: u64, end: u64) -> io::Result<(Vec<u8>, bool)> {
        read_padded(&*self.data, block * BLOCK_BYTES, length_before(block, end))
    }

    /// As it was written, as far as `written` has that. So damage since then does not get into the parity.
    fn block_as<'a>(&self, written: &'a [Stretch], block: u64, end: u64) -> io::Result<Cow<'a, [u8]>> {
        let (start, size_bytes) = (block * BLOCK_BYTES, length_before(block, end));
        let first = written.partition_point(|(offset, bytes)| offset + bytes.len() as u64 <= start);
        let within = written[first..].iter().take_while(|(offset, _)| *offset < start + size_bytes as u64);
        let parts = within.map(|(offset, bytes)| {
            let (at, bytes) = (offset.saturating_sub(start) as usize, &bytes[start.saturating_sub(*offset) as usize..]);
            (at, &bytes[..bytes.len().min(size_bytes - at)])
        });
        if let Some((_, whole)) = parts.clone().find(|(_, part)| part.len() == size_bytes) {
            return Ok(whole.into());
        }
        let (mut bytes, _) = self.block(block, end)?;
        parts.for_each(|(at, part)| bytes[at..][..part.len()].copy_from_slice(part));
        Ok(bytes.into())
    }

    /// The file was once committed up to here, at least. No slot that can be read covers more.
    pub fn end(&self) -> io::Result<u64> {
        let in_head = self.head_slots()?.into_iter().flatten().map(|(end, _)| end).max();
        Ok(self.end_beside()?.max(in_head.unwrap_or(0)))
    }

    /// The same by the file of slots alone.
    pub fn end_beside(&self) -> io::Result<u64> {
        let size_bytes = self.beside.as_ref().map_or(Ok(0), |file| file.size_bytes())?;
        for stripe in (0..size_bytes.div_ceil(GROUPS * SLOT_BYTES)).rev() {
            let end_of = |number| Ok(Self::fullest(number, Sides::default(), self.sides_beside(number)?).0.end);
            let ends = (stripe * GROUPS..(stripe + 1) * GROUPS).map(end_of);
            if let Some(end @ 1..) = ends.collect::<io::Result<Vec<_>>>()?.into_iter().max() {
                return Ok(end);
            }
        }
        Ok(0)
    }

    /// What each place in the head has, if that is sound.
    pub fn head_slots(&self) -> io::Result<Vec<Option<StoredSlot>>> {
        let mut slots = Vec::new();
        for (head, group) in self.head.iter().cycle().zip(0..GROUPS) {
            let stored = |bytes: &[u8]| Some((Slot::decode_in_head(bytes, group)?.1.end, bytes.to_vec()));
            slots.extend(head.slots(group)?.chunks(SLOT_BYTES as usize).map(stored));
        }
        Ok(slots)
    }

    /// Covers these committed bytes, and whatever else their slots lack before them. Says whether it wrote anything.
    pub fn extend(&self, bytes: Range<u64>, how: &Extension<'_>) -> io::Result<bool> {
        let (mut blocks, mut has_written) = (blocks_of(bytes.clone()), false);
        if self.head.is_some() && how.place == Place::Beside {
            // All of a stripe's slots leave the head, also those that these bytes do not change.
            blocks.start -= blocks.start % STRIPE_BLOCKS;
        }
        for stripe in bytes.start / STRIPE_BYTES..bytes.end.div_ceil(STRIPE_BYTES) {
            let in_stripe = blocks.start.max(stripe * STRIPE_BLOCKS)..blocks.end.min((stripe + 1) * STRIPE_BLOCKS);
            let mut filled = Vec::new();
            for block in in_stripe.take(GROUPS as usize) {
                has_written |= self.extend_slot(slot_of(block), bytes.end, how, &mut filled)?;
            }
            self.vacate_second_places(&filled)?;
        }
        Ok(has_written)
    }

    /// Leaves each of these full slots durable in its first place, before the next stripe takes its second.
    fn vacate_second_places(&self, numbers: &[u64]) -> io::Result<()> {
        let Some(file) = self.beside.as_ref().filter(|_| !numbers.is_empty()) else { return Ok(()) };
        file.sync()?;
        // One that is there already gets the bytes that it has, so a torn write cannot harm it.
        numbers.iter().try_for_each(|number| self.write_slot(Place::Beside, 0, *number, &self.slot(*number)?))?;
        file.sync()
    }

    /// Adds the slot's number to `filled` if it has become full, and has used its second place beside the file.
    fn extend_slot(&self, number: u64, end: u64, how: &Extension<'_>, filled: &mut Vec<u64>) -> io::Result<bool> {
        let Extension { place, has_room, written, write_back } = *how;
        let (in_head, beside) = (self.sides(number)?, self.sides_beside(number)?);
        let [first, second] = beside.0.each_ref().map(|side| side.as_ref().map(|(_, slot)| slot.is_full(number)));
        // A slot of an earlier stripe may be made again.
        let is_free = || self.slot(number + GROUPS).map(|next| next.end == 0 && has_room());
        let spare = match place {
            Place::Head => in_head.spare(),
            Place::Beside if self.head.is_none() && (second.is_some() || is_free()?) => beside.spare(),
            Place::Beside => 0,
        };
        let (mut slot, found_in) = Self::fullest(number, in_head, beside);
        let covered = slot.end;
        for block in blocks_in(number).filter(|block| length_before(*block, covered) < length_before(*block, end)) {
            let mut bytes = self.block_as(written, block, end)?;
            // The checksum must not come to stand for damage to the part that is covered already.
            if !slot.agrees(block, &bytes)
                && let Some(sound) = self.remake_from(&slot, block)?
            {
                // A power loss may tear the slot, which is all that can restore the block so far.
                write_back(Remade::new(block, sound.clone(), &bytes))?;
                bytes.to_mut()[..sound.len()].copy_from_slice(&sound);
            }
            let known_bytes = length_before(block, covered);
            xor(&mut slot.xor[known_bytes..], &bytes[known_bytes..]);
            (slot.sums[place_of(block)], slot.end) =
                (block_sum(block, &bytes), block * BLOCK_BYTES + bytes.len() as u64);
        }
        let is_due = slot.end > covered
            || (found_in, place) == (Some(Place::Head), Place::Beside)
            || self.is_garbled(number, place, spare)?;
        if is_due {
            self.write_slot(place, spare, number, &slot)?;
        }
        if slot.is_full(number) && first != Some(true) && place == Place::Beside && (second.is_some() || spare > 0) {
            filled.push(number);
        }
        Ok(is_due)
    }

    /// Takes in bytes that are about to be written over damage. The slots may have been made from that damage, and would
    /// then bring it back. Says whether it wrote anything.
    pub fn correct(&self, offset: u64, good: &[u8]) -> io::Result<bool> {
        let mut has_written = false;
        for block in blocks_of(offset..offset + good.len() as u64) {
            let (number, start) = (slot_of(block), block * BLOCK_BYTES);
            let mut slot = self.slot(number)?;
            let corrected = |mut bytes: Vec<u8>| {
                let places = bytes.iter_mut().skip(offset.saturating_sub(start) as usize);
                places.zip(&good[start.saturating_sub(offset) as usize..]).for_each(|(byte, good)| *byte = *good);
                bytes
            };
            if slot.agrees(block, &corrected(self.block(block, slot.end)?.0)) {
                continue;
            }
            match self.remake_from(&slot, block)? {
                Some(old) => {
                    let new = corrected(old.clone());
                    [&old, &new].into_iter().for_each(|bytes| xor(&mut slot.xor, bytes));
                    slot.sums[place_of(block)] = block_sum(block, &new);
                }
                None => slot = Slot::empty(),
            }
            for (side, _) in self.sides(number)?.holding(number) {
                self.write_slot(Place::Head, side, number, &slot)?;
            }
            for (side, _) in self.sides_beside(number)?.holding(number) {
                self.write_slot(Place::Beside, side, number, &slot)?;
            }
            has_written = true;
        }
        Ok(has_written)
    }

    /// Whether a place has something that is no slot. One that has never been written, or only in part for want of room, has not.
    fn is_garbled(&self, number: u64, place: Place, side: usize) -> io::Result<bool> {
        let (offset, has_any) = (Self::offset_beside(number, side), |bytes: &[u8]| bytes.iter().any(|byte| *byte != 0));
        Ok(match (place, &self.head, &self.beside) {
            (Place::Head, Some(head), _) => (head.slots(number % GROUPS)?.chunks(SLOT_BYTES as usize).nth(side))
                .is_some_and(|bytes| has_any(bytes) && Slot::decode_in_head(bytes, number % GROUPS).is_none()),
            (Place::Beside, _, Some(file)) if offset + SLOT_BYTES <= file.size_bytes()? => {
                let ((bytes, has_holes), own) =
                    (read_padded(&**file, offset, SLOT_BYTES as usize)?, offset / SLOT_BYTES);
                let mut tenants = own.checked_sub(GROUPS).into_iter().chain([own]);
                has_holes || (has_any(&bytes) && tenants.all(|number| Slot::decode(&bytes, number).is_none()))
            }
            _ => false,
        })
    }

    /// The place of a damaged slot, among those of these bytes. Making their parity again mends it.
    pub fn damaged_place(&self, bytes: Range<u64>) -> io::Result<Option<Place>> {
        let firsts = blocks_of(bytes.clone()).filter(|block| place_of(*block) == 0);
        for number in firsts.map(slot_of) {
            let is_in_head = self.head.is_some() && number / GROUPS == bytes.end / STRIPE_BYTES;
            let (place, sides) = match &self.sides_beside(number)?.0 {
                _ if is_in_head => (Place::Head, SIDES),
                [Some((_, first)), _] if self.head.is_none() && !first.is_full(number) => (Place::Beside, SIDES),
                _ => (Place::Beside, 1),
            };
            for side in 0..sides {
                if self.is_garbled(number, place, side)? {
                    return Ok(Some(place));
                }
            }
        }
        Ok(None)
    }

    /// Whether the disk cannot read a sector among the slots of the stripes that hold these bytes.
    pub fn has_bad_slot(&self, bytes: Range<u64>) -> bool {
        let mut numbers = bytes.start / STRIPE_BYTES * GROUPS..(bytes.end.div_ceil(STRIPE_BYTES) + 1) * GROUPS;
        let is_bad = |file: &dyn File, number| {
            matches!(read_padded(file, number * SLOT_BYTES, SLOT_BYTES as usize), Ok((_, true)))
        };
        self.beside.as_ref().is_some_and(|file| numbers.any(|number| is_bad(&**file, number)))
    }

    /// None if the block is sound, is not covered, or is not the only one of its group that is damaged.
    pub fn remake(&self, block: u64) -> io::Result<Option<Remade>> {
        let slot = self.slot(slot_of(block))?;
        let (stored, has_holes) = self.block(block, slot.end)?;
        if !has_holes && slot.agrees(block, &stored) {
            return Ok(None);
        }
        Ok(self.remake_from(&slot, block)?.map(|bytes| Remade::new(block, bytes, &stored)))
    }

    fn remake_from(&self, slot: &Slot, block: u64) -> io::Result<Option<Vec<u8>>> {
        let mut bytes = slot.xor.clone();
        for other in blocks_in(slot_of(block)).filter(|other| *other != block && length_before(*other, slot.end) > 0) {
            xor(&mut bytes, &self.block(other, slot.end)?.0);
        }
        bytes.truncate(length_before(block, slot.end));
        Ok(slot.agrees(block, &bytes).then_some(bytes))
    }
}
