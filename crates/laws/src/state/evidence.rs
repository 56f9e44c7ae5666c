//! What a lane's patches say, before any order or plan is applied to it.

use super::calls::{Calls, Marked, Placed, Saved, Spot};
use super::companions::Companions;
use super::fixes::LastFixes;
use super::numbers::{Round, Zone};
use super::patches::RunHead;
use super::rereads::Rereads;
use super::rezoned::Rezoned;
use super::sieve::Passed;
use super::stand_ins::{STAND_IN, VALUE_STAND_IN, stated_value};
use super::statements::Statements;
use super::struck::Loads;
use super::tags::{Life, Tags};
use super::ties::Ties;
use super::written::earlier_span_ms;
use super::{ascending, span_mark};
use crate::Laws;
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use twinlaw_history::entry::{Body, Correction, Decimal, FieldsRef, Flag, Measure, Patch, Stamp, Time, Verdict};
use twinlaw_history::{EffectId, EntryId, Height, Position};

pub(crate) type IndexMap<K, V> = indexmap::IndexMap<K, V, FixedState>;
pub(crate) type IndexSet<T> = indexmap::IndexSet<T, FixedState>;

/// A lower and an upper limit.
pub(crate) type Limits = (Option<Decimal>, Option<Decimal>);

/// Stands for an absent index.
pub(crate) const NONE: u32 = u32::MAX;

/// A measurement. Its numbers index the tables of [`Evidence`].
#[derive(Debug, Clone, Copy)]
pub(crate) struct Row {
    pub position: Position,
    pub at: Time,
    pub value: Option<Decimal>,
    pub verdict: Option<Verdict>,
    pub characteristic: u32,
    /// The row of the same characteristic that was folded before this one.
    previous: u32,
    pub view: u32,
    pub gauge: u32,
    pub unit: u32,
    pub sample: u32,
    pub limits: u32,
    pub fields: u32,
    /// Kept only before schema 4, where it ties an extreme to its result.
    pub source: u32,
    /// Its index among the [`Ties`].
    pub tied: u32,
    pub is_of_schema_4: bool,
    pub has_row_mark: bool,
}

/// A correction that gives a value or a verdict.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Fix {
    pub position: Position,
    /// The height that it had before damage moved it.
    pub first_height: Height,
    pub at: Time,
    pub target: EntryId,
    pub value: Option<Decimal>,
    pub verdict: Option<Verdict>,
    pub view: u32,
    /// 0 before schema 4.
    pub number: u32,
    pub fields: u32,
}

/// All the corrections of one measurement.
#[derive(Debug, Clone, Default)]
pub(crate) struct Amendment {
    pub fixes: Vec<u32>,
    pub withdrawn: bool,
    pub greatest_number: u32,
    /// By position alone, as before laws 4, and by number first.
    pub last: [Option<LastFixes>; 2],
    /// Some fix of the measurement may come again with another rank: it is of a keyed call, or was moved and has no number.
    pub needs_lists: bool,
}

/// What one gauge measured.
#[derive(Debug, Clone, Default)]
pub(crate) struct GaugeUse {
    /// Ascending.
    pub rows: Vec<u32>,
    /// For each stretch of them with one view: that view, and their latest date.
    pub stretches: Vec<(u32, Time)>,
}

#[derive(Debug, Clone)]
pub(crate) struct Flagged {
    pub position: Position,
    pub at: Time,
    pub characteristic: u32,
    pub view: u32,
    pub code: Box<str>,
    pub text: Box<str>,
    pub reference: Option<Box<str>>,
    pub severity: Option<Box<str>>,
    pub is_a_stand_in: bool,
    /// What a stand-in leaves to the plans to judge.
    pub value: Option<Decimal>,
    pub fields: u32,
    pub is_of_schema_4: bool,
}

/// An entry that can be a finding, by its index among its kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Subject {
    Measurement(u32),
    Fix(u32),
    Flag(u32),
}

impl Subject {
    pub fn index(self) -> u32 {
        let (Subject::Measurement(index) | Subject::Fix(index) | Subject::Flag(index)) = self;
        index
    }
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Evidence {
    pub rows: Vec<Row>,
    /// Some flag has a [value](Flagged::value).
    pub has_flagged_values: bool,
    /// Most lanes are never asked for a measurement by its id, so this is built on first use.
    rows_by_id: OnceLock<HashTable<u32>>,
    /// With each one's latest row.
    pub characteristics: IndexMap<Box<str>, u32>,
    pub gauges: IndexSet<Box<str>>,
    /// The gauges, by their firm form.
    pub spellings: IndexMap<String, Vec<usize>>,
    /// By gauge.
    pub gauge_uses: Vec<GaugeUse>,
    /// Units and samples.
    labels: IndexSet<Box<str>>,
    limits: IndexSet<Limits>,
    pub(super) sources: IndexSet<Box<str>>,
    pub statements: Statements,
    /// The distinct `seen` lists of the runs.
    pub views: IndexSet<Box<[EffectId]>>,
    /// Everything in any view.
    pub mentioned: IndexSet<EffectId>,
    /// That has [`UNSURE`](super::UNSURE).
    pub is_unsure: bool,
    /// The greatest of any view.
    pub round: Round,

    pub fixes: IndexMap<EntryId, Fix>,
    /// By target, whether or not the target is here.
    pub amendments: IndexMap<EntryId, Amendment>,
    /// Each correction that is no fix, with its target.
    pub withdrawals: Vec<(EntryId, EntryId)>,
    /// Each with its patch's id.
    pub stamps: Vec<(EntryId, Stamp)>,
    pub flags: IndexMap<EntryId, Flagged>,
    pub flags_by_reference: IndexMap<Box<str>, BTreeSet<EntryId>>,

    pub tags: Tags,
    pub counters: BTreeMap<Box<str>, i128>,
    pub calls: Calls,
    pub rereads: Rereads,
    pub rezoned: Rezoned,
    pub companions: Companions,
    pub ties: Ties,
    pub loads: Loads,
    /// Only in a sifted state.
    pub passed: Passed,
    /// About how much memory all but the rows hold.
    other_bytes: usize,
}

/// What a run's header means here.
#[derive(Debug, Clone, Copy)]
pub(super) struct Origin {
    life: Life,
    view: u32,
    placed: Placed,
    zone: Zone,
    schema: u64,
}

impl Origin {
    pub fn spot(&self, position: Position, row_mark: u64) -> Spot {
        self.placed.spot(position, row_mark)
    }
}

impl Evidence {
    pub(super) fn begin(&mut self, head @ &RunHead { life, seen, schema, .. }: &RunHead<'_>) -> Origin {
        let marked = Marked::find(head);
        self.loads.begin(self.rows.len(), head, marked);
        self.place_among_rezoned(head);
        // With its mark, each keyed run would have a view of its own.
        let view = match marked {
            Some(Marked { index, .. }) => self.view(&[&seen[..index], &seen[index + 1..]].concat()),
            None => self.view(seen),
        };
        Origin { life, view, placed: self.place_run(head), zone: Zone::of(seen), schema }
    }

    fn view(&mut self, seen: &[EffectId]) -> u32 {
        let known = self.views.get_index_of(seen);
        known.unwrap_or_else(|| {
            self.other_bytes += 64 + size_of_val(seen);
            self.mentioned.extend(seen);
            self.is_unsure |= seen.contains(&super::UNSURE);
            self.round = self.round.max(Round::of(seen));
            self.views.insert_full(seen.into()).0
        }) as u32
    }

    /// Adds the span mark that a measurement's release did not write. Earlier laws do not read it.
    fn view_with_earlier_span(&mut self, view: u32, patch: &Patch<'_>) -> u32 {
        let seen = &self.views[view as usize];
        match earlier_span_ms(patch, seen) {
            0 => view,
            span_ms => self.view(&Vec::from_iter(ascending(seen.iter().copied().chain([span_mark(span_ms)])))),
        }
    }

    /// Returns the patch as a subject, if it is one.
    #[inline]
    pub(super) fn add(&mut self, position: Position, patch: &Patch<'_>, origin: &Origin) -> Option<Subject> {
        let fields = self.statements.intern(patch.fields);
        let saved = match &patch.body {
            Body::Measure(measure) => {
                let subject = self.measure(position, patch, measure, fields, origin);
                self.place_among_ties(origin.spot(position, patch.row_mark), measure);
                self.place_among_companions(&origin.life.0);
                Saved::Subject(subject)
            }
            Body::Flag(flag) => Saved::Subject(self.flag(position, patch, flag, fields, origin)),
            Body::Correct(correction) => Saved::Subject(self.correct(position, patch.at, correction, fields, origin)?),
            Body::Note { .. } => return None,
            Body::Stamp(stamp) => {
                self.other_bytes += 512;
                self.stamps.push((position.id, (**stamp).clone()));
                return None;
            }
            Body::Tag { tag } => {
                if let Some(nonce) = origin.placed.moved_from {
                    self.tags.note_moved(position.id, &(origin.life.0, nonce), origin.placed.first_height(position));
                }
                // The copies of a call lie at different heights.
                let (call, place) = origin.placed.in_call(position).filter(|_| origin.schema >= 5).unzip();
                let height = place.map_or(position.height, Height);
                Saved::Tag(self.tags.add(tag, (origin.life, call), Position { height, ..position }), position.id)
            }
            Body::Untag { tag, adds } => Saved::Untag(self.tags.remove(tag, origin.placed.saving, adds)),
            Body::Count { counter, delta } => {
                self.count(counter, *delta);
                self.calls.count(counter, *delta)
            }
        };
        self.place_patch(origin.placed, position, patch, saved);
        if let Some(subject) = saved.subject().filter(|_| patch.row_mark != 0) {
            self.place_among_rereads(subject, patch, origin.zone, origin.schema);
        }
        saved.subject()
    }

    fn count(&mut self, counter: &str, delta: i64) {
        match self.counters.get_mut(counter) {
            Some(total) => *total += i128::from(delta),
            None => {
                self.other_bytes += 64 + counter.len();
                self.counters.insert(counter.into(), delta.into());
            }
        }
    }

    #[inline]
    fn measure(
        &mut self,
        position: Position,
        patch: &Patch<'_>,
        measure: &Measure<'_>,
        fields: u32,
        origin: &Origin,
    ) -> Subject {
        let (index, at, is_of_schema_4) = (self.rows.len() as u32, patch.at, origin.schema >= 4);
        let lacks_a_span = origin.schema < 5 && measure.gauge.is_some();
        let view = if lacks_a_span { self.view_with_earlier_span(origin.view, patch) } else { origin.view };
        let characteristic = self.characteristic(measure.characteristic);
        let gauge = intern(&mut self.gauges, measure.gauge, &mut self.other_bytes);
        if gauge != NONE {
            for (index, new) in self.gauges.iter().enumerate().skip(self.gauge_uses.len()) {
                self.other_bytes += 2 * new.len() + 64;
                let spelled = self.spellings.entry(twinlaw_history::entry::firm_gauge(new));
                spelled.or_default().push(index);
            }
            self.gauge_uses.resize_with(self.gauges.len(), GaugeUse::default);
            let GaugeUse { rows, stretches } = &mut self.gauge_uses[gauge as usize];
            rows.push(index);
            match stretches.last_mut().filter(|(last_view, _)| *last_view == view) {
                Some((_, latest)) => *latest = at.max(*latest),
                None => stretches.push((view, at)),
            }
        }
        if fields != NONE {
            self.statements.note(characteristic, fields);
        }
        self.rows.push(Row {
            position,
            at,
            value: measure.value,
            verdict: measure.verdict,
            characteristic,
            previous: std::mem::replace(&mut self.characteristics[characteristic as usize], index),
            view,
            gauge,
            unit: intern(&mut self.labels, measure.unit, &mut self.other_bytes),
            sample: intern(&mut self.labels, measure.sample, &mut self.other_bytes),
            limits: match (measure.lower, measure.upper) {
                (None, None) => NONE,
                limits => self.limits.insert_full(limits).0 as u32,
            },
            fields,
            source: intern(&mut self.sources, patch.source.filter(|_| !is_of_schema_4), &mut self.other_bytes),
            tied: NONE,
            has_row_mark: patch.row_mark != 0,
            is_of_schema_4,
        });
        if let Some(table) = self.rows_by_id.get_mut() {
            index_row(table, &self.rows, index);
        }
        Subject::Measurement(index)
    }

    #[inline]
    fn characteristic(&mut self, name: &str) -> u32 {
        let known = self.characteristics.get_index_of(name);
        known.unwrap_or_else(|| {
            // With its tally.
            self.other_bytes += 128 + name.len();
            self.characteristics.insert_full(name.into(), NONE).0
        }) as u32
    }

    fn flag(
        &mut self,
        position: Position,
        patch: &Patch<'_>,
        flag: &Flag<'_>,
        fields: u32,
        origin: &Origin,
    ) -> Subject {
        self.other_bytes += 512 + flag.code.len() + flag.text.len();
        if let Some(reference) = flag.reference {
            self.flags_by_reference.entry(reference.into()).or_default().insert(position.id);
        }
        let is_a_stand_in = matches!(flag.code, STAND_IN | VALUE_STAND_IN) && patch.row_mark != 0 && origin.schema >= 5;
        let value = (is_a_stand_in && flag.code == VALUE_STAND_IN).then(|| stated_value(flag.text)).flatten();
        self.has_flagged_values |= value.is_some();
        let flagged = Flagged {
            position,
            at: patch.at,
            is_a_stand_in,
            value,
            characteristic: flag.characteristic.map_or(NONE, |name| self.characteristic(name)),
            view: origin.view,
            code: flag.code.into(),
            text: flag.text.into(),
            reference: flag.reference.map(Box::from),
            severity: flag.severity.map(Box::from),
            fields,
            is_of_schema_4: origin.schema >= 4,
        };
        Subject::Flag(self.flags.insert_full(position.id, flagged).0 as u32)
    }

    fn correct(
        &mut self,
        position: Position,
        at: Time,
        correction: &Correction<'_>,
        fields: u32,
        origin: &Origin,
    ) -> Option<Subject> {
        let Correction { target, value, verdict, number, .. } = *correction;
        self.other_bytes += 496;
        self.loads.correct(origin.life.0, position, at, correction);
        let amendment = self.amendments.entry(target).or_default();
        if correction.is_withdrawal() {
            amendment.withdrawn = true;
            self.withdrawals.push((position.id, target));
            return None;
        }
        let fix = Fix {
            position,
            first_height: origin.placed.first_height(position),
            at,
            target,
            value,
            verdict,
            view: origin.view,
            number,
            fields,
        };
        let (index, seen) = (self.fixes.insert_full(position.id, fix).0 as u32, &self.views[fix.view as usize]);
        // Only a fix that was moved is below one that it lists, or is folded before it.
        if self.mentioned.contains(&EffectId(position.id.0)) || amendment.has_any_above(&fix, seen, &self.fixes) {
            self.calls.note_repeat();
        }
        let may_come_again = origin.placed.is_of_a_call() || (origin.placed.moved_from.is_some() && number == 0);
        amendment.add(index, &fix, may_come_again || seen.binary_search(&EffectId(target.0)).is_ok());
        Some(Subject::Fix(index))
    }

    pub fn row_of(&self, id: &EntryId) -> Option<u32> {
        let table = self.rows_by_id.get_or_init(|| {
            let mut table = HashTable::with_capacity(self.rows.len());
            (0..self.rows.len() as u32).for_each(|index| index_row(&mut table, &self.rows, index));
            table
        });
        table.find(id_hash(id), |index| self.row(*index).position.id == *id).copied()
    }

    pub fn subject(&self, id: &EntryId) -> Option<Subject> {
        let flag = self.flags.get_index_of(id).map(|index| Subject::Flag(index as u32));
        flag.or_else(|| self.fixes.get_index_of(id).map(|index| Subject::Fix(index as u32)))
            .or_else(|| self.row_of(id).map(Subject::Measurement))
    }

    /// A subject's position, and what its writer saw.
    pub fn origin(&self, subject: Subject) -> (Position, u32) {
        match subject {
            Subject::Measurement(index) => (self.row(index).position, self.row(index).view),
            Subject::Fix(index) => (self.fixes[index as usize].position, self.fixes[index as usize].view),
            Subject::Flag(index) => (self.flags[index as usize].position, self.flags[index as usize].view),
        }
    }

    /// What orders the measurements of a characteristic.
    #[inline]
    pub fn rank(&self, laws: Laws, row: &Row) -> (Round, Position) {
        let has_rounds = self.round.0 > 0 && laws >= Laws::Five;
        (if has_rounds { Round::of(&self.views[row.view as usize]) } else { Round::default() }, row.position)
    }

    /// A subject's own.
    pub fn fields_of(&self, subject: Subject) -> FieldsRef<'_> {
        self.statements.get(self.field_set_of(subject))
    }

    pub(super) fn field_set_of(&self, subject: Subject) -> u32 {
        match subject {
            Subject::Measurement(index) => self.row(index).fields,
            Subject::Fix(index) => self.fixes[index as usize].fields,
            Subject::Flag(index) => self.flags[index as usize].fields,
        }
    }

    /// The measurement that a subject is, or corrects.
    pub fn measurement(&self, subject: Subject) -> Option<&Row> {
        match subject {
            Subject::Measurement(index) => Some(self.row(index)),
            Subject::Fix(index) => self.row_of(&self.fixes[index as usize].target).map(|row| self.row(row)),
            Subject::Flag(_) => None,
        }
    }

    /// The characteristic that a subject is about, if any.
    pub fn characteristic_of(&self, subject: Subject) -> Option<u32> {
        match subject {
            Subject::Flag(index) => Some(self.flags[index as usize].characteristic).filter(|index| *index != NONE),
            _ => self.measurement(subject).map(|row| row.characteristic),
        }
    }

    #[inline]
    pub fn row(&self, index: u32) -> &Row {
        &self.rows[index as usize]
    }

    pub fn rows_of(&self, characteristic: u32) -> impl Iterator<Item = u32> {
        let present = |index: u32| (index != NONE).then_some(index);
        let latest = self.characteristics[characteristic as usize];
        std::iter::successors(present(latest), move |index| present(self.row(*index).previous))
    }

    /// The tags as these laws have them.
    pub fn tags_by(&self, laws: Laws) -> Cow<'_, Tags> {
        let repeated = Vec::from_iter(self.calls.repeated_untags(laws));
        if repeated.is_empty() {
            return Cow::Borrowed(&self.tags);
        }
        let copies = |add: &EntryId| self.copies_of(laws, add).iter().filter_map(|it| it.tag_id()).collect();
        Cow::Owned(self.tags.with_each_once(laws, &repeated, copies))
    }

    pub fn name(&self, characteristic: u32) -> &str {
        self.characteristics.get_index(characteristic as usize).expect("it was interned").0
    }

    #[inline]
    pub fn label(&self, index: u32) -> Option<&str> {
        self.labels.get_index(index as usize).map(|label| &**label)
    }

    /// The index of a sample, or [`NONE`] for no sample. `None` if no measurement has it.
    pub fn sample(&self, sample: Option<&str>) -> Option<u32> {
        sample.map_or(Some(NONE), |sample| self.labels.get_index_of(sample).map(|index| index as u32))
    }

    /// A measurement's own lower and upper limits.
    #[inline]
    pub fn limits_of(&self, row: &Row) -> Limits {
        self.limits.get_index(row.limits as usize).copied().unwrap_or_default()
    }

    pub fn size_bytes(&self) -> usize {
        self.rows.capacity() * (size_of::<Row>() + 16)
            + self.gauge_uses.len() * 128
            + self.mentioned.len() * 48
            + self.limits.len() * 56
            + self.tags.size_bytes()
            + self.calls.size_bytes()
            + self.rereads.size_bytes()
            + self.rezoned.size_bytes()
            + self.companions.size_bytes()
            + self.ties.size_bytes()
            + self.loads.size_bytes()
            + self.statements.size_bytes()
            + self.other_bytes
    }
}

#[inline]
fn intern(table: &mut IndexSet<Box<str>>, text: Option<&str>, size_bytes: &mut usize) -> u32 {
    let Some(text) = text else { return NONE };
    let known = table.get_index_of(text);
    known.unwrap_or_else(|| {
        *size_bytes += 48 + text.len();
        table.insert_full(text.into()).0
    }) as u32
}

fn index_row(table: &mut HashTable<u32>, rows: &[Row], index: u32) {
    let hash = |index: &u32| id_hash(&rows[*index as usize].position.id);
    table.insert_unique(hash(&index), index, hash);
}

/// An id is a hash already.
fn id_hash(id: &EntryId) -> u64 {
    u64::from_le_bytes(*id.0.first_chunk().expect("an id has 32 bytes"))
}
