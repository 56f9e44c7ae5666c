use super::limits::{MAX_BLOCKERS, MAX_NAME_BYTES, MAX_STEPS};
use super::record::{self, Record, ascends, maybe, owned_name, set, unless_empty};
use super::{Action, Reason, Resolved, Submission, Time};
use crate::cbor::{Codec, Malformed, Reader, Writer};
use crate::{Basis, EffectId, EntryId, SealNumber, StampId, cbor_enum};

/// A plant's decision on the submission just before it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Receipt {
    pub at: Time,
    /// The name of the token that the order came with.
    pub token: String,
    /// How far the plant held the roots' chains: the sum of their highest seal numbers.
    pub root: Option<SealNumber>,
    /// One for each of this lane's steps that passed. In a rejected order they take no effect, and are kept so that
    /// the step that failed can be judged again from the lanes it read.
    pub outcomes: Vec<Outcome>,
    /// The other lanes that this lane's steps read, ascending by part.
    pub named: Vec<Named>,
    /// `None` if the order was accepted.
    pub rejection: Option<Rejection>,
    /// The order let the plant judge a release although it might be out of touch with the fleet.
    pub allow_stale: bool,
    /// The stamps that met the needs of the steps that passed, each after its step's index in the whole order. They ascend.
    pub stamps: Vec<(u32, StampId)>,
}

/// The ids that one step resolved in one lane. Every list ascends.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    /// `replaces` are the revisions that were in force, and `ends` the releases that had not ended.
    Revised {
        replaces: Vec<EffectId>,
        ends: Vec<EffectId>,
    },
    /// `ended` are the releases that the hold saw had ended.
    Held {
        ended: Vec<EffectId>,
    },
    Lifted {
        hold: EffectId,
    },
    /// `replaces` are the finding's dispositions that were in force.
    Disposed {
        finding: EntryId,
        replaces: Vec<EffectId>,
        ends: Vec<EffectId>,
    },
    Voided,
    /// `changes` counts every revision, rework and change of components that the release saw, and `covers` names
    /// those that no earlier release had named.
    Released {
        replaces: Vec<EffectId>,
        revisions: Vec<EffectId>,
        covers: Vec<EffectId>,
        changes: u32,
    },
    /// Of an `install` or a `remove`. `replaces` are earlier moves of the same component.
    Moved {
        replaces: Vec<EffectId>,
        ends: Vec<EffectId>,
    },
    /// Of a step that resolves nothing and is no void: a `piece`, `clear`, `recall`, `stamp` or `grant`.
    Noted,
    /// `recalls` are those of the gauge that were open.
    RecallEnded {
        recalls: Vec<EffectId>,
    },
    Resolved {
        doubts: Vec<Doubt>,
    },
    /// The recall's gauge, and the end that it now has.
    EndResolved {
        gauge: String,
        ended: Time,
        round: u32,
    },
}
cbor_enum!(Outcome, "a known outcome" {
    0 => Revised { replaces, ends },
    1 => Held { ended },
    2 => Lifted { hold },
    3 => Disposed { finding, replaces, ends },
    4 => Voided,
    5 => Released { replaces, revisions, covers, changes },
    6 => Moved { replaces, ends },
    7 => Noted,
    8 => RecallEnded { recalls },
    9 => Resolved { doubts },
    10 => EndResolved { gauge, ended, round },
});

/// A patch, and an id that it may or may not follow.
pub type Doubt = (EntryId, EffectId);

/// Another lane that a step read.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Named {
    pub part: String,
    /// Its heads before the order.
    pub basis: Basis,
    /// Whether the order wrote there too, in a run whose parents are `basis`.
    pub written: bool,
}

/// The same in every lane of the order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Rejection {
    /// The index, in the whole order, of the step that failed.
    pub step: u32,
    pub reason: Reason,
    /// How many things blocked it.
    pub count: u32,
    /// The first few of them, ascending.
    pub blocked_by: Vec<Blocker>,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Blocker {
    /// Of an entry or an effect.
    Id([u8; 32]),
    /// Of a part or a characteristic.
    Name(String),
}

impl Outcome {
    /// Whether its step orders a rework, voids a gauge, or ends a release or a recall.
    pub(super) fn is_turning(&self, action: &Action) -> bool {
        match (self, action) {
            (Outcome::Revised { ends, .. } | Outcome::Moved { ends, .. }, _) => !ends.is_empty(),
            (_, Action::Dispose { verdict, .. }) => verdict.is_rework(),
            (_, Action::Void { what: super::Voided::Gauge(_), .. } | Action::EndRecall { .. }) => true,
            _ => false,
        }
    }

    fn is_well_formed_for(&self, action: &Action) -> bool {
        match (self, action) {
            (Outcome::Revised { replaces, ends }, Action::Revise { .. })
            | (Outcome::Disposed { replaces, ends, .. }, Action::Dispose { .. })
            | (Outcome::Moved { replaces, ends }, Action::Install { .. } | Action::Remove { .. }) => {
                ascends(replaces) && ascends(ends)
            }
            (Outcome::Held { ended }, Action::Hold { .. } | Action::HoldLot { .. }) => ascends(ended),
            (Outcome::Lifted { .. }, Action::Lift { .. }) | (Outcome::Voided, Action::Void { .. }) => true,
            (Outcome::Released { replaces, revisions, covers, .. }, Action::Release { .. }) => {
                ascends(replaces) && ascends(revisions) && ascends(covers)
            }
            (Outcome::Noted, Action::Piece { .. } | Action::Clear { .. } | Action::Recall { .. }) => true,
            (Outcome::Noted, Action::Stamp(_) | Action::Grant(_)) => true,
            (Outcome::RecallEnded { recalls }, Action::EndRecall { .. }) => ascends(recalls),
            (Outcome::Resolved { doubts }, Action::Resolve { what: Resolved::Patches { .. }, .. }) => ascends(doubts),
            (Outcome::EndResolved { gauge, round, .. }, Action::Resolve { what: Resolved::End { .. }, .. }) => {
                *round > 0 && gauge.len() <= MAX_NAME_BYTES
            }
            _ => false,
        }
    }
}

impl Receipt {
    /// Whether it has an outcome of the right kind for each step before the one that failed, and no others. Only those steps may list stamps.
    pub fn answers(&self, submission: &Submission) -> bool {
        let failed = self.rejection.as_ref().map_or(u32::MAX, |rejection| rejection.step);
        let mut outcomes = self.outcomes.iter();
        let mut passed = submission.indexed_steps().take_while(|(index, _)| *index < failed);
        passed.all(|(_, step)| outcomes.next().is_some_and(|outcome| outcome.is_well_formed_for(&step.action)))
            && outcomes.next().is_none()
            && self.stamps.iter().all(|(index, _)| *index < failed && submission.has_step(*index))
    }

    /// The stamps that the step with this index in the whole order lists, ascending.
    pub fn stamps_of(&self, index: u32) -> Vec<StampId> {
        let from = self.stamps.partition_point(|(step, _)| *step < index);
        self.stamps[from..].iter().take_while(|(step, _)| *step == index).map(|(_, id)| *id).collect()
    }

    /// The first schema that has all that it says.
    pub fn schema(&self) -> u64 {
        match self.rejection.as_ref().map(|it| it.reason) {
            reason if reason > Some(Reason::RecallInDoubt) || !self.stamps.is_empty() => 6,
            Some(reason) if reason > Reason::NoSuchRecall => 4,
            reason if reason > Some(Reason::Cycle) || self.allow_stale => 2,
            _ => 1,
        }
    }

    /// Writes the receipt as an entry.
    pub fn encode(&self, w: &mut Writer<'_>) {
        let Receipt { at, token, root, outcomes, named, rejection, allow_stale, stamps } = self;
        let allow_stale = allow_stale.then_some(true);
        record::write(
            w,
            &[
                &super::RECEIPT,
                at,
                token,
                outcomes,
                &maybe(root),
                &unless_empty(named),
                &maybe(rejection),
                &maybe(&allow_stale),
                &unless_empty(stamps),
            ],
        );
    }

    #[inline(never)]
    pub(super) fn read(f: &mut Record<'_, '_>) -> Result<Self, Malformed> {
        let (at, token) = (f.required(Time::decode)?, f.required(owned_name)?);
        let outcomes = f.required(|r| match r.clone().array()? {
            0..=MAX_STEPS => Vec::decode(r),
            _ => Err(r.expected("at most 100,000 outcomes")),
        })?;
        let (root, named) = (f.optional(SealNumber::decode)?, f.optional(Vec::<Named>::decode)?);
        let sorted = |named: &Vec<Named>| !named.is_empty() && named.is_sorted_by(|a, b| a.part < b.part);
        f.check(named.as_ref().is_none_or(sorted), "one or more lanes in ascending order")?;
        let rejection = f.optional(Rejection::decode)?;
        let allow_stale = f.optional(Reader::bool)?;
        f.check(allow_stale != Some(false), "true or nothing for allow_stale")?;
        let (named, allow_stale) = (named.unwrap_or_default(), allow_stale.is_some());
        let stamps = f.optional(|r| set(r, usize::MAX))?;
        f.check(stamps.as_ref().is_none_or(|stamps| !stamps.is_empty()), "one or more stamps")?;
        Ok(Receipt { at, token, root, outcomes, named, rejection, allow_stale, stamps: stamps.unwrap_or_default() })
    }
}

impl Codec for Named {
    fn encode(&self, w: &mut Writer<'_>) {
        record::write(w, &[&self.part, &self.basis, &self.written]);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        r.array_of(3)?;
        Ok(Named { part: owned_name(r)?, basis: Basis::decode(r)?, written: r.bool()? })
    }
}

impl Codec for Rejection {
    fn encode(&self, w: &mut Writer<'_>) {
        record::write(w, &[&self.step, &self.reason, &self.count, &self.blocked_by]);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        r.array_of(4)?;
        let (step, reason, count) = (u32::decode(r)?, Reason::decode(r)?, u32::decode(r)?);
        Ok(Rejection { step, reason, count, blocked_by: set(r, MAX_BLOCKERS)? })
    }
}

impl Codec for Blocker {
    fn encode(&self, w: &mut Writer<'_>) {
        match self {
            Blocker::Id(id) => w.bytes(id),
            Blocker::Name(name) => w.text(name),
        };
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        if r.clone().bytes().is_ok() { r.fixed().map(Blocker::Id) } else { owned_name(r).map(Blocker::Name) }
    }
}

impl std::fmt::Display for Blocker {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Blocker::Id(id) => EntryId(*id).fmt(f),
            Blocker::Name(name) => f.pad(name),
        }
    }
}
