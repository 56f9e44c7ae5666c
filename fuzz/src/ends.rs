//! A file of the ends of dropped runs. The layout here is written from `crates/store/README.md`.

use crate::disks::{names, sum, write};
use crate::fixtures::*;
use crate::pieces;
use std::sync::{Arc, LazyLock};
use twinlaw_archive::{Archive, Format, Manifest, MemoryPlace};
use twinlaw_history::cbor::{Codec, Reader};
use twinlaw_history::entry::{Body, Entry, Patch, Time};
use twinlaw_history::*;
use twinlaw_store::{Disk, Error, MemoryDisk, NewEra, Options, Outcome, Source, Store};

const PREFIX: &str = "cache.ends.";
const SALT: u64 = 1;
const CHECKSUM_BYTES: usize = 8;
/// Their ends fill two blocks.
const LANES: usize = 60;

/// A plant that has dropped two shifts. Only the first has runs on the parts that are asked about.
struct Dropped {
    disk: MemoryDisk,
    /// Those of the first shift, two on each part.
    runs: Vec<Run>,
    /// The first drop's file, and what its checksums are tied to.
    name: String,
    context: u64,
}

fn options() -> Options {
    Options { checkpoint_bytes: 64, archive_disk_bytes: 1 << 20, ..Options::plant(ROOT.fleet(), SALT) }
}

fn tag(writer: &Identity, part: &str, parent: Option<Position>) -> Run {
    let header = Header { part: part.into(), nonce: [1; 8], parents: parent.into_iter().collect(), seen: Vec::new() };
    let mut run = RunBuilder::new(writer.id(), &header);
    run.push(&Entry::Patch(Patch::new(Time::default(), Body::Tag { tag: "rush" })));
    run.finish().unwrap()
}

fn offer(store: &Store, packs: &[Pack]) -> Result<Outcome, Error> {
    Ok(store.admit(&store.verify_packs(packs, Source::Peer)?)?.0)
}

fn drop_all(store: &Store, archive: &Archive, previous: Option<&Manifest>) -> Manifest {
    let (end, held, scratch) = (store.close().unwrap(), store.snapshot(), Arc::new(MemoryDisk::new(1)));
    let (shape, format, source) = (Default::default(), Format::Third, Source::Own);
    let era = NewEra { archive, previous, shape, format, source, held: None, scratch, options: options() };
    let era = era.write(held.packs_between(held.floor_position()..end).map(|pack| Ok(pack?.1))).unwrap();
    while store.needs_maintenance() {
        store.maintain().unwrap();
    }
    assert!(store.warm(archive, || store.raise_floor(end, &era)).unwrap());
    era
}

/// A file's blocks and its footer, each without its checksum.
fn split(file: &[u8]) -> (Vec<&[u8]>, &[u8]) {
    let (body, offset) = file.split_last_chunk().unwrap();
    let footer = &body[u32::from_le_bytes(*offset) as usize..body.len() - CHECKSUM_BYTES];
    let mut r = Reader::new(footer);
    r.array_of(3).and_then(|()| r.skip()).unwrap();
    let block = |start: &mut usize, (_, end): (u64, u32)| {
        Some(&body[std::mem::replace(start, end as usize)..end as usize - CHECKSUM_BYTES])
    };
    (Vec::decode(&mut r).unwrap().into_iter().scan(0, block).collect(), footer)
}

static DROPPED: LazyLock<Dropped> = LazyLock::new(|| {
    let (disk, archive) = (MemoryDisk::new(1), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
    let store = Store::open(Arc::new(disk.clone()), options()).unwrap();
    let firsts = (0..LANES).map(|lane| tag(&TABLETS[0], &format!("SN-{lane}"), None));
    let runs = Vec::from_iter(firsts.flat_map(|it| [it.clone(), tag(&TABLETS[0], it.part(), Some(it.last()))]));
    let (mut era, mut tip) = (None, None);
    for shift in [runs.clone(), vec![tag(&TABLETS[0], "other", None)]] {
        let packs = seal_suffix(&TABLETS[0], tip, shift.into_iter().map(Item::Run), false).unwrap();
        assert_eq!(store.warm(&archive, || offer(&store, &packs)).unwrap(), Outcome::Ready);
        (era, tip) = (Some(drop_all(&store, &archive, era.as_ref())), packs[0].tip());
    }
    // The name sets stay in the cache, so that a new run is cold only for want of ends.
    store.warm(&archive, || store.snapshot().touch_names()).unwrap();
    let [name, later] = &names(&disk, PREFIX)[..] else { panic!("each drop writes a file") };
    let later = disk.map(later).unwrap();
    let mut r = Reader::new(split(&later).1);
    let (_, mark): (u64, u64) = r.array_of(3).and_then(|()| Codec::decode(&mut r)).unwrap();
    Dropped { disk: disk.snapshot(), runs, name: name.clone(), context: mark ^ SALT }
});

/// Any blocks and footer, with true checksums. The last piece is the footer.
pub fn file(input: &[u8]) -> Option<()> {
    let (Dropped { disk, runs, name, context }, mut bytes, mut offset) = (&*DROPPED, Vec::new(), 0);
    for (_, piece) in pieces::split(input) {
        offset = bytes.len() as u32;
        bytes.extend(piece.iter().chain(&sum(piece, *context, offset.into()).to_le_bytes()));
    }
    bytes.extend(offset.to_le_bytes());
    let disk = disk.snapshot();
    write(&disk, name, &bytes);
    let store = Store::open(Arc::new(disk), options()).expect("no file of the cache keeps a plant from starting");
    let is_ready = |parent: &Run| {
        let run = tag(&TABLETS[1], parent.part(), Some(parent.last()));
        let suffix =
            store.verify_packs(&seal_suffix(&TABLETS[1], None, [Item::Run(run)], false).unwrap(), Source::Peer);
        match store.batch(&[&suffix.unwrap()]).map(|batch| batch.outcomes) {
            Ok(outcomes) => outcomes == [Outcome::Ready],
            Err(Error::Cold(_)) => false,
            Err(error) => panic!("{error}"),
        }
    };
    let asked = Vec::from_iter(runs.iter().step_by(13));
    (asked.iter().filter(|run| is_ready(run)).count() == asked.len()).then_some(())
}

pub fn seeds() -> Vec<Vec<u8>> {
    let file = DROPPED.disk.map(&DROPPED.name).unwrap();
    let (blocks, footer) = split(&file);
    assert!(blocks.len() > 1, "a look-up has to choose its block");
    vec![pieces::join(blocks.into_iter().chain([footer]).map(|piece| (0, piece.to_vec())))]
}
