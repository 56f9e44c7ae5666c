pub use crate::writers::*;
pub use std::sync::Arc;
pub use twinlaw_history::*;
pub use twinlaw_store::*;

use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Characteristic, Plan};

pub const START: LogPosition = LogPosition(0);

/// Small thresholds, so that small histories meet checkpoints, merges, spilling and staging.
pub fn options() -> Options {
    let plant = Options::plant(root().fleet(), 7);
    Options {
        checkpoint_bytes: 2048,
        head_cache_bytes: 4 << 10,
        frame_cache_bytes: 12 << 10,
        large_suffix_bytes: 1500,
        inline_suffix_bytes: 0,
        ..plant
    }
}

pub fn open(disk: &MemoryDisk) -> Store {
    Store::open(Arc::new(disk.clone()), options()).unwrap()
}

pub fn fresh() -> (MemoryDisk, Store) {
    let disk = MemoryDisk::new(1);
    let store = open(&disk);
    (disk, store)
}

pub fn tablet(number: u16) -> Author {
    Author::new(Role::Tablet, number)
}

pub fn plant(number: u16) -> Author {
    Author::new(Role::Plant, number)
}

pub fn plan(name: &str) -> (PlanId, Item) {
    let (lower, upper, unit, nominal, requirement) = Default::default();
    let plan = Plan::new(vec![Characteristic {
        name: name.into(),
        required: true,
        lower,
        upper,
        unit,
        nominal,
        requirement,
        ..<_>::default()
    }])
    .unwrap();
    (plan.id(), Item::Plan(plan.to_cbor().into()))
}

pub fn unsealed(items: impl IntoIterator<Item = Item>) -> Pack {
    let mut builder = PackBuilder::default();
    items.into_iter().for_each(|item| builder.push(&item));
    builder.unsealed(root().fleet()).unwrap()
}

pub fn tip(pack: &Pack) -> Tip {
    pack.seal().unwrap().tip()
}

pub fn try_offer<'a>(store: &Store, packs: impl IntoIterator<Item = &'a Pack>) -> Result<Outcome> {
    match store.verify_packs(packs, Source::Peer) {
        Ok(suffix) => Ok(store.admit(&suffix)?.0),
        Err(Error::Refused(refusal)) => Ok(Outcome::Refused(refusal)),
        Err(Error::Missing(missing)) => Ok(Outcome::Deferred(missing)),
        Err(error) => Err(error),
    }
}

pub fn offer<'a>(store: &Store, packs: impl IntoIterator<Item = &'a Pack>) -> Outcome {
    try_offer(store, packs).unwrap()
}

#[track_caller]
pub fn admit(store: &Store, pack: &Pack) {
    assert_eq!(offer(store, [pack]), Outcome::Ready);
}

#[track_caller]
pub fn refusal<'a>(store: &Store, packs: impl IntoIterator<Item = &'a Pack>) -> Refusal {
    let before = store.snapshot().position();
    let Outcome::Refused(refusal) = offer(store, packs) else { panic!("it was not refused") };
    assert_eq!(store.snapshot().position(), before);
    refusal
}

pub fn try_settle(store: &Store) -> Result<()> {
    while store.needs_maintenance() {
        store.maintain()?;
    }
    Ok(())
}

pub fn settle(store: &Store) {
    try_settle(store).unwrap();
}

/// The last positions of a lane's runs, in log order.
pub fn lane(held: &Snapshot, part: &str) -> Result<Vec<Position>> {
    Ok(held.load(part, &held.lane(part, START)?)?.iter().map(Run::last).collect())
}

pub fn names(disk: &MemoryDisk, prefix: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
}

/// What the disk holds besides the manifest and parity, which includes heads. Each file of parity must belong to a file of a
/// log, with at most a slot for each page.
pub fn bytes_without_parity(disk: &MemoryDisk) -> u64 {
    let parity_bytes = names(disk, "parity-").into_iter().map(|name| {
        let [parity, log] = [&name, &name["parity-".len()..]].map(|name| disk.map(name).unwrap().len() as u64);
        assert!(parity <= log.div_ceil(4096) * 4368);
        parity
    });
    let head_bytes = names(disk, "").into_iter().map(|name| records_offset(&name));
    disk.used_bytes()
        - parity_bytes.chain(head_bytes).sum::<u64>()
        - disk.map("manifest").map_or(0, |it| it.len() as u64)
}

/// Overwrites eight bytes of a log, which is more than a checksum can repair, and takes the parity that could.
pub fn scribble(disk: &MemoryDisk, log: &str, position: u64) {
    disk.scribble(log, position..position + 8);
}

/// The bytes of a file of a log that follow its head.
pub fn records_in(disk: &MemoryDisk, name: &str) -> bytes::Bytes {
    disk.map(name).unwrap().slice(records_offset(name) as usize..)
}

/// Logs one batch, whose memo has this key and this many bytes.
pub fn try_log_memo(store: &Store, key: usize, size_bytes: usize) -> Result<()> {
    let (mut writer, mut value) = (store.writer(), vec![0; size_bytes]);
    fastrand::Rng::with_seed(key as u64).fill(&mut value);
    writer.memo(&key.to_le_bytes(), &value).and_then(|()| writer.commit()).map(drop)
}

pub fn has_memo(store: &Store, key: usize) -> bool {
    store.snapshot().memo(&key.to_le_bytes()).unwrap().is_some()
}

/// The chunk of an answer that brings one item.
pub fn chunk(item: &Item, author: &Enrolment, is_scattered: bool) -> Chunk {
    let (items, runs) = match item.clone() {
        Item::Foreign { run, proof } => (Vec::new(), vec![(run, proof)]),
        other => (vec![other], Vec::new()),
    };
    Chunk { items, authors: vec![author.clone(); runs.len()], body: compact::encode(&runs).bytes.into(), is_scattered }
}
