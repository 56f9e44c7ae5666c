//! The vectors of encoding 2.

use crate::corrected::{released, with};
use crate::valid::{PART, measure};
use crate::world::*;
use serde_json::json;
use twinlaw_history::cbor::{Codec, Writer};
use twinlaw_history::merkle;
use twinlaw_laws::Laws;

type Vectors = Vec<(&'static str, Vec<u8>)>;

fn world() -> World {
    released(World { laws: Laws::Four, ..World::new() })
}

/// Enough rows of a timed log that a pack of them has a stencil.
fn logged() -> Vec<u8> {
    let row = |row: u32| {
        let clock = format!("09:{:02}:{:02}", row / 2, row * row % 29 + row % 2 * 30);
        let value = if row == 40 { "99.1234".into() } else { format!("12.70{:02}", row * row % 31) };
        let more = json!({
            "at": format!("2027-01-04T{clock}Z"), "source": format!("log.csv:{} (4.1.2027 {clock})", row + 2),
            "sample": format!("{}", 1 + row % 3), "gauge": format!("G-{}", row * row % 5), "fields": {"lot": format!("L{}", row / 50)},
        });
        if row == 17 { json!({"kind": "note", "text": "cleaned"}) } else { with(measure("bore", &value), more) }
    };
    let mut world = world();
    world.deliver(&Vec::from_iter((0..70).map(row)));
    world.draft(NORTH, &[PART]).sign()
}

fn cbor(write: impl FnOnce(&mut Writer<'_>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut Writer::new(&mut bytes));
    bytes
}

/// A photo of the text `<00<03<06` and so on, as a frame of 30 rows.
#[derive(Clone, Copy)]
struct Photo {
    encoding: u64,
    lines: u64,
    code: u8,
    stencil: u64,
    rows: u64,
    line: u64,
    pick: u64,
    bits: &'static [u8],
}

const PHOTO: Photo = Photo { encoding: 2, lines: 2, code: 4, stencil: 0, rows: 30, line: 2, pick: 0, bits: &[0xff; 4] };

impl Photo {
    fn export(self) -> Vec<u8> {
        let text = String::from_iter((0..30).map(|row| format!("<{:02}", 3 * row)));
        let item = cbor(|w| _ = w.array(2).uint(3).bytes(text.as_bytes()));
        let block = |number: u64, outline: Vec<u8>, bits: &[u8]| {
            cbor(|w| _ = w.array(4).uint(number).uint(outline.len() as u64).bytes(&outline).bytes(bits))
        };
        let stencil = cbor(|w| {
            w.array(2)
                .uint(0)
                .array(1)
                .array(4)
                .array(2)
                .bytes(b"<\x04")
                .bytes(&[self.code])
                .uint(self.pick)
                .uint(0)
                .uint(1);
        });
        let frame = cbor(|w| {
            w.array(7).bytes(&item[..4]).uint(1).uint(4).uint(self.rows).uint(0).uint(self.line).array(1);
            w.array(3).array(0).null().array(8).uint(3).int(-3).int(3).int(1).null().uint(0).int(0).uint(0);
        });
        let frame = block(self.stencil, frame, self.bits);
        let mut head = cbor(|w| {
            w.array(4).uint(self.encoding).null().array(1).array(4).uint(1).uint(item.len() as u64);
            w.uint(frame.len() as u64).put(&merkle::leaf(&item)).array(1);
        });
        head.extend(block(self.lines, stencil, &[]));
        let (pack, draft) = ([(head.len() as u64).to_cbor(), head, frame].concat(), world().draft(NORTH, &[PART]));
        draft.sign_over(&[&draft.suffix()[..], &(pack.len() as u32).to_be_bytes(), &pack].concat())
    }
}

pub fn valid() -> Vectors {
    vec![("stencilled-log", logged()), ("stencilled-photo", PHOTO.export())]
}

pub fn invalid() -> Vectors {
    let photos = [
        ("unknown-encoding", Photo { encoding: 99, ..PHOTO }),
        ("stencil-heavier-than-its-pack", Photo { lines: 3, ..PHOTO }),
        ("stencil-with-an-unknown-code", Photo { code: 23, ..PHOTO }),
        ("stencil-not-in-the-head", Photo { stencil: 1, ..PHOTO }),
        ("stencilled-past-the-raw-size", Photo { rows: 31, ..PHOTO }),
        ("stencil-without-that-line", Photo { line: 3, ..PHOTO }),
        ("stencil-without-that-piece", Photo { pick: 2, ..PHOTO }),
        ("stencilled-with-bits-left-over", Photo { bits: &[0xff; 5], ..PHOTO }),
    ];
    photos.map(|(name, photo)| (name, photo.export())).into()
}
