//! Packs of encoding 2.

use crate::fixtures::*;
use fastrand::Rng;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Body, Decimal, Entry, Fields, Measure, Patch, Time, Verdict};
use twinlaw_history::*;

/// How often, in 256, each of a measurement's fields is odd.
struct Oddity(Rng, u8);

impl Oddity {
    fn strikes(&mut self) -> bool {
        self.0.u8(..) < self.1
    }

    fn text(&mut self, usual: Option<String>) -> Option<String> {
        let (long, number) = ("7".repeat(self.0.usize(..300)), self.0.u64(..) >> self.0.u8(..64));
        let texts =
            ["", "0", "007", "µm", " (24:00:00)", "1 (23:59:59+02:00)", "(12:00:00)", &long, &format!("{number:03}")];
        if self.strikes() { self.0.choice(texts).map(String::from).filter(|_| self.0.bool()) } else { usual }
    }

    fn decimal(&mut self, usual: Option<i128>) -> Option<Decimal> {
        let odd = self.0.choice([0, 23, -25, 65_536, i64::MAX.into(), i64::MIN.into(), 1 << 100]).unwrap();
        match self.strikes() {
            true => Decimal::new(odd, self.0.u8(..=64)).filter(|_| self.0.bool()),
            false => Decimal::new(usual?, 4),
        }
    }

    fn push(&mut self, run: &mut RunBuilder, (part, row): (u32, u32), is_from_file: bool) {
        if self.strikes() && self.0.bool() {
            run.push(&note("between"));
        }
        let second = 60 * part + row;
        let odd_ms = self.0.choice([i64::MIN, -1, 0, 255, i64::MAX]).unwrap();
        let at =
            Time::saturating_from_unix_ms(if self.strikes() { odd_ms } else { (1 << 40) + 1_000 * i64::from(second) });
        let source = format!("{part}.csv:{row} (4.1.2027 07:{:02}:{:02})", second / 60 % 60, second % 60);
        let [name, by, gauge] =
            [format!("C{row}"), "ana".into(), format!("G{}", self.0.u8(..3))].map(|it| self.text(Some(it)));
        let [sample, source, lot] =
            ["2".into(), source, format!("L{part}")].map(|it| self.text(is_from_file.then_some(it)));
        let names = Vec::from_iter((0..if self.strikes() { self.0.u8(..=32) } else { 2 }).map(|it| it.to_string()));
        let fields = Fields::new(names.iter().map(|name| (&**name, lot.as_deref().unwrap_or("")))).unwrap();
        let nominal = 10_000 * i128::from(row) + 5_000_000 * i128::from(part / 16);
        let usual = [Some(nominal + self.0.i128(-99..99)), is_from_file.then_some(0), is_from_file.then_some(1 << 30)];
        let [value, lower, upper] = usual.map(|it| self.decimal(it));
        let measure = Measure {
            characteristic: name.as_deref().unwrap_or(""),
            verdict: (value.is_none() || self.strikes()).then_some(Verdict::Fail),
            further_count: if self.strikes() { self.0.u32(..999) } else { 0 },
            gauge: gauge.as_deref(),
            sample: sample.as_deref(),
            value,
            lower,
            upper,
            ..Measure::default()
        };
        let (by, source, fields) = (by.as_deref(), source.as_deref(), fields.borrowed());
        let row_mark = if self.strikes() { self.0.u64(..1 << 62) >> self.0.u8(..62) } else { 0 };
        run.push(&Entry::Patch(Patch { at, by, source, fields, row_mark, body: Body::Measure(measure) }));
    }
}

fn shift(fleet: &Fleet, oddity: &mut Oddity, (parts, rows): (u32, u32), is_from_file: bool) -> Vec<Run> {
    let run = |part| {
        let header = Header { part: format!("SN-{part}"), ..header(&[]) };
        let mut run = RunBuilder::in_schema(4, fleet.tablet.id(), &header);
        (0..rows).for_each(|row| oddity.push(&mut run, (part, row), is_from_file));
        run.finish().unwrap()
    };
    (0..parts).map(run).collect()
}

fn is_stencilled(pack: &Pack) -> bool {
    pack.head().spans().iter().any(|span| span.bytes.len() < span.raw_len && pack.bytes()[span.bytes.start] == 0x84)
}

#[test]
fn runs_come_back_to_the_byte_however_odd_their_measurements_are() {
    let (fleet, mut stencilled) = (Fleet::new(1), 0);
    for seed in 0..300 {
        let mut rng = Rng::with_seed(seed);
        // The last size has more characteristics than one stencil takes.
        let size = if seed < 297 { (rng.u32(1..40), rng.u32(1..60)) } else { (4, 3_000) };
        let (share, is_from_file) = (rng.choice([0, 2, 20, 200]).unwrap(), rng.bool());
        let runs = shift(&fleet, &mut Oddity(rng, share), size, is_from_file);
        let foreign = builder(runs.iter().cloned().map(|run| Item::Foreign { run, proof: None }));
        for pack in [sealed(&fleet.tablet, runs.iter().cloned().map(Item::Run)), foreign.unsealed(fleet.id()).unwrap()]
        {
            let (_, items) = fleet.receive(pack.bytes()).unwrap_or_else(|refusal| panic!("seed {seed}: {refusal}"));
            assert!(items.iter().filter_map(Item::run).map(Run::bytes).eq(runs.iter().map(Run::bytes)), "seed {seed}");
            stencilled += u32::from(is_stencilled(&pack));
            let mut parts = Vec::new();
            pack.skim_parts(|part| parts.push(part.to_owned())).unwrap();
            assert!(parts.iter().eq(runs.iter().map(Run::part)), "seed {seed}");
        }
    }
    assert!(stencilled > 450, "{stencilled}");
}

#[test]
fn the_parts_of_a_shift_are_read_with_no_stencil() {
    let fleet = Fleet::new(1);
    let runs = shift(&fleet, &mut Oddity(Rng::with_seed(1), 0), (64, 100), true);
    let pack = sealed(&fleet.tablet, runs.iter().cloned().map(Item::Run));
    let mut bytes = pack.bytes().to_vec();
    // Each frame now names a stencil that the pack lacks.
    pack.head().spans().iter().for_each(|span| bytes[span.bytes.start + 1] = 23);
    let (pack, mut parts) = (Pack::parse(bytes.into(), fleet.id()).unwrap(), Vec::new());
    assert!(pack.skim(|_, _, _| ()).is_err());
    pack.skim_parts(|part| parts.push(part.to_owned())).unwrap();
    assert!(parts.iter().eq(runs.iter().map(Run::part)));
}

#[test]
fn a_measurement_takes_little_more_than_its_noise() {
    let fleet = Fleet::new(1);
    for is_from_file in [false, true] {
        let runs = shift(&fleet, &mut Oddity(Rng::with_seed(1), 0), (64, 100), is_from_file);
        let bits = 8 * sealed(&fleet.tablet, runs.into_iter().map(Item::Run)).bytes().len() / 6_400;
        // A value has 8 random bits, and its gauge 2.
        assert!(bits <= if is_from_file { 22 } else { 16 }, "{bits} bits");
    }
}

#[test]
fn every_flipped_bit_of_a_stencilled_pack_is_refused_or_changes_nothing() {
    let fleet = Fleet::new(1);
    let runs = shift(&fleet, &mut Oddity(Rng::with_seed(2), 1), (8, 9), true);
    let pack = sealed(&fleet.tablet, runs.iter().cloned().map(Item::Run));
    assert!(is_stencilled(&pack));
    for flipped in flips(pack.bytes()) {
        if let Ok(items) = Pack::parse(flipped.into(), fleet.id()).and_then(|pack| pack.items()) {
            assert!(items.iter().filter_map(Item::run).map(Run::bytes).eq(runs.iter().map(Run::bytes)));
        }
    }
}

/// The bytes that a frame of `rows` rows expands to, where the first of a stencil's slots has one byte and the others none.
fn expand(lines: u32, slots: usize, rows: u32, raw_len: u32, copies: usize) -> Result<Vec<u8>, Invalid> {
    let block = |number: u32, outline: Vec<u8>| {
        cbor(|w| _ = w.array(4).put(&number).uint(outline.len() as u64).bytes(&outline).bytes(&[]))
    };
    let stencil = cbor(|w| {
        w.array(2).uint(0).array(slots);
        (0..slots).for_each(|at| _ = w.array(4).array(1).bytes(&b"x\0"[at.min(1)..]).uint(0).uint(0).uint(0));
    });
    let frame = cbor(|w| {
        w.array(7).bytes(&[]).uint(1).uint(0).put(&rows).uint(0).uint(0).array(slots);
        (0..slots).for_each(|_| _ = w.array(3).array(0).null().null());
    });
    let (stencil, frame) = (block(lines, stencil), block(0, frame));
    let mut head = cbor(|w| {
        w.array(4).uint(2).null().array(1).array(4).uint(1).put(&raw_len).uint(frame.len() as u64);
        w.put(&Hash::default()).array(copies);
    });
    head.extend(stencil.repeat(copies));
    let head = PackHead::parse(&[(head.len() as u64).to_cbor(), head].concat(), Fleet::new(1).id())?;
    Ok(head.expand(&head.spans()[0], &frame)?.into_owned())
}

#[test]
fn stencils_and_their_frames_have_limits() {
    let limit = |found| if let Err(Invalid::TooLarge { limit, .. }) = found { limit } else { 0 };
    assert_eq!(expand(1, 2, 1 << 20, 1 << 20, 256), Ok(vec![b'x'; 1 << 20]));
    assert_eq!(limit(expand(1, 2, 1 << 20, 1 << 20, 257)), 256);
    assert_eq!([31, 32].map(|lines| limit(expand(lines, 1, 1_024, 1_024, 1))), [0, 1_024]);
    assert_eq!(limit(expand(1 << 16, 1, 1, 8 << 20, 1)), 2 << 20);
    let too_many = (1 << 20) + 1;
    for (lines, slots, rows, raw_len) in [
        (0, 1, 999, 999),
        (1, 0, 999, 999),
        (1, 3, 999, 999),
        (1, 2, too_many, too_many),
        (1, 1, 998, 999),
        (1, 1, 1_000, 999),
        (1, 1, u32::MAX, 999),
    ] {
        assert_eq!(expand(lines, slots, rows, raw_len, 1), Err(Invalid::Compression), "{lines} {slots} {rows}");
    }
}
