//! Encoding 2, both ways.

use crate::fixtures::*;
use crate::pieces;
use twinlaw_history::cbor::{Codec, Reader, Writer};
use twinlaw_history::entry::Time;
use twinlaw_history::*;
use twinlaw_laws::{State, parse_patches};

/// Each piece is a run's entries. They are given several times, as a stencil needs.
pub fn pack_of(input: &[u8]) -> Option<(Vec<Run>, Pack)> {
    let header = Header { part: "P".into(), nonce: [1; 8], parents: Basis::default(), seen: Vec::new() };
    let start = RunBuilder::in_schema(PLAIN_SCHEMA, TABLETS[0].id(), &header);
    let run = |(_, entries)| Run::parse(TABLETS[0].id(), [start.bytes(), entries].concat().into()).ok();
    let runs = Vec::from_iter(pieces::split(input).filter_map(run));
    let runs = Vec::from_iter(runs.iter().cycle().take(runs.len().max(64)).cloned());
    let pack = seal_suffix(&TABLETS[0], None, runs.iter().cloned().map(Item::Run), false).unwrap().remove(0);
    (!runs.is_empty()).then_some((runs, pack))
}

pub fn seal(input: &[u8]) -> Option<()> {
    let (runs, pack) = pack_of(input)?;
    let (items, facts) = (pack.items().unwrap(), |run: &Run| (run.bytes().clone(), run.last(), run.summary().clone()));
    assert!(items.iter().filter_map(Item::run).map(facts).eq(runs.iter().map(facts)));
    Some(())
}

pub fn seal_seeds() -> Vec<Vec<u8>> {
    let entries = |part: u32| {
        let row = |row: u32| {
            let (value, clock) = (format!("{row}.{}", part.pow(5)), format!("06:1{part}:0{row}"));
            let patch = serde_json::json!({
                "kind": "measure", "part": "P", "characteristic": format!("C{row}"), "value": value, "upper": "9",
                "sample": format!("1{part}"), "at": format!("2027-01-04T{clock}Z"), "gauge": format!("G{}", part % 2),
                "source": format!("a.csv:{part}{row} ({clock})"), "fields": {"heat": "H", "lot": format!("L{part}")},
            });
            let drafts = parse_patches(patch.to_string().as_bytes()).unwrap();
            drafts[0].entry(&State::default(), Time::default()).to_cbor()
        };
        (0, (0..3).flat_map(row).collect())
    };
    vec![pieces::join((0..5).map(entries))]
}

/// Its pieces are three numbers, and the outlines and bits of a stencil and of a frame. Whatever run the frame gives must be
/// one that the scan passes, with the same summary.
pub fn expand(input: &[u8]) -> Option<()> {
    let pieces = Vec::from_iter(pieces::split(input).map(|(_, bytes)| bytes));
    let [&[lines, high, low], stencil, stencil_bits, frame, frame_bits] = pieces[..] else { return None };
    let (raw_len, mut stored, mut head) = (u16::from_be_bytes([high, low]), Vec::new(), Vec::new());
    Writer::new(&mut stored).array(4).uint(0).uint(frame.len() as u64).bytes(frame).bytes(frame_bits);
    let mut w = Writer::new(&mut head);
    w.array(4).uint(2).array(6).uint(1).put(&TABLETS[0].id()).uint(1).null().bool(false).bytes(&[0; 64]);
    w.array(1).array(4).uint(16).uint(raw_len.into()).uint(stored.len() as u64);
    w.put(&Hash::default())
        .array(1)
        .array(4)
        .uint(lines.into())
        .uint(stencil.len() as u64)
        .bytes(stencil)
        .bytes(stencil_bits);
    let pack = [&(head.len() as u64).to_cbor()[..], &head, &stored].concat();
    let pack = Pack::parse(pack.into(), ROOT.fleet()).ok()?;
    let _ = pack.skim_parts(|_| ());
    assert_eq!(pack.head().expand(&pack.head().spans()[0], &stored).ok()?.len(), usize::from(raw_len));
    // The items come before the frame's false hash is noticed.
    let visited = pack.visit::<Refusal>(|_, item| {
        item.run()
            .inspect(|run| assert_eq!(Run::parse(run.writer(), run.bytes().clone()).unwrap().summary(), run.summary()));
        Ok(())
    });
    assert!(visited.is_err());
    Some(())
}

pub fn expand_seeds() -> Vec<Vec<u8>> {
    let open = |r: &mut Reader<'_>| {
        r.array_of(4).unwrap();
        let (number, size, stored) = (r.uint().unwrap(), r.uint().unwrap(), r.bytes().unwrap());
        let outline = zstd::bulk::decompress(stored, size as usize).unwrap_or_else(|_| stored.to_vec());
        (number as u8, [outline, r.bytes().unwrap().to_vec()])
    };
    let (_, pack) = pack_of(&seal_seeds()[0]).unwrap();
    let (span, mut head) = (&pack.head().spans()[0], Reader::new(pack.bytes()));
    head.uint().and_then(|_| head.array_of(4)).unwrap();
    (0..3).try_for_each(|_| head.skip()).and_then(|()| head.array_of(1)).unwrap();
    let ((lines, stencil), (_, frame)) = (open(&mut head), open(&mut Reader::new(&pack.bytes()[span.bytes.clone()])));
    let numbers = [&[lines][..], &(span.raw_len as u16).to_be_bytes()].concat();
    vec![pieces::join([numbers].into_iter().chain(stencil).chain(frame).map(|bytes| (0, bytes)))]
}
