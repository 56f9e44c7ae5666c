//! Any CBOR values, with their ids and times taken out. What is left of an order is nearly the text of an earlier one.
//!
//! The text has stretches of bytes that stay as they are, each after its length and before a code for what follows it.

use super::columns::{Column, Columns, Cursors};
use super::effects::Effects;
use super::measurements::OTHER_ENTRY;
use crate::{Hash, entry, limits};
use foldhash::HashMap;

const ID_HEAD: [u8; 2] = [0x58, 0x20];
/// Starts a number of 8 bytes, which is nearly always a time.
pub(super) const LONG_HEAD: u8 = 0x1b;

const USUAL_SUBMISSION_BYTES: usize = 96;

const NEW_ID: u8 = 0xc0;
const KNOWN_ID: u8 = 0xc1;
const EFFECT: u8 = 0xc2;
const TIME: u8 = 0xc3;
const END: u8 = 0xff;

/// The size of the head that well-formed `bytes` start with, and of its string if it has one. Also the values in its array.
#[inline(always)]
fn token(bytes: &[u8]) -> (usize, usize) {
    let (len, argument) = match bytes[0] & 0x1f {
        small @ 0..24 => (1, usize::from(small)),
        width => {
            let argument = &bytes[1..=1 << (width - 24)];
            (1 + argument.len(), argument.iter().fold(0, |sum, byte| sum << 8 | usize::from(*byte)))
        }
    };
    let major = bytes[0] >> 5;
    (len + if matches!(major, 2 | 3) { argument } else { 0 }, if major == 4 { argument } else { 0 })
}

#[derive(Clone, Copy)]
enum Source {
    Known(u32),
    Effect { run: u32, step: u8 },
}

pub(super) struct Encoder {
    ids: HashMap<Hash, Source>,
    known_ids: u32,
    ids_met: u64,
    runs: u32,
    last_time: i64,
}

impl Encoder {
    pub fn new(runs: usize) -> Encoder {
        let ids = HashMap::with_capacity_and_hasher(runs + runs / 4, Default::default());
        Encoder { ids, known_ids: 0, ids_met: 0, runs: 0, last_time: 0 }
    }

    /// Later runs can name these effects by this run's place.
    pub fn end_run(&mut self, effects: Option<Effects>) {
        for (step, effect) in (0..).map_while(|step| Some((step, effects?.get(usize::from(step))?))) {
            self.ids.entry(Hash(effect.0)).or_insert(Source::Effect { run: self.runs, step });
        }
        self.runs += 1;
    }

    /// A submission that adds none to these cites no plan.
    pub fn ids_met(&self) -> u64 {
        self.ids_met
    }

    pub fn id(&mut self, out: &mut Columns, id: &[u8; 32]) {
        self.ids_met += 1;
        let next = Source::Known(self.known_ids);
        match self.ids.entry(Hash(*id)).or_insert(next) {
            Source::Known(number) if *number < self.known_ids => {
                out.byte(Column::Text, KNOWN_ID);
                return out.number(Column::Known, (*number).into());
            }
            Source::Known(_) => {
                out.byte(Column::Text, NEW_ID);
                out.raw(Column::Random, id);
            }
            source @ &mut Source::Effect { run, step } => {
                out.raw(Column::Text, &[EFFECT, step]);
                out.number(Column::Effects, (self.runs - run).into());
                *source = next;
            }
        }
        self.known_ids += 1;
    }

    /// Encodes the entry that `entries` start with, and returns the rest.
    pub fn entry<'a>(&mut self, out: &mut Columns, entries: &'a [u8]) -> &'a [u8] {
        out.byte(Column::Kinds, OTHER_ENTRY);
        self.value(out, entries)
    }

    /// The same for any value.
    pub fn value<'a>(&mut self, out: &mut Columns, bytes: &'a [u8]) -> &'a [u8] {
        let (mut copied, mut at, mut left) = (0, 0, 1);
        while left > 0 {
            let (len, inner) = token(&bytes[at..]);
            let token = &bytes[at..at + len];
            if token[0] == LONG_HEAD || token.starts_with(&ID_HEAD) {
                out.string(Column::Text, &bytes[std::mem::replace(&mut copied, at + len)..at]);
                match token.last_chunk() {
                    Some(id) => self.id(out, id),
                    None => self.time(out, i64::from_be_bytes(*token.last_chunk().expect("it has 8 bytes"))),
                }
            }
            (at, left) = (at + len, left - 1 + inner);
        }
        out.string(Column::Text, &bytes[copied..at]);
        out.byte(Column::Text, END);
        &bytes[at..]
    }

    fn time(&mut self, out: &mut Columns, time: i64) {
        out.byte(Column::Text, TIME);
        out.signed(Column::Stamps, time.wrapping_sub(std::mem::replace(&mut self.last_time, time)));
    }
}

/// A run whose effects may be named.
struct Earlier<'a> {
    part: &'a [u8],
    /// Where its submission is among the others, if it has one.
    submission: std::ops::Range<usize>,
    /// So that no order is hashed twice, however often it is named.
    effects: Option<Effects>,
}

pub(super) struct Decoder<'a> {
    ids: Vec<[u8; 32]>,
    earlier: Vec<Earlier<'a>>,
    submissions: Vec<u8>,
    last_time: i64,
}

impl<'a> Decoder<'a> {
    pub fn new(runs: usize) -> Self {
        let (ids, earlier) = (Vec::with_capacity(runs), Vec::with_capacity(runs));
        Decoder { ids, earlier, submissions: Vec::with_capacity(USUAL_SUBMISSION_BYTES * runs), last_time: 0 }
    }

    pub fn end_run(&mut self, part: &'a [u8], first_entry: &[u8]) {
        let start = self.submissions.len();
        if entry::is_order(first_entry) {
            self.submissions.extend_from_slice(first_entry);
        }
        self.earlier.push(Earlier { part, submission: start..self.submissions.len(), effects: None });
    }

    pub fn id(&mut self, from: &mut Cursors<'_>) -> Option<[u8; 32]> {
        let code = from.byte(Column::Text)?;
        self.coded_id(from, code)
    }

    fn coded_id(&mut self, from: &mut Cursors<'_>, code: u8) -> Option<[u8; 32]> {
        let id = match code {
            KNOWN_ID => return self.ids.get(from.index(Column::Known)?).copied(),
            NEW_ID => from.random()?,
            EFFECT => {
                let place = self.earlier.len().checked_sub(from.index(Column::Effects)?)?;
                let Earlier { part, submission, effects } = self.earlier.get_mut(place)?;
                if effects.is_none() {
                    *effects = Effects::of(&self.submissions[submission.clone()], part);
                }
                effects.as_ref()?.get(from.byte(Column::Text)?.into())?.0
            }
            _ => return None,
        };
        self.ids.push(id);
        Some(id)
    }

    pub fn values(&mut self, from: &mut Cursors<'_>, bytes: &mut Vec<u8>) -> Option<()> {
        while bytes.len() <= limits::ORDER_RUN_BYTES {
            from.piece(Column::Text)?.append_to(bytes);
            match from.byte(Column::Text)? {
                END => return Some(()),
                TIME => {
                    self.last_time = self.last_time.wrapping_add(from.signed(Column::Stamps)?);
                    bytes.push(LONG_HEAD);
                    bytes.extend_from_slice(&self.last_time.to_be_bytes());
                }
                code => {
                    bytes.extend_from_slice(&ID_HEAD);
                    bytes.extend_from_slice(&self.coded_id(from, code)?);
                }
            }
        }
        None
    }
}
