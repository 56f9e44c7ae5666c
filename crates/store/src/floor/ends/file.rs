//! One file of [ends](super): those of the runs in one dropped range of the log. `README.md` gives its bytes.

use super::{LaneEnds, RunEnd};
use crate::checksum::checksum;
use crate::index::{Row, bucket_of};
use crate::log::End;
use crate::{Disk, File};
use bytes::Bytes;
use std::io;
use std::sync::Arc;
use twinlaw_history::cbor::{Codec, Reader, Writer};
use twinlaw_history::cbor_struct;

pub(super) const PREFIX: &str = "cache.ends.";
/// A block ends with the first lane that takes it to this size. A look-up reads and checks one block.
const BLOCK_BYTES: usize = 1 << 10;
const CHECKSUM_BYTES: usize = 8;
/// The filter has a word for so many lanes, and then passes one other key in 200.
const LANES_PER_WORD: usize = 4;

struct Footer {
    /// The [mark](super::Floor::mark) of the floor at which the file's range begins.
    start: (u64, u64),
    /// Each block's first key, and the offset at which the block ends.
    blocks: Vec<(u64, u32)>,
    filter: Bytes,
}
cbor_struct!(Footer { start, blocks, filter });

pub(super) struct EndsFile {
    pub name: String,
    pub size_bytes: u64,
    file: Arc<dyn File>,
    /// Ties each checksum to the index's salt, and to the mark of the floor at which the file's range ends.
    context: u64,
    footer: Footer,
}

fn name_and_context(end: End, salt: u64) -> (String, u64) {
    (format!("{PREFIX}{:012x}", end.position), end.digest ^ salt)
}

/// The high bits of a key choose the word.
fn bits_of(key: u64) -> u64 {
    [0, 6, 16, 22, 28].into_iter().fold(0, |bits, shift| bits | 1 << (key >> shift & 63))
}

/// Gives the bytes from `offset` on their checksum, and returns where that ends.
fn close(bytes: &mut Vec<u8>, offset: u32, context: u64) -> io::Result<u32> {
    bytes.extend(checksum(&bytes[offset as usize..], [context, offset.into()]).to_le_bytes());
    bytes.len().try_into().map_err(io::Error::other)
}

/// The bytes of a range, less the checksum that ends it. None if they are damaged.
fn read_checked(file: &dyn File, range: std::ops::Range<u32>, context: u64) -> Option<Vec<u8>> {
    let mut bytes = vec![0; range.len()];
    file.read_at(range.start.into(), &mut bytes).ok()?;
    let (body, stored) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
    (checksum(body, [context, range.start.into()]).to_le_bytes() == *stored).then_some(())?;
    bytes.truncate(bytes.len() - CHECKSUM_BYTES);
    Some(bytes)
}

impl EndsFile {
    /// `lanes` ascend by key. Each has its sorted rows, and a height above which no run ends that was dropped before `start`.
    pub fn write(
        disk: &dyn Disk,
        [start, end]: [End; 2],
        salt: u64,
        lanes: &[(&[Row], Option<u64>)],
    ) -> io::Result<EndsFile> {
        let ((name, context), mut filter) = (name_and_context(end, salt), vec![0; lanes.len() / LANES_PER_WORD + 1]);
        let (mut bytes, mut lane, mut blocks, mut open) = (Vec::new(), Vec::new(), Vec::new(), None);
        for (index, (rows, earlier_top)) in lanes.iter().enumerate() {
            let (key, word) = (rows[0].key(), bucket_of(rows[0].key(), filter.len()));
            filter[word] |= bits_of(key);
            lane.clear();
            let (mut w, mut above) = (Writer::new(&mut lane), rows[rows.len() - 1].number());
            w.put(earlier_top).uint(above);
            for row in rows.iter().rev() {
                let fall = std::mem::replace(&mut above, row.number()) - row.number();
                w.uint(fall).uint(row.count().into()).uint(row.print());
            }
            let (first_key, offset) = *open.get_or_insert((key, bytes.len() as u32));
            Writer::new(&mut bytes).uint(key).bytes(&lane);
            if bytes.len() - offset as usize >= BLOCK_BYTES || index + 1 == lanes.len() {
                blocks.push((first_key, close(&mut bytes, offset, context)?));
                open = None;
            }
        }
        let filter = filter.into_iter().flat_map(u64::to_le_bytes).collect();
        let (footer, offset) = (Footer { start: (start.position, start.digest), blocks, filter }, bytes.len() as u32);
        bytes.extend(footer.to_cbor());
        close(&mut bytes, offset, context)?;
        bytes.extend(offset.to_le_bytes());
        let file = disk.create(&name)?;
        file.write_at(0, &bytes).and_then(|()| file.sync())?;
        Ok(EndsFile { name, size_bytes: bytes.len() as u64, file, context, footer })
    }

    /// The file whose range ends at the floor with this mark, if there is a sound one.
    pub fn open(disk: &dyn Disk, end: End, salt: u64) -> Option<EndsFile> {
        let ((name, context), mut offset) = (name_and_context(end, salt), [0; 4]);
        let file = disk.open(&name).ok()?;
        let size_bytes = file.size_bytes().ok()?;
        let footer_end = u32::try_from(size_bytes).ok()?.checked_sub(offset.len() as u32)?;
        file.read_at(footer_end.into(), &mut offset).ok()?;
        let footer_start = u32::from_le_bytes(offset);
        let footer = Footer::from_cbor(&read_checked(&*file, footer_start..footer_end, context)?).ok()?;
        // A look-up makes room for a whole block before it reads that.
        let are_within = footer.blocks.iter().all(|(_, block_end)| *block_end <= footer_start);
        (are_within && footer.start.0 < end.position).then_some(EndsFile { name, size_bytes, file, context, footer })
    }

    pub fn start(&self) -> End {
        End { position: self.footer.start.0, digest: self.footer.start.1 }
    }

    pub fn may_have(&self, key: u64) -> bool {
        let words = self.footer.filter.as_chunks().0;
        let word = words.get(bucket_of(key, words.len()));
        word.is_none_or(|word| u64::from_le_bytes(*word) & bits_of(key) == bits_of(key))
    }

    /// Adds what the file says of a lane, as far down as `lowest`. None if that is damaged, and then nothing in older files counts.
    pub fn add_lane(&self, key: u64, lowest: u64, found: &mut LaneEnds) -> Option<()> {
        let blocks = &self.footer.blocks;
        let Some(block) = blocks.partition_point(|(first, _)| *first <= key).checked_sub(1) else { return Some(()) };
        let start = block.checked_sub(1).map_or(0, |before| blocks[before].1);
        let bytes = read_checked(&*self.file, start..blocks[block].1, self.context)?;
        let mut lanes = Reader::new(&bytes);
        while !lanes.is_done() {
            let (own_key, mut r) = (lanes.uint().ok()?, Reader::new(lanes.bytes().ok()?));
            if own_key != key {
                continue;
            }
            let (earlier_top, mut height) = (Option::<u64>::decode(&mut r).ok()?, r.uint().ok()?);
            found.top = found.top.max(height);
            while !r.is_done() {
                height = height.checked_sub(r.uint().ok()?)?;
                if height < lowest {
                    break;
                }
                let first_height = height.checked_add(1)?.checked_sub(r.uint().ok()?)?;
                found.ends.push(RunEnd { height, first_height, print: r.uint().ok()? });
            }
            found.unlisted_top = found.unlisted_top.min(earlier_top.unwrap_or(u64::MAX));
            break;
        }
        Some(())
    }
}
