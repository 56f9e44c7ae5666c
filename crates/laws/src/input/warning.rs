//! What a tablet tells the person who records a patch.

use super::{BadInput, Draft, Fault, Place, failure};
use crate::State;
use crate::state::{LISTED_FIXES_MAX, Mismatch, Subject};
use twinlaw_history::EntryId;
use twinlaw_history::entry::limits::MAX_IDS;
use twinlaw_history::entry::{Body, Correction, Flag, Measure, Patch, Verdict};

/// A value that fails, or a likely mistake in a patch that is kept all the same. Many patches give equal warnings.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
pub enum Warning {
    #[error("part {part:?}: {failure}")]
    Fails { part: String, failure: String },
    #[error("part {0:?} is unknown here: it has no history on this node")]
    UnknownPart(String),
    #[error("part {0:?} has no revision here, so its characteristics are unknown")]
    NoRevision(String),
    #[error("characteristic {characteristic:?} is unknown: it is not in the plan of part {part:?}")]
    UnknownCharacteristic { part: String, characteristic: String },
    #[error("measurement {target} is unknown in part {part:?} here, so its correction has no effect yet")]
    UnknownTarget { part: String, target: EntryId },
    #[error("measurement {target} of part {part:?} was withdrawn, and no correction brings it back")]
    WithdrawnTarget { part: String, target: EntryId },
    #[error("part {part:?}: gauge {gauge:?} {why}, so the value is void")]
    VoidedGauge { part: String, gauge: String, why: &'static str },
    #[error("nothing judges {characteristic:?} of part {part:?}: its line has no limits, so give the value a verdict")]
    Unjudged { part: String, characteristic: String },
    #[error(
        "part {part:?}: this value of {characteristic:?} is not known to have been taken after its rework was ordered, so it does not answer that"
    )]
    BeforeRework { part: String, characteristic: String },
    #[error(
        "part {part:?}: this value of {characteristic:?} states {field} {stated:?}, and the plan demands {demanded:?}. So it does not \
         satisfy the plan, answer a rework or replace a voided value"
    )]
    Mismatched { part: String, characteristic: String, field: String, stated: String, demanded: String },
    #[error("tag {tag:?} of part {part:?} was added by more tablets than one untag can list: untag it again")]
    TagStays { part: String, tag: String },
}

impl Draft {
    /// Refuses a `correct` whose target `state` shows to be no measurement, or to have too many fixes.
    /// Anything else gets at most a warning.
    pub fn check(&self, state: &State) -> Result<Option<Warning>, BadInput> {
        if self.reads_state()
            && let Body::Correct(fix) = self.decoded().body
            && !fix.is_withdrawal()
            && !state.evidence.can_list_fixes(state.laws(), &fix.target, self.call.is_some())
        {
            let cause = format!(
                "field \"target\": {} has been corrected over {LISTED_FIXES_MAX} times. Withdraw it, and record the value anew",
                fix.target
            );
            return Err(Fault::from(cause).at(Place::Line(self.line)));
        }
        self.warning(state, None)
    }

    /// The warning for a draft that `state` has already under this id. The answer that first had it may have been lost.
    pub fn check_saved(&self, state: &State, id: &EntryId) -> Option<Warning> {
        self.warning(state, Some(id)).ok().flatten()
    }

    fn warning(&self, state: &State, id: Option<&EntryId>) -> Result<Option<Warning>, BadInput> {
        let (part, Patch { body, fields, .. }) = (|| self.part.clone(), self.decoded());
        let saved = id.and_then(|id| state.evidence.subject(id));
        let saw = saved.map(|subject| &*state.evidence.views[state.evidence.origin(subject).1 as usize]);
        let measure = match &body {
            Body::Measure(measure) => Some(*measure),
            Body::Correct(correction) => fixed(correction, state),
            _ => None,
        };
        let mut ended = state.decisions.standing_releases(true);
        ended.retain(|release| self.follows_end_of(release, state));
        let of_releases = saved.map(|it| state.evidence.followed(&state.decisions, it).ids);
        let sight = [saw.unwrap_or_default(), of_releases.as_deref().unwrap_or(&ended)];
        let mismatch = match &body {
            Body::Measure(measure) => state.decisions.mismatch(measure.characteristic, fields),
            _ => None,
        };
        if let Some(mut failure) = measure.and_then(|measure| failure::describe(&measure, state, sight)) {
            failure.extend(mismatch.map(|Mismatch { field, stated, demanded, .. }| {
                format!(
                    ". It states {field} {stated:?} where the plan demands {demanded:?}, and is a finding all the same"
                )
            }));
            return Ok(Some(Warning::Fails { part: part(), failure }));
        }
        if let Body::Measure(measure @ Measure { gauge: Some(gauge), .. }) = &body {
            let why = match saved.and_then(|subject| state.evidence.measurement(subject)).zip(saw) {
                None => self.why_void(measure, state),
                Some((row, saw)) => (self.was_struck(gauge, state, (row.at, saw)))
                    .then(|| self.why_void(measure, state).unwrap_or("was voided or recalled")),
            };
            if let Some(why) = why {
                return Ok(Some(Warning::VoidedGauge { part: part(), gauge: (*gauge).to_owned(), why }));
            }
        }
        if let Some(Mismatch { characteristic, field, stated, demanded }) = mismatch {
            let [characteristic, field, stated, demanded] =
                [characteristic, field, stated, demanded].map(str::to_owned);
            return Ok(Some(Warning::Mismatched { part: part(), characteristic, field, stated, demanded }));
        }
        if let Body::Measure(measure) = &body
            && self.reads_dates(state)
            && state.reworks_awaiting(measure).any(|rework| !self.follows_rework(&rework, state))
        {
            return Ok(Some(Warning::BeforeRework { part: part(), characteristic: measure.characteristic.into() }));
        }
        let characteristic = match body {
            Body::Correct(fix @ Correction { target, verdict, .. }) => match state.evidence.subject(&target) {
                None if verdict == Some(Verdict::Fail) => {
                    let failure =
                        format!("the correction of {target}, which is unknown here, fails: its verdict is fail");
                    return Ok(Some(Warning::Fails { part: part(), failure }));
                }
                None => return Ok(Some(Warning::UnknownTarget { part: part(), target })),
                Some(Subject::Measurement(_)) => {
                    let is_withdrawn = state.evidence.amendments_of(state.laws(), &target).any(|it| it.withdrawn);
                    // A withdrawal that is saved has itself withdrawn its target.
                    if is_withdrawn && (id.is_none() || measure.is_some()) {
                        return Ok(Some(Warning::WithdrawnTarget { part: part(), target }));
                    }
                    let Some(measure) = measure else { return Ok(None) };
                    measure.characteristic
                }
                Some(flag) if fix.is_withdrawal() && state.evidence.is_a_stand_in(flag) => return Ok(None),
                Some(_) => {
                    let cause = format!("field \"target\": {target} is a flag or a correction, not a measurement");
                    return Err(Fault::from(cause).at(Place::Line(self.line)));
                }
            },
            _ if state.is_blank() => return Ok(Some(Warning::UnknownPart(part()))),
            Body::Untag { tag, .. } if state.evidence.tags_by(state.laws()).to_list(tag).len() > MAX_IDS => {
                return Ok(Some(Warning::TagStays { part: part(), tag: tag.to_owned() }));
            }
            Body::Measure(Measure { characteristic, .. })
            | Body::Flag(Flag { characteristic: Some(characteristic), .. }) => characteristic,
            _ => return Ok(None),
        };
        let mut revisions = state.decisions.revisions.groups().flatten().peekable();
        let has_revision = revisions.peek().is_some();
        let is_known = revisions.any(|(_, revision)| revision.plan.get(characteristic).is_some());
        let is_unjudged = measure.is_some_and(|measure| state.trial_of(&measure).is_unjudged(state.laws()));
        Ok(match (is_known, is_unjudged) {
            (true, true) => Some(Warning::Unjudged { part: part(), characteristic: characteristic.into() }),
            (true, false) => None,
            // Its target has had the warning.
            _ if matches!(body, Body::Correct(_)) && !(has_revision && is_unjudged) => None,
            _ if !has_revision => Some(Warning::NoRevision(part())),
            _ => Some(Warning::UnknownCharacteristic { part: part(), characteristic: characteristic.into() }),
        })
    }
}

/// The measurement as a fix leaves it. None for a withdrawal, or if the target is not here.
pub(super) fn fixed<'a>(correction: &Correction<'_>, state: &'a State) -> Option<Measure<'a>> {
    let (evidence, Correction { target, value, verdict, .. }) = (&*state.evidence, *correction);
    let row = evidence.row(evidence.row_of(&target).filter(|_| value.is_some() || verdict.is_some())?);
    let (lower, upper) = evidence.limits_of(row);
    Some(Measure {
        characteristic: evidence.name(row.characteristic),
        value: value.or(evidence.corrected(state.laws(), row).0),
        gauge: None,
        unit: evidence.label(row.unit),
        verdict,
        sample: evidence.label(row.sample),
        lower,
        upper,
        ..Measure::default()
    })
}
