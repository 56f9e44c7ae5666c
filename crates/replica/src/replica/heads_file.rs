//! The heads of every lane that a work-list node has ever held, in a file that is read a bucket at a time.
//!
//! It is derived from the log. So it is never synced, and whatever fails a checksum is worked out again.

use std::io;
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Basis, Hash, cbor_struct};
use twinlaw_store::{Disk, File};
use xxhash_rust::xxh3::xxh3_64;

pub(super) const NAME: &str = "lane-heads";
const DRAFT: &str = "lane-heads.new";
const WRITE_BYTES: usize = 256 << 10;
const SUM_BYTES: usize = size_of::<u64>();

/// As many as the trie of a frontier has at its bottom.
pub(super) const BUCKETS: usize = 4096;

/// Lanes by the hash of their names, ascending.
pub(super) type Bucket = Vec<(Hash, Basis)>;

pub(super) fn bucket_of(key: &Hash) -> usize {
    usize::from(u16::from_be_bytes([key.0[0], key.0[1]]) >> 4)
}

/// What the heads are as of.
pub(super) struct Label {
    pub cursor: String,
    /// The parts that had unsealed runs. The journal may have been lost since.
    pub unsealed: Vec<String>,
}
cbor_struct!(Label { cursor, unsealed });

/// The file has each bucket, then a table, and last the table's offset. All but that offset is CBOR with its checksum.
pub(super) struct HeadsFile {
    file: Arc<dyn File>,
    /// Where each bucket ends.
    ends: Vec<u64>,
    pub lanes: u64,
}

fn put(value: &impl Codec, out: &mut Vec<u8>) {
    let bytes = value.to_cbor();
    out.extend(&bytes);
    out.extend(xxh3_64(&bytes).to_le_bytes());
}

fn get<T: Codec>(file: &dyn File, start: u64, end: u64) -> Option<T> {
    let mut bytes = vec![0; end.checked_sub(start)? as usize];
    file.read_at(start, &mut bytes).ok()?;
    let (bytes, sum) = bytes.split_last_chunk::<SUM_BYTES>()?;
    T::from_cbor(Some(bytes).filter(|bytes| xxh3_64(bytes).to_le_bytes() == *sum)?).ok()
}

impl HeadsFile {
    pub fn open(disk: &dyn Disk) -> Option<(HeadsFile, Label)> {
        let (file, mut offset) = (disk.open(NAME).ok()?, [0; 8]);
        let end = file.size_bytes().ok()?.checked_sub(offset.len() as u64)?;
        file.read_at(end, &mut offset).ok()?;
        let (label, (lanes, ends)): (Label, (u64, Vec<u64>)) = get(&*file, u64::from_le_bytes(offset), end)?;
        (ends.len() == BUCKETS).then_some((HeadsFile { file, ends, lanes }, label))
    }

    /// None if it is damaged.
    pub fn bucket(&self, index: usize) -> Option<Bucket> {
        get(&*self.file, index.checked_sub(1).map_or(0, |before| self.ends[before]), self.ends[index])
    }

    /// Writes a new file in place of the old one, which stays readable.
    pub fn write(
        disk: &dyn Disk,
        label: Label,
        buckets: impl Iterator<Item = Option<Bucket>>,
    ) -> io::Result<HeadsFile> {
        let fill = || {
            let (file, mut ends, mut lanes) = (disk.create(DRAFT)?, Vec::with_capacity(BUCKETS), 0);
            let (mut written_bytes, mut out) = (0, Vec::new());
            for bucket in buckets {
                let bucket = bucket.ok_or_else(|| io::Error::other("the old file is damaged"))?;
                lanes += bucket.len() as u64;
                put(&bucket, &mut out);
                ends.push(written_bytes + out.len() as u64);
                if out.len() >= WRITE_BYTES {
                    file.write_at(written_bytes, &out)?;
                    written_bytes += std::mem::take(&mut out).len() as u64;
                }
            }
            let offset = written_bytes + out.len() as u64;
            put(&(label, (lanes, ends.clone())), &mut out);
            out.extend(offset.to_le_bytes());
            file.write_at(written_bytes, &out)?;
            disk.rename(DRAFT, NAME).map(|()| HeadsFile { file, ends, lanes })
        };
        fill().inspect_err(|_| drop(disk.remove(DRAFT)))
    }
}
