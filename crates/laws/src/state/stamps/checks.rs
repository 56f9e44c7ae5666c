//! The checks that a step has, and which stamps meet them.

use crate::State;
use crate::state::ascending;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::{Disposition, Meaning, Reason, STAMP_FIELD, Stamp, Time, firm_gauge};
use twinlaw_history::{EffectId, EntryId, FleetId, Hash, StampId};

/// How far a stamp's time may be from the clock of a node that takes it.
pub const CLOCK_TOLERANCE_MS: i64 = 300_000;

/// What a lane's entries do not say of a step.
#[derive(Debug, Clone, Copy)]
pub struct Occasion<'a> {
    pub fleet: FleetId,
    pub part: &'a str,
    pub at: Time,
}

/// A list of needs, and what they must stamp.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Check<'a> {
    /// None for a release.
    pub subject: Option<Meaning>,
    pub needs: Vec<&'a str>,
}

/// What stands between a sound stamp and a need that it fits, from the furthest to the nearest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Grade {
    Withdrawn,
    Untimely,
    Stale,
    Meets,
}

impl<'a> Check<'a> {
    fn new(subject: Option<Meaning>, needs: &'a [String]) -> Self {
        Check { subject, needs: needs.iter().map(String::as_str).collect() }
    }

    pub(super) fn label(&self, need: &str) -> String {
        match &self.subject {
            Some(Meaning::Dispose { finding, .. }) => format!("{need} for {finding}"),
            Some(_) => format!("{need} for the revision"),
            None => need.to_owned(),
        }
    }
}

type Stamps<'s> = Vec<(StampId, &'s Stamp)>;

/// A lane's stamps, by the subject and the need that they fit.
pub(super) struct Fitting<'s>(BTreeMap<(Option<&'s Meaning>, String), Stamps<'s>>);

impl<'s> Fitting<'s> {
    pub fn new(stamps: BTreeMap<StampId, &'s Stamp>) -> Self {
        let mut fitting = BTreeMap::<_, Vec<_>>::new();
        for (id, stamp) in stamps {
            let subject = Some(&stamp.says.meaning).filter(|it| !matches!(it, Meaning::Release { .. }));
            fitting.entry((subject, stamp.says.need())).or_default().push((id, stamp));
        }
        Fitting(fitting)
    }

    pub fn of(&self, check: &Check<'_>, need: &str) -> Stamps<'s> {
        let all: &BTreeMap<(Option<&Meaning>, String), _> = &self.0;
        all.get(&(check.subject.as_ref(), need.to_owned())).cloned().unwrap_or_default()
    }
}

/// Grades the stamps of one state, and hashes the evidence for each meaning once.
pub(super) struct Grader<'s> {
    state: &'s State,
    evidence: BTreeMap<&'s Meaning, Hash>,
}

impl<'s> Grader<'s> {
    pub fn new(state: &'s State) -> Self {
        Grader { state, evidence: BTreeMap::new() }
    }

    pub fn is_fresh(&mut self, Stamp { says, .. }: &'s Stamp) -> bool {
        *self.evidence.entry(&says.meaning).or_insert_with(|| self.state.evidence_for(&says.meaning)) == says.evidence
    }

    /// It takes the stamp to be sound.
    pub fn grade(&mut self, (id, stamp): (StampId, &'s Stamp), now: Time) -> Grade {
        let stamping = &self.state.decisions.stamping;
        let shown_at = stamping.shown_at(&id).map_or(now, |at| at.min(now));
        if stamping.is_withdrawn(stamp) {
            Grade::Withdrawn
        } else if stamp.says.at.unix_ms() > now.unix_ms() + CLOCK_TOLERANCE_MS
            || shown_at > stamp.says.credential.until()
        {
            Grade::Untimely
        } else if self.is_fresh(stamp) {
            Grade::Meets
        } else {
            Grade::Stale
        }
    }
}

/// Whether one stamp can be chosen for each need, with no person in two roles.
pub(super) fn is_shared_out(mut meeting: Vec<Vec<&Stamp>>) -> bool {
    fn choose<'s>(rest: &[Vec<&'s Stamp>], chosen: &mut Vec<&'s Stamp>) -> bool {
        let Some((stamps, rest)) = rest.split_first() else { return true };
        stamps.iter().any(|stamp| {
            if chosen.iter().any(|other| are_one_person_in_two_roles(stamp, other)) {
                return false;
            }
            chosen.push(stamp);
            let is_done = choose(rest, chosen);
            chosen.pop();
            is_done
        })
    }
    for stamps in &mut meeting {
        let mut met = BTreeSet::new();
        stamps.retain(|it| met.insert((it.says.credential.holder().key, &it.says.credential.holder().person)));
    }
    // A need with more people than there are needs is never the one that fails, so the search stays small.
    meeting.sort_by_key(Vec::len);
    choose(&meeting, &mut Vec::new())
}

/// Names go by their firm form, since a second badge's name is typed again, perhaps in another case or on another keyboard.
fn are_one_person_in_two_roles(one: &Stamp, other: &Stamp) -> bool {
    let (a, b) = (one.says.credential.holder(), other.says.credential.holder());
    one.says.role != other.says.role && (a.key == b.key || firm_gauge(&a.person) == firm_gauge(&b.person))
}

/// What a step's checks come to.
#[derive(Default)]
pub(crate) struct Checked {
    /// The stamps that meet a need.
    pub listed: BTreeSet<StampId>,
    /// The labels that block the step for each reason.
    pub objections: BTreeMap<Reason, BTreeSet<String>>,
}

impl State {
    pub(crate) fn checks_of_a_revise(&self, meaning: impl Fn() -> Meaning) -> Vec<Check<'_>> {
        self.standing_needs().map(|needs| Check::new(Some(meaning()), &needs.revise)).collect()
    }

    pub(crate) fn checks_of_a_dispose(&self, finding: EntryId, verdict: Disposition) -> Vec<Check<'_>> {
        let guarding = self.standing_needs().filter(|needs| verdict.is_guarded() && !needs.dispose.is_empty());
        guarding.map(|needs| Check::new(Some(Meaning::Dispose { finding, verdict }), &needs.dispose)).collect()
    }

    pub(crate) fn checks_of_a_release(&self) -> Vec<Check<'_>> {
        self.with_checks_of_shed_needs(self.checks_of_the_standing_needs())
    }

    /// A disposition may be older than the needs, or may have been given at a plant that lacked them. So it is checked again here.
    fn checks_of_the_standing_needs(&self) -> Vec<Check<'_>> {
        let mut checks = Vec::from_iter(self.standing_needs().map(|needs| Check::new(None, &needs.release)));
        if self.standing_needs().any(|needs| !needs.dispose.is_empty()) {
            for (finding, register) in self.decisions.dispositions.iter() {
                let verdicts = register.groups().flatten().map(|(_, verdict)| *verdict);
                checks.extend(verdicts.flat_map(|verdict| self.checks_of_a_dispose(*finding, verdict)));
            }
        }
        checks
    }

    /// A revision that was replaced on the word of a withdrawn key still guards whichever revisions stand.
    fn with_checks_of_shed_needs<'s>(&'s self, mut checks: Vec<Check<'s>>) -> Vec<Check<'s>> {
        let (stamping, withdrawn) = (&self.decisions.stamping, self.withdrawn_stamps());
        let replaced = withdrawn.keys().filter_map(|id| stamping.listings.get(id)).flat_map(|it| &it.replaced);
        for needs in replaced.filter_map(|revision| stamping.needs_of(revision)) {
            let standing = self.decisions.revisions.standing_ids().into_iter();
            checks.extend(standing.map(|id| Check::new(Some(self.meaning_of_revision(&id)), &needs.revise)));
        }
        ascending(checks.into_iter().filter(|check| !check.needs.is_empty())).collect()
    }

    fn withdrawn_stamps(&self) -> BTreeMap<StampId, Stamp> {
        let stamping = &self.decisions.stamping;
        if stamping.withdrawn_keys.is_empty() {
            return BTreeMap::new();
        }
        let sifted = self.sifted();
        let withdrawn = sifted.stamps().into_iter().filter(|(_, stamp)| stamping.is_withdrawn(stamp));
        withdrawn.map(|(id, stamp)| (id, stamp.clone())).collect()
    }

    /// Whether only stamps can lift this open hold.
    pub(crate) fn is_guarded_hold(&self, hold: &EffectId) -> bool {
        self.has_had_needs() && self.decisions.open_holds[hold].reference.starts_with(STAMP_FIELD)
    }

    /// For a [guarded hold](State::is_guarded_hold).
    pub(crate) fn checks_of_a_lift(&self) -> Vec<Check<'_>> {
        let mut checks = self.checks_of_the_standing_needs();
        if !self.has_a_live_release() {
            let withdrawn = self.withdrawn_stamps();
            let fitting = Fitting::new(withdrawn.iter().map(|(id, stamp)| (*id, stamp)).collect());
            for check in &mut checks {
                check.needs = check.needs.iter().copied().filter(|need| !fitting.of(check, need).is_empty()).collect();
            }
        }
        self.with_checks_of_shed_needs(checks)
    }

    pub(super) fn has_a_live_release(&self) -> bool {
        !self.decisions.standing_releases(false).is_empty()
    }

    pub(crate) fn run_checks(&self, checks: &[Check<'_>], Occasion { fleet, part, at }: Occasion<'_>) -> Checked {
        let (fitting, mut grader, mut checked) = (Fitting::new(self.stamps()), Grader::new(self), Checked::default());
        let is_sound = |stamp: &Stamp| stamp.check(fleet, part).is_ok();
        for check in checks {
            let mut meeting = Vec::new();
            for need in &check.needs {
                let graded = Vec::from_iter(fitting.of(check, need).into_iter().map(|it| (grader.grade(it, at), it)));
                let sound = |grade| graded.iter().filter(move |(own, (_, stamp))| *own == grade && is_sound(stamp));
                let (ids, stamps): (Vec<_>, Vec<_>) = sound(Grade::Meets).map(|(_, it)| *it).unzip();
                if stamps.is_empty() {
                    let is_stale = sound(Grade::Stale).next().is_some();
                    let reason = if is_stale { Reason::StaleStamp } else { Reason::MissingStamp };
                    checked.objections.entry(reason).or_default().insert(check.label(need));
                }
                checked.listed.extend(ids);
                meeting.push(stamps);
            }
            if !meeting.iter().any(Vec::is_empty) && !is_shared_out(meeting) {
                let labels = check.needs.iter().map(|need| check.label(need));
                checked.objections.entry(Reason::SamePerson).or_default().extend(labels);
            }
        }
        checked
    }
}
