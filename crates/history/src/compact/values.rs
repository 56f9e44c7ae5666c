//! Any CBOR values, with their ids and times taken out. What is left of an order is nearly the text of an earlier one.

use super::Proven;
use super::columns::{Column, Columns, Cursors};
use super::measurements::OTHER_ENTRY;
use crate::cbor::{Reader, Writer};
use crate::entry::{Entry, Submission, effect_id};
use crate::{EffectId, Run, limits};
use foldhash::HashMap;

const ID_HEAD: [u8; 2] = [0x58, 0x20];
/// Starts a number of 8 bytes, which is nearly always a time.
pub(super) const LONG_HEAD: u8 = 0x1b;

const SUBMISSION_KIND: u8 = crate::entry::SUBMISSION as u8;

/// These stand in the text for what was taken out. No value of the format starts with one.
const NEW_ID: u8 = 0xc0;
const KNOWN_ID: u8 = 0xc1;
const EFFECT: u8 = 0xc2;
const TIME: u8 = 0xc3;
const END: u8 = 0xff;

/// The effects of an order's later steps are sent whole, so that a long order costs no more hashing than a short one.
const DERIVED_STEPS_MAX: usize = 4;

/// The size of the head that `bytes` start with, and of its string if it has one.
#[inline]
fn token_len(bytes: &[u8]) -> Option<usize> {
    let (first, rest) = bytes.split_first()?;
    let (extra, argument) = match first & 0x1f {
        small @ 0..24 => (0, u64::from(small)),
        width => {
            let argument = rest.get(..1 << (width - 24))?;
            (argument.len(), argument.iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte)))
        }
    };
    let string_len = if matches!(first >> 5, 2 | 3) { usize::try_from(argument).ok()? } else { 0 };
    string_len.checked_add(1 + extra).filter(|len| *len <= bytes.len())
}

/// It reads no further into the run than it must.
pub(super) fn submission_of(run: &Run) -> Option<Box<Submission>> {
    let is_order = run.count() == 2 && run.entry_bytes().get(1) == Some(&SUBMISSION_KIND);
    match is_order.then(|| run.decoded().next())?? {
        (Entry::Submission(submission), _) => Some(submission),
        _ => None,
    }
}

/// The effects of an order's first steps.
fn effects(submission: &Submission, part: &str) -> [Option<EffectId>; DERIVED_STEPS_MAX] {
    let order = submission.order_id(part);
    std::array::from_fn(|step| (step < submission.steps.len()).then(|| effect_id(&order, submission.index(step))))
}

#[derive(Clone, Copy)]
enum Source {
    Known(usize),
    Effect { run: usize, step: usize },
}

pub(super) struct Encoder {
    ids: HashMap<[u8; 32], Source>,
    known_ids: usize,
    runs: usize,
    last_time: i64,
}

impl Encoder {
    pub fn new(runs: usize) -> Encoder {
        Encoder {
            ids: HashMap::with_capacity_and_hasher(runs, Default::default()),
            known_ids: 0,
            runs: 0,
            last_time: 0,
        }
    }

    /// Later runs can name the effects of this run's `order`, in this part's lane, by its place.
    pub fn end_run(&mut self, order: Option<(&Submission, &str)>) {
        let effects = order.into_iter().flat_map(|(submission, part)| effects(submission, part));
        for (step, effect) in (0..).zip(effects.flatten()) {
            self.ids.entry(effect.0).or_insert(Source::Effect { run: self.runs, step });
        }
        self.runs += 1;
    }

    pub fn id(&mut self, out: &mut Columns, id: &[u8; 32]) {
        match self.ids.get(id).copied() {
            Some(Source::Known(number)) => {
                out.byte(Column::Text, KNOWN_ID);
                return out.number(Column::Text, number as u64);
            }
            Some(Source::Effect { run, step }) => {
                out.raw(Column::Text, &[EFFECT, step as u8]);
                out.number(Column::Effects, (self.runs - run) as u64);
            }
            None => {
                out.byte(Column::Text, NEW_ID);
                out.raw(Column::Random, id);
            }
        }
        self.ids.insert(*id, Source::Known(self.known_ids));
        self.known_ids += 1;
    }

    /// Encodes the entry that `entries` start with, and returns the rest.
    pub fn entry<'a>(&mut self, out: &mut Columns, entries: &'a [u8]) -> &'a [u8] {
        let mut r = Reader::new(entries);
        r.skip().expect("a run's entries were checked");
        out.byte(Column::Kinds, OTHER_ENTRY);
        self.values(out, &entries[..r.offset()]);
        r.rest()
    }

    pub fn values(&mut self, out: &mut Columns, bytes: &[u8]) {
        let (mut copied, mut at) = (0, 0);
        while let Some(len) = token_len(&bytes[at..]) {
            let token = &bytes[at..at + len];
            if token[0] == LONG_HEAD || token.starts_with(&ID_HEAD) {
                out.raw(Column::Text, &bytes[std::mem::replace(&mut copied, at + len)..at]);
                match token.last_chunk() {
                    Some(id) => self.id(out, id),
                    None => self.time(out, i64::from_be_bytes(*token.last_chunk().expect("it has 8 bytes"))),
                }
            }
            at += len;
        }
        out.raw(Column::Text, &bytes[copied..]);
        out.byte(Column::Text, END);
    }

    fn time(&mut self, out: &mut Columns, time: i64) {
        out.byte(Column::Text, TIME);
        out.signed(Column::Stamps, time.wrapping_sub(std::mem::replace(&mut self.last_time, time)));
    }
}

#[derive(Default)]
pub(super) struct Decoder {
    ids: Vec<[u8; 32]>,
    /// By run, so that no order is hashed twice, however often it is named.
    effects: HashMap<usize, [Option<EffectId>; DERIVED_STEPS_MAX]>,
    last_time: i64,
}

impl Decoder {
    pub fn id(&mut self, from: &mut Cursors<'_>, earlier: &[Proven]) -> Option<[u8; 32]> {
        let id = match from.byte(Column::Text)? {
            KNOWN_ID => return self.ids.get(from.index(Column::Text)?).copied(),
            NEW_ID => from.random()?,
            EFFECT => {
                let place = earlier.len().checked_sub(from.index(Column::Effects)?)?;
                let (run, _) = earlier.get(place)?;
                let effects = self
                    .effects
                    .entry(place)
                    .or_insert_with(|| submission_of(run).map_or_else(Default::default, |it| effects(&it, run.part())));
                (*effects.get(usize::from(from.byte(Column::Text)?))?)?.0
            }
            _ => return None,
        };
        self.ids.push(id);
        Some(id)
    }

    pub fn values(&mut self, from: &mut Cursors<'_>, earlier: &[Proven], bytes: &mut Vec<u8>) -> Option<()> {
        while bytes.len() <= limits::ORDER_RUN_BYTES {
            let (text, mut len) = (from.rest(Column::Text), 0);
            while !matches!(*text.get(len)?, NEW_ID..=TIME | END) {
                len += token_len(&text[len..])?;
            }
            bytes.extend_from_slice(from.raw(Column::Text, len)?);
            match text[len] {
                END => return from.byte(Column::Text).map(drop),
                TIME => {
                    self.last_time =
                        self.last_time.wrapping_add(from.byte(Column::Text).and(from.signed(Column::Stamps))?);
                    bytes.push(LONG_HEAD);
                    bytes.extend_from_slice(&self.last_time.to_be_bytes());
                }
                _ => _ = Writer::new(bytes).bytes(&self.id(from, earlier)?),
            }
        }
        None
    }
}
