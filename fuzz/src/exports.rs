//! Export files, as they are and as an exporter with a real key could sign them.

use crate::fixtures::*;
use crate::pieces;
use bytes::Bytes;
use twinlaw_audit::{Claim, Dossier, Sighting, write_export};
use twinlaw_history::cbor::{Codec, Reader, Writer};
use twinlaw_history::*;
use twinlaw_runtime::{At, ExportRequest};

/// The kinds of piece.
const FILE: u8 = 0;
const CLAIM: u8 = 1;
const SIGHTINGS: u8 = 2;
const PACK: u8 = 3;
/// It goes in a pack of its own, with no compression and a true hash.
const ITEM: u8 = 4;

fn pack_of(item: &[u8]) -> Vec<u8> {
    let (mut head, len) = (Vec::new(), item.len() as u64);
    Writer::new(&mut head)
        .array(3)
        .uint(1)
        .null()
        .array(1)
        .array(4)
        .uint(1)
        .uint(len)
        .uint(len)
        .put(&merkle::leaf(item));
    framed(&[&(head.len() as u64).to_cbor(), &head, item].concat())
}

fn framed(pack: &[u8]) -> Vec<u8> {
    [&(pack.len() as u32).to_be_bytes(), pack].concat()
}

/// Each sealed pack whole, and each item of the others.
fn taken_apart(suffix: &[u8]) -> Vec<(u8, Vec<u8>)> {
    let (mut suffix, mut pieces) = (Bytes::copy_from_slice(suffix), Vec::new());
    while let Ok(bytes) = take_pack(&mut suffix) {
        let pack = Pack::parse(bytes, ROOT.fleet()).unwrap();
        if pack.seal().is_some() {
            pieces.push((PACK, pack.bytes().to_vec()));
            continue;
        }
        for span in pack.head().spans() {
            let stored = &pack.bytes()[span.bytes.clone()];
            let raw = pack.head().expand(span, stored).unwrap();
            let mut r = Reader::new(&raw);
            for _ in span.node.leaves.clone() {
                let start = r.offset();
                r.skip().unwrap();
                pieces.push((ITEM, raw[start..r.offset()].to_vec()));
            }
        }
    }
    pieces
}

pub fn uncompressed(suffix: &[u8]) -> Vec<u8> {
    taken_apart(suffix).iter().flat_map(|(tag, body)| if *tag == ITEM { pack_of(body) } else { framed(body) }).collect()
}

/// Writes every report on a dossier, and returns its reading.
pub fn explain(dossier: &Dossier) -> Vec<u8> {
    let (view, latest) = (dossier.as_exported(), dossier.view(&dossier.claim().part, None).unwrap());
    let _ = (view.summary(), view.why(), view.components(), latest.difference_from(&view), dossier.compare(dossier));
    let signed = twinlaw_history::entry::Time::saturating_from_unix_ms(dossier.claim().at_ms);
    let _ = (
        dossier.known_at(&dossier.claim().part, signed).unwrap().report(),
        dossier.confirm(&[], 1),
        view.check_original(b""),
    );
    crate::text::check_output(&view.reading(), &view.trail().flatten().collect::<Vec<_>>());
    view.reading()
}

pub fn open(input: &[u8]) -> Option<()> {
    let (mut claim, mut sightings, mut suffix) = (None, Vec::new(), Vec::new());
    for (tag, body) in pieces::split(input) {
        match tag {
            FILE => return Dossier::open(body.to_vec().into(), None).ok().map(|dossier| _ = explain(&dossier)),
            CLAIM => claim = Codec::from_cbor(body).ok(),
            SIGHTINGS => sightings = Codec::from_cbor(body).ok()?,
            PACK => suffix.extend(framed(body)),
            _ => suffix.extend(pack_of(body)),
        }
    }
    let ((at_ms, part), (basis, lanes)) = claim?;
    let file = write_export(
        &PLANTS[0],
        Claim { laws: twinlaw_laws::Laws::NEWEST, is_as_held: false, at_ms, part, basis, lanes },
        &sightings,
        &suffix,
    )
    .unwrap();
    Dossier::open(file.into(), Some(ROOT.fleet())).ok().map(|dossier| _ = explain(&dossier))
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds = |node: &twinlaw_runtime::Replica| {
        let file = node
            .export(&ExportRequest {
                part: "P".into(),
                at: At::Latest,
                photos: true,
                as_held: false,
                known_at: None,
                now_ms: NOW_MS,
            })
            .unwrap();
        let Claim { at_ms, part, basis, lanes, .. } = Dossier::open(file.clone().into(), None).unwrap().claim().clone();
        let mut rest = Bytes::copy_from_slice(&file["twinlaw export 1\n".len()..]);
        let [_, sightings] = [(); 2].map(|()| take_pack(&mut rest).unwrap());
        let sightings = Vec::<Sighting>::from_cbor(&sightings).unwrap().to_cbor();
        let start = [(CLAIM, ((at_ms, part), (basis, lanes)).to_cbor()), (SIGHTINGS, sightings)];
        [pieces::join(start.into_iter().chain(taken_apart(&rest))), pieces::join([(FILE, file)])]
    };
    [seeds(&plant()), seeds(&tablet())].concat()
}
