//! How each need of a part's release stands, for people. It depends on the time and on signatures, so it is no part of a reading.

use super::Occasion;
use super::checks::{Fitting, Grade, Grader, is_shared_out};
use crate::state::Subject;
use crate::{State, time_text};
use serde::{Deserialize, Serialize};
use twinlaw_history::entry::{Meaning, STAMP_FIELD, Stamp, Unsigned};
use twinlaw_history::{EntryId, StampId};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NeedState {
    Met,
    Missing,
    /// The part has changed since the stamp.
    Stale,
    Withdrawn,
    /// The warrant ran out before any receipt showed the stamp, or the stamp's time has not come.
    Expired,
    /// Each need of its list has a stamp, but one person would have to fill two roles.
    SamePerson,
}

impl NeedState {
    pub fn name(self) -> &'static str {
        ["met", "missing", "stale", "withdrawn", "expired", "same-person"][self as usize]
    }
}

/// One need, with the sound stamps that come nearest to meeting it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShownNeed {
    /// A role, perhaps with `@` and an operation.
    pub need: String,
    /// `release`, `dispose` or `revise`.
    pub means: String,
    pub finding: Option<String>,
    pub verdict: Option<String>,
    pub state: NeedState,
    pub stamps: Vec<ShownStamp>,
}

/// Times are in RFC 3339. `from` and `until` are those of the person's warrant.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShownStamp {
    pub id: String,
    pub person: String,
    pub key: String,
    pub at: String,
    pub from: String,
    pub until: String,
}

impl ShownStamp {
    fn of((id, stamp): (StampId, &Stamp)) -> ShownStamp {
        let holder = stamp.says.credential.holder();
        let [at, from, until] = [stamp.says.at, holder.from, holder.until].map(time_text);
        ShownStamp { id: id.to_string(), person: holder.person.clone(), key: holder.key_text(), at, from, until }
    }
}

impl State {
    /// Whether a standing revision asks for such a stamp, or one does that a withdrawn key replaced.
    pub fn has_need_of(&self, says: &Unsigned) -> bool {
        let checks = match &says.meaning {
            Meaning::Release { .. } => {
                self.checks_of_a_release().into_iter().filter(|it| it.subject.is_none()).collect()
            }
            Meaning::Dispose { finding, verdict } => self.checks_of_a_dispose(*finding, *verdict),
            Meaning::Revise { .. } => {
                let for_a_release =
                    self.checks_of_a_release().into_iter().filter(|it| it.subject.as_ref() == Some(&says.meaning));
                for_a_release.chain(self.checks_of_a_revise(|| says.meaning.clone())).collect()
            }
        };
        checks.iter().any(|check| check.needs.contains(&&*says.need()))
    }

    /// How many measurements it has, counting or not.
    pub fn values(&self) -> usize {
        self.evidence.rows.len()
    }

    /// Such as `bore = 12.684`, or a flag's code and text.
    pub fn finding_in_words(&self, id: &EntryId) -> String {
        let evidence = &**self.evidence;
        let Some(subject) = evidence.subject(id) else { return String::new() };
        let value = match subject {
            Subject::Measurement(index) => evidence.row(index).value,
            Subject::Fix(index) => evidence.fixes[index as usize].value,
            Subject::Flag(index) => {
                let flag = &evidence.flags[index as usize];
                return format!("{}: {:.120}", flag.code, flag.text);
            }
        };
        let name = evidence.characteristic_of(subject).map_or("a value", |index| evidence.name(index));
        value.map_or_else(|| format!("{name} failed"), |value| format!("{name} = {value}"))
    }

    /// What a release needs. It is empty if no stamp is required.
    /// A need that a live release has met stays met, unless its stamp is withdrawn.
    pub fn needs(&self, Occasion { fleet, part, at }: Occasion<'_>) -> Vec<ShownNeed> {
        if !self.has_had_needs() {
            return Vec::new();
        }
        let (decisions, checks) = (&*self.decisions, self.checks_of_a_release());
        let is_guarded = decisions.open_holds.values().any(|hold| hold.reference.starts_with(STAMP_FIELD));
        let live = if is_guarded { Vec::new() } else { decisions.standing_releases(false) };
        let (fitting, mut grader, mut shown) = (Fitting::new(self.stamps()), Grader::new(self), Vec::new());
        for check in checks {
            let nearest = Vec::from_iter(check.needs.iter().map(|need| {
                let sound = fitting.of(&check, need).into_iter().filter(|(_, stamp)| stamp.check(fleet, part).is_ok());
                let is_relied_on = |id| decisions.stamping.steps_of(&id).iter().any(|step| live.contains(step));
                let graded = Vec::from_iter(sound.map(|it| match grader.grade(it, at) {
                    Grade::Stale | Grade::Untimely if is_relied_on(it.0) => (Grade::Meets, it),
                    grade => (grade, it),
                }));
                let best = graded.iter().map(|(grade, _)| *grade).max();
                (best, Vec::from_iter(graded.into_iter().filter(|it| Some(it.0) == best).map(|(_, it)| it)))
            }));
            let lacks_people = nearest.iter().all(|(best, _)| *best == Some(Grade::Meets))
                && !is_shared_out(nearest.iter().map(|(_, all)| all.iter().map(|it| it.1).collect()).collect());
            let disposed = match check.subject {
                Some(Meaning::Dispose { finding, verdict }) => Some((finding.to_string(), verdict.to_string())),
                _ => None,
            };
            let (finding, verdict) = disposed.unzip();
            shown.extend(check.needs.iter().zip(nearest).map(|(need, (best, stamps))| ShownNeed {
                need: (*need).to_owned(),
                means: check.subject.as_ref().map_or("release", Meaning::kind).to_owned(),
                finding: finding.clone(),
                verdict: verdict.clone(),
                state: match best {
                    None => NeedState::Missing,
                    Some(Grade::Withdrawn) => NeedState::Withdrawn,
                    Some(Grade::Untimely) => NeedState::Expired,
                    Some(Grade::Stale) => NeedState::Stale,
                    Some(Grade::Meets) if lacks_people => NeedState::SamePerson,
                    Some(Grade::Meets) => NeedState::Met,
                },
                stamps: stamps.into_iter().map(ShownStamp::of).collect(),
            }));
        }
        shown
    }
}
