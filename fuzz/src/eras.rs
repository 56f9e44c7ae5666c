//! A lane's runs in an era of format 3: a plain page, or a shift's head and frame.

use crate::fixtures::*;
use crate::pieces;
use std::sync::Arc;
use twinlaw_archive::{Archive, Blocks, Eras, ItemAt, Manifest, MemoryPlace, PackAt, Place, Proofs, Standing};
use twinlaw_history::cbor::{Codec, Writer};
use twinlaw_history::{Hash, cbor_struct};

const COPIED: u8 = 0;
const IN_SHIFT: u8 = 1;

/// A block whose sections are not compressed.
fn block(kind: u8, sections: &[&[u8]]) -> Vec<u8> {
    let mut block = vec![kind];
    sections.iter().for_each(|raw| _ = Writer::new(&mut block).uint(raw.len() as u64).bytes(raw));
    block
}

struct Reference {
    object: Hash,
    offset: u64,
    size_bytes: u64,
    hash: Hash,
}
cbor_struct!(Reference { object, offset, size_bytes, hash });

/// Makes a block an object.
fn put(place: &MemoryPlace, block: Vec<u8>) -> Reference {
    let (hash, size_bytes) = (Blocks::name_of(&block), block.len() as u64);
    place.put(&format!("objects/{hash:.2}/{hash}"), block.into()).unwrap();
    Reference { object: hash, offset: 0, size_bytes, hash }
}

/// Its pieces are a page's two sections, or a shift's head and one frame. The second one's tag is the index of a run.
pub fn lane(input: &[u8]) -> Option<()> {
    let [(kind, first), (index, second)] = Vec::from_iter(pieces::split(input))[..] else { return None };
    let (place, mut row, index) = (Arc::new(MemoryPlace::new(1)), Vec::new(), u32::from(index));
    let mut w = Writer::new(&mut row);
    w.array(5).uint(1).uint(1);
    match kind {
        COPIED => w.put(&put(&place, block(b'p', &[first, second]))).array(0).array(3).uint(0).put(&index).uint(1),
        _ => {
            w.put(&put(&place, second.to_vec())).array(0);
            w.array(3).uint(1).put(&put(&place, [b"h", first].concat())).put(&vec![index])
        }
    };
    let (key, mut leaf) = ([&b"lP\xff"[..], &[1, 0, index].map(u32::to_be_bytes).concat()].concat(), Vec::new());
    Writer::new(&mut leaf).uint(0).bytes(&key).bytes(&row);
    let (table, mut content) = (put(&place, block(b'l', &[&leaf])), Vec::new());
    let mut w = Writer::new(&mut content);
    w.uint(3).array(0).array(0).array(8).put(&ROOT.fleet()).uint(1).null().put(&twinlaw_archive::Shape::default());
    w.array(1).array(4).uint(1).uint(1).put(&table).put(&table).array(0).put(&Standing::default()).array(0);

    let (archive, blocks) = (Archive::new(vec![place]), Arc::new(Blocks::new(ROOT.fleet(), 0, 1 << 20)));
    let eras = Eras::new(Manifest::parse(block(b'm', &[&content]).into()).unwrap(), blocks.clone());
    let at = ItemAt { pack: PackAt { era: 1, index: 0 }, item: index };
    let read = |proofs| blocks.warm(&archive, || eras.open_row("P", at)).ok()??.run(at, proofs).ok()?;
    let (plain, proven) = (read(Proofs::Without), read(Proofs::With)?);
    let plain = plain.expect("a run that reads with its proof reads without");
    assert_eq!((plain.run.last(), plain.holder()), (proven.run.last(), proven.holder()));
    Some(())
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (_, pack) = crate::stencils::pack_of(&crate::stencils::seal_seeds()[0]).unwrap();
    let (span, frame) = (&pack.head().spans()[0], pack.frame(0).unwrap());
    let (head, stored) = (pack.bytes()[..span.bytes.start].to_vec(), pack.bytes()[span.bytes.clone()].to_vec());

    let (mut record, holder) = (Vec::new(), (TABLETS[0].id(), pack.tip().unwrap()));
    Writer::new(&mut record).uint(0).uint(0).put(&holder).null();
    record.extend_from_slice(frame.item(1).unwrap().run().unwrap().bytes());
    let [runs, proofs] = [record, pack.head().proof(&frame, 1).to_cbor()].map(|it| bytes::Bytes::from(it).to_cbor());
    vec![pieces::join([(COPIED, runs), (0, proofs)]), pieces::join([(IN_SHIFT, head), (1, stored)])]
}
