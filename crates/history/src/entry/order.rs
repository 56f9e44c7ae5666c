use super::limits::MAX_IDS;
use super::record::{self, Field, Maybe, Record, maybe, owned_name, owned_text, set, unless_empty};
use super::{Credential, Disposition, Fields, Needs, Stamp, Suspect, Taken, Time};
use crate::cbor::{Codec, Malformed, Reader, Writer};
use crate::{Basis, Domain, EffectId, EntryId, Hash, KeyId, OrderId, PlanId, WriterId};
use sha2::Digest;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Step {
    pub action: Action,
    /// `None` is the part of the lane that holds the step.
    pub part: Option<String>,
    pub expect: Option<Basis>,
    pub fields: Fields,
}

/// What a step asks for. `hold` and `finding` are as typed: an id in hexadecimal, or a `ref`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    Revise {
        revision: String,
        plan: PlanId,
        needs: Option<Box<Needs>>,
    },
    Hold {
        reference: String,
        text: String,
    },
    Lift {
        hold: String,
    },
    Dispose {
        finding: String,
        verdict: Disposition,
        text: Option<String>,
    },
    Void {
        what: Voided,
        text: String,
    },
    Release {
        certificate: Option<String>,
    },
    Install {
        assembly: String,
    },
    Remove {
        assembly: String,
    },
    /// Says that these adopted runs, by their last ids, are what survives of a shift or order of `writer`. Only a
    /// plant's own orders have it. There is at least one run, and they ascend.
    Piece {
        writer: WriterId,
        runs: Vec<EntryId>,
        text: String,
    },
    /// Says that a suffix which cannot be admitted no longer stops this part's release.
    Clear {
        suffix: Hash,
        text: String,
    },
    /// Begins a recall on every part. Only a gauge's can have `since`, which spares the values that are known to be older.
    Recall {
        of: Suspect,
        since: Option<Time>,
        text: String,
    },
    /// Ends each open recall of a gauge or a lot.
    EndRecall {
        of: Suspect,
        text: String,
    },
    /// Carries a lot's recall into one lane, as a hold that has the recall's id. Only a plant's own orders have it.
    HoldLot {
        lot: Fields,
        recall: EffectId,
        ended: Option<Time>,
        text: String,
    },
    /// Gives a person's word on which came first, where the history does not say.
    Resolve {
        what: Resolved,
        text: String,
    },
    Stamp(Box<Stamp>),
    /// Puts a warrant on the record. No rule reads it.
    Grant(Credential),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Resolved {
    /// When some patches were taken, against the orders that they may or may not follow. `entries` ascend. With none, the
    /// patches are those of the part's contests.
    Patches { taken: Taken, entries: Vec<EntryId> },
    /// When a recall really ended. With no time, it ended when the history says.
    End { recall: EffectId, ended: Option<Time> },
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Voided {
    /// At least one, ascending.
    Measurements(Vec<EntryId>),
    Gauge(String),
    /// Carries a recall into one lane, with its end if it has ended. Only a plant's own orders have it.
    Recalled {
        gauge: String,
        recall: EffectId,
        /// With it, an end must be one that must be seen.
        since: Option<Time>,
        end: Option<RecallEnd>,
    },
}

/// How a recall ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RecallEnd {
    /// Values that are dated before this stay void.
    pub at: Time,
    /// So do those whose writers had not seen the end. A recall that was ended under laws 2 goes by dates alone.
    pub must_be_seen: bool,
    /// How many times a person has resolved it. Such an end goes by its date too.
    pub round: u32,
}

impl RecallEnd {
    /// The end that a plant's clock gave.
    pub fn new(at: Time, must_be_seen: bool) -> RecallEnd {
        RecallEnd { at, must_be_seen, round: 0 }
    }

    pub fn resolved(at: Time, round: u32) -> RecallEnd {
        RecallEnd { at, must_be_seen: false, round }
    }

    /// Whether it rests on a plant's clock alone.
    pub fn is_in_doubt(&self) -> bool {
        !self.must_be_seen && self.round == 0
    }
}

/// The hash of an order's key and content. Each step comes with its part.
pub fn order_id<'a>(key: &str, by: &str, steps: impl ExactSizeIterator<Item = (&'a str, &'a Step)>) -> OrderId {
    let mut content = Vec::with_capacity(256);
    let mut w = Writer::new(&mut content);
    w.array(3).text(key).text(by).array(steps.len());
    steps.for_each(|(part, step)| step.write(Some(part), &mut w));
    OrderId(Domain::Order.hash(&content))
}

pub fn key_id(key: &str) -> KeyId {
    KeyId(Domain::Key.hash(key.as_bytes()))
}

/// Names what the step at `index` of an order put in force.
pub fn effect_id(order: &OrderId, index: u32) -> EffectId {
    EffectId(Domain::Effect.hasher().chain_update(order.0).chain_update(index.to_be_bytes()).finalize().into())
}

impl Action {
    /// The `kind` that users type.
    pub fn kind(&self) -> &'static str {
        const KINDS: [&str; 24] = [
            "revise",
            "hold",
            "lift",
            "dispose",
            "void",
            "release",
            "install",
            "remove",
            "piece",
            "clear",
            "recall",
            "end-recall",
            "void",
            "void",
            "void",
            "resolve",
            "recall",
            "end-recall",
            "hold",
            "recall",
            "void",
            "revise",
            "stamp",
            "grant",
        ];
        KINDS[self.number() as usize]
    }

    /// The first schema that has it.
    pub fn schema(&self) -> u64 {
        match self.number() {
            _ if matches!(self, Action::Dispose { verdict: Disposition::ReworkVerified, .. }) => 6,
            ..8 => 1,
            8..13 => 2,
            13 => 3,
            14..21 => 4,
            _ => 6,
        }
    }

    /// The assembly of an `install` or a `remove`.
    pub fn assembly(&self) -> Option<&str> {
        match self {
            Action::Install { assembly } | Action::Remove { assembly } => Some(assembly),
            _ => None,
        }
    }

    /// The recall that it carries into a lane, and that one's end.
    pub fn carried_recall(&self) -> Option<(EffectId, Option<RecallEnd>)> {
        match self {
            Action::Void { what: Voided::Recalled { recall, end, .. }, .. } => Some((*recall, *end)),
            Action::HoldLot { recall, ended, .. } => Some((*recall, ended.map(|at| RecallEnd::new(at, true)))),
            _ => None,
        }
    }

    fn number(&self) -> u64 {
        match self {
            Action::Revise { needs: None, .. } => 0,
            Action::Revise { .. } => 21,
            Action::Stamp(_) => 22,
            Action::Grant(_) => 23,
            Action::Hold { .. } => 1,
            Action::Lift { .. } => 2,
            Action::Dispose { .. } => 3,
            Action::Void { what: Voided::Recalled { since: Some(_), .. }, .. } => 20,
            Action::Void { what: Voided::Recalled { end: Some(end), .. }, .. } if end.round > 0 => 14,
            Action::Void { what: Voided::Recalled { end, .. }, .. } => {
                12 + u64::from(end.is_some_and(|end| end.must_be_seen))
            }
            Action::Void { .. } => 4,
            Action::Release { .. } => 5,
            Action::Install { .. } => 6,
            Action::Remove { .. } => 7,
            Action::Piece { .. } => 8,
            Action::Clear { .. } => 9,
            Action::Recall { of: Suspect::Lot(_), .. } => 16,
            Action::Recall { since: Some(_), .. } => 19,
            Action::Recall { .. } => 10,
            Action::EndRecall { of: Suspect::Lot(_), .. } => 17,
            Action::EndRecall { .. } => 11,
            Action::Resolve { .. } => 15,
            Action::HoldLot { .. } => 18,
        }
    }
}

impl Step {
    /// About the part of the lane that holds it, with no `expect` and no fields.
    pub fn new(action: Action) -> Step {
        Step { action, part: None, expect: None, fields: Fields::default() }
    }

    /// The first schema that has all that it says.
    pub fn schema(&self) -> u64 {
        self.action.schema().max(if self.fields.is_empty() { 1 } else { 4 })
    }

    /// The step's part, given the part of the lane that holds it.
    pub fn part_in<'a>(&'a self, lane: &'a str) -> &'a str {
        self.part.as_deref().unwrap_or(lane)
    }

    fn write(&self, part: Option<&str>, w: &mut Writer<'_>) {
        let mut write = |fields: &[&dyn Field]| {
            record::write_between(
                w,
                &[&self.action.number()],
                fields,
                &[&maybe(&part), &maybe(&self.expect), &self.fields],
            );
        };
        match &self.action {
            Action::Revise { revision, plan, needs: None } => write(&[revision, plan]),
            Action::Revise { revision, plan, needs: Some(needs) } => write(&[revision, plan, needs]),
            Action::Stamp(stamp) => write(&[stamp]),
            Action::Grant(credential) => write(&[credential]),
            Action::Hold { reference, text } => write(&[reference, text]),
            Action::Lift { hold } => write(&[hold]),
            Action::Dispose { finding, verdict, text } => write(&[finding, verdict, &maybe(text)]),
            Action::Void { what: Voided::Measurements(ids), text } => write(&[text, ids, &Maybe::<String>(None)]),
            Action::Void { what: Voided::Gauge(gauge), text } => write(&[text, &Maybe::<String>(None), gauge]),
            Action::Release { certificate } => write(&[&maybe(certificate)]),
            Action::Install { assembly } | Action::Remove { assembly } => write(&[assembly]),
            Action::Piece { writer, runs, text } => write(&[writer, runs, text]),
            Action::Clear { suffix, text } => write(&[suffix, text]),
            Action::Recall { of, since: Some(since), text } => write(&[of, text, since]),
            Action::Recall { of, text, .. } | Action::EndRecall { of, text } => write(&[of, text]),
            Action::HoldLot { lot, recall, ended, text } => write(&[text, lot, recall, &maybe(ended)]),
            Action::Resolve { what: Resolved::Patches { taken, entries }, text } => {
                write(&[text, taken, &unless_empty(entries), &Maybe::<EffectId>(None), &Maybe::<Time>(None)]);
            }
            Action::Resolve { what: Resolved::End { recall, ended }, text } => {
                write(&[text, &Maybe::<Taken>(None), &Maybe::<EntryId>(None), recall, &maybe(ended)]);
            }
            Action::Void { what: Voided::Recalled { gauge, recall, since: Some(since), end }, text } => {
                write(&[text, gauge, recall, since, &maybe(&end.map(|end| end.at))]);
            }
            Action::Void { what: Voided::Recalled { gauge, recall, end: Some(end), .. }, text } if end.round > 0 => {
                write(&[text, gauge, recall, &end.at, &end.round]);
            }
            Action::Void { what: Voided::Recalled { gauge, recall, end, .. }, text } => {
                write(&[text, gauge, recall, &maybe(&end.map(|end| end.at))]);
            }
        }
    }
}

fn suspect(f: &mut Record<'_, '_>, is_a_lot: bool) -> Result<Suspect, Malformed> {
    if is_a_lot { f.required(Fields::read_owned).map(Suspect::Lot) } else { f.required(owned_name).map(Suspect::Gauge) }
}

impl Resolved {
    fn read(f: &mut Record<'_, '_>) -> Result<Resolved, Malformed> {
        let (taken, entries) = (f.optional(Taken::decode)?, f.optional(|r| set(r, MAX_IDS))?);
        match (taken, entries, f.optional(EffectId::decode)?, f.optional(Time::decode)?) {
            (Some(taken), entries, None, None) if entries.as_ref().is_none_or(|ids| !ids.is_empty()) => {
                Ok(Resolved::Patches { taken, entries: entries.unwrap_or_default() })
            }
            (None, None, Some(recall), ended) => Ok(Resolved::End { recall, ended }),
            _ => Err(f.expected("a resolve of either patches or a recall")),
        }
    }
}

impl Codec for Step {
    fn encode(&self, w: &mut Writer<'_>) {
        self.write(self.part.as_deref(), w);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        let mut f = Record::open(r)?;
        let action = match f.required(Reader::uint)? {
            kind @ (0 | 21) => Action::Revise {
                revision: f.required(owned_name)?,
                plan: f.required(PlanId::decode)?,
                needs: (kind == 21).then(|| f.required(Codec::decode)).transpose()?,
            },
            22 => Action::Stamp(f.required(Codec::decode)?),
            23 => Action::Grant(f.required(Codec::decode)?),
            1 => Action::Hold { reference: f.required(owned_name)?, text: f.required(owned_text)? },
            2 => Action::Lift { hold: f.required(owned_name)? },
            3 => Action::Dispose {
                finding: f.required(owned_name)?,
                verdict: f.required(Disposition::decode)?,
                text: f.optional(owned_text)?,
            },
            4 => Action::Void {
                text: f.required(owned_text)?,
                what: match (f.optional(|r| set(r, MAX_IDS))?, f.optional(owned_name)?) {
                    (Some(ids), None) if !ids.is_empty() => Voided::Measurements(ids),
                    (None, Some(gauge)) => Voided::Gauge(gauge),
                    _ => return Err(f.expected("a void of either measurements or a gauge")),
                },
            },
            5 => Action::Release { certificate: f.optional(owned_name)? },
            6 => Action::Install { assembly: f.required(owned_name)? },
            7 => Action::Remove { assembly: f.required(owned_name)? },
            8 => Action::Piece {
                writer: f.required(WriterId::decode)?,
                runs: f.required(|r| match set(r, MAX_IDS)? {
                    runs if runs.is_empty() => Err(r.expected("at least one run")),
                    runs => Ok(runs),
                })?,
                text: f.required(owned_text)?,
            },
            9 => Action::Clear { suffix: f.required(Hash::decode)?, text: f.required(owned_text)? },
            kind @ (10 | 16 | 19) => Action::Recall {
                of: suspect(&mut f, kind == 16)?,
                text: f.required(owned_text)?,
                since: (kind == 19).then(|| f.required(Time::decode)).transpose()?,
            },
            kind @ (11 | 17) => Action::EndRecall { of: suspect(&mut f, kind == 17)?, text: f.required(owned_text)? },
            18 => Action::HoldLot {
                text: f.required(owned_text)?,
                lot: f.required(Fields::read_owned)?,
                recall: f.required(EffectId::decode)?,
                ended: f.optional(Time::decode)?,
            },
            kind @ (12..=14 | 20) => Action::Void {
                text: f.required(owned_text)?,
                what: Voided::Recalled {
                    gauge: f.required(owned_name)?,
                    recall: f.required(EffectId::decode)?,
                    since: (kind == 20).then(|| f.required(Time::decode)).transpose()?,
                    end: match kind {
                        12 | 20 => f.optional(Time::decode)?.map(|at| RecallEnd::new(at, kind == 20)),
                        13 => Some(RecallEnd::new(f.required(Time::decode)?, true)),
                        _ => match (f.required(Time::decode)?, f.required(u32::decode)?) {
                            (_, 0) => return Err(f.expected("a round of 1 or more")),
                            (at, round) => Some(RecallEnd::resolved(at, round)),
                        },
                    },
                },
            },
            15 => Action::Resolve { text: f.required(owned_text)?, what: Resolved::read(&mut f)? },
            _ => return Err(f.expected("a known kind of step")),
        };
        let (part, expect) = (f.optional(owned_name)?, f.optional(Basis::decode)?);
        let step = Step { action, part, expect, fields: f.optional(Fields::read_owned)?.unwrap_or_default() };
        f.check(step.part.is_none() || step.action.assembly().is_some(), "another part only in an install or remove")?;
        f.close()?;
        Ok(step)
    }
}
