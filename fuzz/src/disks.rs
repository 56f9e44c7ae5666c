//! The files that a node reads when it starts. The layouts here are written from `crates/store/README.md`.

use crate::fixtures::*;
use crate::pieces;
use std::sync::LazyLock;
use twinlaw_history::Identity;
use twinlaw_runtime::{At, Replica, Roles};
use twinlaw_store::{Disk, MemoryDisk, read_file, records_offset, replace_file};
use xxhash_rust::xxh3::xxh3_64;

const LOGS: [&str; 3] = ["log", "shelf", "journal"];
const SMALL_FILES: [&str; 3] = ["work-list", "notes", "manifest"];
const CHUNK_BYTES: usize = 8 << 10;
const COMMIT: u8 = 3;
const MARK: u8 = 4;

/// The first byte of an input says whose disk it is.
fn owner(input: &[u8]) -> Option<(usize, &'static Identity, &[u8])> {
    let (&node, rest) = input.split_first()?;
    Some((node.into(), *[&PLANTS[0], &TABLETS[0]].get(usize::from(node))?, rest))
}

pub fn sum(bytes: &[u8], a: u64, b: u64) -> u64 {
    xxh3_64([xxh3_64(bytes), a, b].map(u64::to_le_bytes).as_flattened())
}

fn sum_bytes(kind: u8) -> usize {
    if [COMMIT, MARK].contains(&kind) { 4 } else { 8 }
}

pub fn write(disk: &MemoryDisk, name: &str, bytes: &[u8]) {
    disk.create(name).unwrap().write_at(0, bytes).unwrap();
}

pub fn names(disk: &MemoryDisk, prefix: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
}

/// Reads what a node that has opened would read first.
fn look_around(node: &Replica) {
    let _ = (node.history_hash(), node.entries(), node.changes(None, 10), node.tablet().map(|it| it.needs_seal()));
    node.store().shelf().list().iter().for_each(|shelved| _ = node.store().shelf().load(shelved.id));
}

/// Records of any kind and content, with true checksums. A tag's high four bits choose the file, and the rest the kind.
pub fn records(input: &[u8]) -> Option<()> {
    let ((_, identity, input), disk) = (owner(input)?, MemoryDisk::new(1));
    let mut logs = LOGS.map(|_| Vec::new());
    for (tag, payload) in pieces::split(input) {
        let (file, kind) = (usize::from(tag >> 4), tag & 15);
        let Some(log) = logs.get_mut(file) else {
            replace_file(&disk, SMALL_FILES[(file - LOGS.len()) % SMALL_FILES.len()], payload).unwrap();
            continue;
        };
        let (position, header) = (log.len() as u64, u32::from(kind) << 28 | payload.len() as u32);
        log.extend(header.to_le_bytes());
        for (index, chunk) in (0..).zip(payload.chunks(CHUNK_BYTES).chain(payload.is_empty().then_some(payload))) {
            log.extend(chunk);
            let sum = sum(chunk, header.into(), if kind == MARK { position } else { index });
            log.extend(&sum.to_le_bytes()[..sum_bytes(kind)]);
        }
    }
    LOGS.iter().zip(logs).for_each(|(name, log)| write(&disk, &format!("{name}.v1.{:012x}", 0), &log));
    let node = open(&disk, identity)?;
    look_around(&node);
    (node.entries() > 0).then_some(())
}

pub fn record_seeds() -> Vec<Vec<u8>> {
    let seed = |(node, disk): (u8, &MemoryDisk)| {
        let mut pieces = Vec::new();
        for (file, log) in (0..).zip(LOGS) {
            let records = |name: &String| disk.map(name).unwrap().slice(records_offset(name) as usize..);
            let bytes: Vec<u8> = names(disk, &format!("{log}.v")).iter().flat_map(records).collect();
            let mut rest = &bytes[..];
            // A log may end in zeros.
            while let Some((header, after)) = rest.split_first_chunk().filter(|(header, _)| **header != [0; 4]) {
                let (kind, len) = (header[3] >> 4, u32::from_le_bytes(*header) as usize & ((1 << 28) - 1));
                assert!(len <= CHUNK_BYTES && (kind != COMMIT || len == 8), "the fixtures' records are small");
                pieces.push((file << 4 | kind, after[..len].to_vec()));
                rest = &after[len + sum_bytes(kind)..];
            }
        }
        for (file, name) in (LOGS.len() as u8..).zip(SMALL_FILES) {
            pieces.extend(read_file(disk, name).unwrap().map(|bytes| (file << 4, bytes)));
        }
        [vec![node], pieces::join(pieces)].concat()
    };
    (0..).zip(&*DISKS).map(seed).collect()
}

/// Any checkpoint with a true checksum, over a real log and real segments.
pub fn index(input: &[u8]) -> Option<()> {
    let (node, identity, checkpoint) = owner(input)?;
    let disk = DISKS[node].snapshot();
    replace_file(&disk, "index.checkpoint", checkpoint).unwrap();
    let node = open(&disk, identity)?;
    look_around(&node);
    (node.store().recovery().replayed_bytes < node.store().snapshot().log_bytes() / 2).then_some(())
}

pub fn index_seeds() -> Vec<Vec<u8>> {
    let checkpoint = |disk| read_file(disk, "index.checkpoint").unwrap().expect("the fixtures have checkpoints");
    (0..).zip(&*DISKS).map(|(node, disk)| [vec![node], checkpoint(disk)].concat()).collect()
}

/// Changes to any files of a real disk, with nothing put right. A tag chooses the file; a piece is an offset in two
/// bytes and what to XOR in there, or with nothing after the offset, where the file ends.
///
/// The node may refuse to open or to answer. But what it does show must be what was there, at some basis.
pub fn damage(input: &[u8]) -> Option<()> {
    static SOUND: LazyLock<[std::sync::Arc<Replica>; 2]> = LazyLock::new(|| [plant(), tablet()]);
    let (which, identity, input) = owner(input)?;
    let disk = DISKS[which].snapshot();
    let names = disk.list().unwrap();
    for (tag, piece) in pieces::split(input) {
        let (name, (offset, noise)) = (&names[usize::from(tag) % names.len()], piece.split_first_chunk()?);
        let mut bytes = disk.map(name).unwrap().to_vec();
        let offset = usize::from(u16::from_le_bytes(*offset)) % (bytes.len() + 1);
        bytes.resize(if noise.is_empty() { offset } else { bytes.len().max(offset + noise.len()) }, 0);
        bytes[offset..].iter_mut().zip(noise).for_each(|(byte, noise)| *byte ^= noise);
        write(&disk, name, &bytes);
    }
    // The second start finds what the first one left.
    for _ in 0..2 {
        let node = open(&disk, identity)?;
        for part in PARTS.iter().chain(&PARTS) {
            if let Ok(reading) = node.reading(part, &At::Latest) {
                let basis = serde_json::from_slice::<serde_json::Value>(&reading).unwrap()["basis"].take();
                let at = At::Basis(basis.as_str().unwrap().parse().unwrap());
                // Unsent patches that lost what they built on have new ids.
                let is_moved = |error: twinlaw_runtime::Error| which == 1 && error.code() == "basis-not-held";
                assert!(
                    SOUND[which].reading(part, &at).map_or_else(is_moved, |sound| sound == reading),
                    "damage was served"
                );
            }
            maintain(&node);
        }
        look_around(&node);
        let _ = (node.verify(&mut |_| {}), node.tablet().map(|it| it.seal(Vec::new())));
    }
    Some(())
}

pub fn damage_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (node, disk) in (0..).zip(&*DISKS) {
        for (file, _) in (0..).zip(disk.list().unwrap()).filter(|(_, name)| !SMALL_FILES.contains(&name.as_str())) {
            seeds.extend([vec![node, file, 0, 1, 0x10], vec![node, file, 0, 2, 0xff, 0xff, 0xff]]);
        }
    }
    seeds
}
