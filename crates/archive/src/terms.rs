//! What parts are found by. A directory lists the parts under each term, and so does a node's catalogue of its log.

use crate::rows::{key, topic};
use foldhash::{HashMap, HashSet};
use sha2::{Digest, Sha256};
use std::borrow::Cow;
use std::sync::Arc;
use twinlaw_history::PlanId;
use twinlaw_history::cbor::Reader;
use twinlaw_history::entry::{
    Action, Body, Disposition, Entry, Fields, FieldsRef, Labels, PlainField, STAMP_FIELD, Stamp, Submission,
    plain_gauge,
};

/// Stands for a gauge, tag, writer, field or step. Two are equal by a chance of 2^-64, which could add a part to a listing and
/// never take one away.
pub type Term = u64;

/// Every part has it.
pub const ANY_PART: Term = 0;

/// The most texts of one field that a run has terms for. A description may differ in each of a million rows.
const FIELD_TEXTS_MAX: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum TermKind {
    Gauge,
    Tag,
    Writer,
    /// These three have no name. The lane has an order with such a step, whatever its verdict.
    Hold,
    Release,
    Scrap,
    /// These two are of [`Indexing::Exact`], and nothing seeks them.
    ExactField,
    VariedExactField,
    /// The lane has a hold for the recall with this id.
    Recall,
    /// A patch has it, or an accepted step about the part, or a line of such a step's plan. See [`field_terms`].
    Field,
    /// A run gives the field with this name too many texts to have a term for each.
    VariedField,
    /// It has no name. The part may have any field, since one of its plans could not be read. Whoever seeks it
    /// also gets every part of the eras whose terms are exact.
    AnyField,
    /// The plain form of a gauge's name. See [`gauge_terms`].
    PlainGauge,
    /// It has no name, and only format 3 has it. A run of the lane [may strike](crate::may_strike).
    Strike,
}

/// Gives the fields of a plan's lines, or none if that plan is not at hand.
pub type LineFields<'a> = &'a dyn Fn(PlanId) -> Option<Arc<[Fields]>>;

/// Which terms fields and gauges get.
#[derive(Clone, Copy)]
pub enum Indexing<'a> {
    /// As in the first eras, which must be written again to the byte: one for each spelling, and none for a plan's lines.
    Exact,
    Plain(LineFields<'a>),
}

/// What a term is the hash of.
type TermName<'a> = (TermKind, Cow<'a, [u8]>);

fn field_name((name, text): (&str, &str)) -> Vec<u8> {
    [name.as_bytes(), &[0xff], text.trim_ascii().as_bytes()].concat()
}

/// A part with this field, in any spelling, has one of these. The first proves it.
pub fn field_terms(field: (&str, &str)) -> [Term; 3] {
    let PlainField { name, text } = PlainField::of(field);
    [TermKind::Field.term(field_name((&name, &text))), TermKind::VariedField.term(name), TermKind::AnyField.term("")]
}

/// A part that was measured with this gauge, in any spelling, has one of these. The first proves it.
pub fn gauge_terms(gauge: &str) -> [Term; 2] {
    [TermKind::PlainGauge.term(plain_gauge(gauge)), TermKind::AnyField.term("")]
}

impl TermKind {
    pub fn term(self, name: impl AsRef<[u8]>) -> Term {
        let hash = Sha256::new().chain_update([self as u8]).chain_update(name).finalize();
        u64::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Adds all but the writer of a run, whose entries were checked when it was admitted. It says whether each is a measurement.
pub fn note_terms<'a>(entries: &'a [u8], indexing: Indexing<'_>, names: &mut HashSet<TermName<'a>>) -> bool {
    let mut are_measurements = true;
    let (mut rest, mut stated, mut last) = (entries, Stated::default(), Labels::default());
    let decode = |rest: &mut &'a [u8]| {
        let mut r = Reader::new(rest);
        let entry = Entry::decode(&mut r).expect("history holds checked entries");
        *rest = r.rest();
        entry
    };
    while !rest.is_empty() {
        if let Some(labels) = Labels::take(&mut rest, &last) {
            if !labels.has_gauge_of(&last)
                && let Some(gauge) = labels.gauge()
                && names.insert((TermKind::Gauge, gauge.as_bytes().into()))
                && matches!(indexing, Indexing::Plain(_))
            {
                names.insert((TermKind::PlainGauge, plain_gauge(gauge).into_bytes().into()));
            }
            stated.add(labels.fields);
            last = labels;
            continue;
        }
        are_measurements = false;
        match decode(&mut rest) {
            Entry::Patch(patch) => {
                if let Body::Tag { tag } = patch.body {
                    names.insert((TermKind::Tag, tag.as_bytes().into()));
                }
                if let Body::Stamp(stamp) = &patch.body {
                    note_stamp(stamp, names);
                }
                stated.add(patch.fields);
            }
            Entry::Submission(order) => {
                note_order(
                    &order,
                    || matches!(decode(&mut rest), Entry::Receipt(it) if it.rejection.is_none()),
                    indexing,
                    names,
                );
                return false;
            }
            _ => break,
        }
    }
    stated.note(indexing, names);
    are_measurements
}

fn note_order(
    order: &Submission,
    is_accepted: impl FnOnce() -> bool,
    indexing: Indexing<'_>,
    names: &mut HashSet<TermName<'_>>,
) {
    let (mut planned, mut stamps) = (Vec::new(), Vec::new());
    let mut stated = Stated::default();
    for step in &order.steps {
        let kind = match step.action {
            Action::Hold { .. } => Some(TermKind::Hold),
            Action::HoldLot { recall, .. } => {
                names.insert((TermKind::Recall, recall.0.to_vec().into()));
                Some(TermKind::Hold)
            }
            Action::Stamp(ref stamp) => {
                stamps.push(stamp);
                None
            }
            Action::Release { .. } => Some(TermKind::Release),
            Action::Dispose { verdict: Disposition::Scrap, .. } => Some(TermKind::Scrap),
            _ => None,
        };
        names.extend(kind.map(|kind| (kind, Cow::default())));
        if step.part.is_none() {
            stated.add(step.fields.borrowed());
            if let (Action::Revise { plan, .. }, Indexing::Plain(line_fields)) = (&step.action, indexing) {
                planned.push(line_fields(*plan));
            }
        }
    }
    planned.iter().flatten().flat_map(|sets| sets.iter()).for_each(|set| stated.add(set.borrowed()));
    let lacks_a_plan = planned.contains(&None);
    if (lacks_a_plan || !stated.texts.is_empty() || !stamps.is_empty()) && is_accepted() {
        stamps.into_iter().for_each(|stamp| note_stamp(stamp, names));
        names.extend(lacks_a_plan.then_some((TermKind::AnyField, Cow::default())));
        stated.note(indexing, names);
    }
}

/// A stamp gives its part the field [`STAMP_FIELD`] for each key in its credential, so a withdrawal finds it as a lot's recall would.
fn note_stamp(stamp: &Stamp, names: &mut HashSet<TermName<'_>>) {
    // The name, and a key in lower-case hexadecimal, are their own plain forms.
    let named = stamp.says.credential.warrants().map(|warrant| field_name((STAMP_FIELD, &warrant.key_text())));
    names.extend(named.map(|name| (TermKind::Field, name.into())));
}

/// The fields of one run.
#[derive(Default)]
struct Stated<'a> {
    last: FieldsRef<'a>,
    /// By name, and at most one more than [`FIELD_TEXTS_MAX`].
    texts: HashMap<&'a [u8], Vec<&'a [u8]>>,
    /// The last name that was found to have that many.
    varied: &'a [u8],
}

impl<'a> Stated<'a> {
    #[inline(always)]
    fn add(&mut self, fields: FieldsRef<'a>) {
        if !fields.is_empty() && !fields.is(self.last) {
            self.add_other(fields);
        }
    }

    fn add_other(&mut self, fields: FieldsRef<'a>) {
        for (name, text) in fields.iter_after(std::mem::replace(&mut self.last, fields)) {
            if name == self.varied {
                continue;
            }
            let texts = self.texts.entry(name).or_default();
            if texts.len() > FIELD_TEXTS_MAX {
                self.varied = name;
            } else if !texts.contains(&text) {
                texts.push(text);
            }
        }
    }

    fn note(self, indexing: Indexing<'_>, names: &mut HashSet<TermName<'_>>) {
        let (one, varied) = match indexing {
            Indexing::Exact => (TermKind::ExactField, TermKind::VariedExactField),
            Indexing::Plain(_) => (TermKind::Field, TermKind::VariedField),
        };
        let spell = |name, text| {
            let [name, text] = [name, text].map(|it| str::from_utf8(it).expect("history holds checked entries"));
            match indexing {
                Indexing::Exact => PlainField { name: name.into(), text: text.into() },
                Indexing::Plain(_) => PlainField::of((name, text)),
            }
        };
        for (name, texts) in self.texts {
            if texts.len() > FIELD_TEXTS_MAX {
                names.insert((varied, spell(name, &[]).name.into_bytes().into()));
            } else {
                let fields = texts.into_iter().map(|text| spell(name, text));
                names.extend(fields.map(|it| (one, field_name((&it.name, &it.text)).into())));
            }
        }
    }
}

pub(crate) fn prefix(term: Term) -> Vec<u8> {
    key(topic::TERM, &[&term.to_be_bytes()])
}
