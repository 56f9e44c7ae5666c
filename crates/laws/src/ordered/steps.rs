//! Decides one step from the lanes as the earlier steps left them.

use super::cycle::would_make_cycle;
use super::objections::{Blocked, Objections};
use crate::deep::walk;
use crate::state::{Check, Occasion, Subject, ascending};
use crate::{Laws, Order, State, Status};
use std::collections::BTreeSet;
use twinlaw_history::entry::limits::{MAX_IDS, MAX_NAME_BYTES};
use twinlaw_history::entry::{
    Action, Blocker, Disposition, Meaning, Outcome, Reason, Resolved, Step, Suspect, Time, Voided,
};
use twinlaw_history::{Basis, EffectId, EntryId, FleetId, StampId};

/// How much of a lane a step looks at. A world may give more.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// What orders say of the part itself, and nothing of its components.
    Placement,
    /// What orders say, and no patch.
    Orders,
    Everything,
}

/// The lanes as one step finds them.
pub(super) trait World {
    type Error;

    fn state(&mut self, part: &str, need: Need) -> Result<State, Self::Error>;

    /// The fleet, and the receipt's time.
    fn setting(&self) -> (FleetId, Time);

    fn placement(&mut self, part: &str) -> Result<State, Self::Error> {
        self.state(part, Need::Placement)
    }

    fn structure(&mut self, part: &str) -> Result<State, Self::Error> {
        self.state(part, Need::Orders)
    }

    /// The lane's heads before the order, unless `expect` is under them with nothing of effect after it.
    fn changed_since(&mut self, part: &str, expect: &Basis) -> Result<Option<Basis>, Self::Error>;
}

pub(super) struct Passed {
    /// In the lane of the step's part.
    pub outcome: Outcome,
    /// The other lanes that it writes to, ascending.
    pub assemblies: Vec<String>,
    /// Those that it lists, ascending.
    pub stamps: Vec<StampId>,
}

fn entry(id: &EntryId) -> Blocker {
    Blocker::Id(id.0)
}

fn effect(id: &EffectId) -> Blocker {
    Blocker::Id(id.0)
}

fn names<'a>(names: impl IntoIterator<Item = &'a str>) -> impl ExactSizeIterator<Item = Blocker> {
    ascending(names).map(|name| Blocker::Name(name.to_owned()))
}

/// The most that a step looks at, in any lane that has had no needs.
fn need(step: &Step) -> Need {
    match step.action {
        Action::Dispose { .. }
        | Action::Void { what: Voided::Measurements(_), .. }
        | Action::Release { .. }
        | Action::Resolve { what: Resolved::Patches { .. }, .. } => Need::Everything,
        _ => Need::Orders,
    }
}

fn may_be_guarded(step: &Step) -> bool {
    matches!(step.action, Action::Revise { .. } | Action::Lift { .. })
}

impl Order {
    /// Whether judging it looks at any patch, apart from those of [`Order::guarded_parts`]. If not, states that lack some give
    /// the same judgement.
    pub fn reads_patches(&self) -> bool {
        let brings_needs = |step: &Step| matches!(step.action, Action::Revise { needs: Some(_), .. });
        let mut parts_with_needs = BTreeSet::new();
        self.steps().any(|(part, step)| {
            let follows_needs = may_be_guarded(step) && parts_with_needs.contains(part);
            parts_with_needs.extend(brings_needs(step).then_some(part));
            follows_needs || need(step) == Need::Everything
        })
    }

    /// The parts whose patches it also looks at if they [have had needs](State::has_had_needs).
    pub fn guarded_parts(&self) -> impl Iterator<Item = &str> {
        self.steps().filter(|(_, step)| may_be_guarded(step)).map(|(part, _)| part)
    }
}

pub(super) fn decide<W: World>(
    world: &mut W,
    o: &mut Objections,
    part: &str,
    step: &Step,
) -> Result<Result<Passed, Blocked>, W::Error> {
    let mut state = world.state(part, need(step))?;
    if may_be_guarded(step) && state.has_had_needs() {
        state = world.state(part, Need::Everything)?;
    }
    if let Some(expect) = &step.expect
        && let Some(heads) = world.changed_since(part, expect)?
    {
        let newer = heads.positions().iter().filter(|head| expect.positions().binary_search(head).is_err());
        if let Err(blocked) = o.raise(o.blocked(Reason::Changed, ascending(newer.map(|head| entry(&head.id))))) {
            return Ok(Err(blocked));
        }
    }
    let decisions = &state.decisions;
    let outcome = match &step.action {
        Action::Revise { .. } => Ok(Outcome::Revised {
            replaces: decisions.revisions.standing_ids(),
            ends: decisions.standing_releases(false),
        }),
        Action::Hold { .. } | Action::HoldLot { .. } => Ok(Outcome::Held { ended: decisions.standing_releases(true) }),
        Action::Lift { hold } => lift(o, &state, hold),
        Action::Dispose { finding, verdict, .. } => dispose(o, &state.sifted(), finding, *verdict),
        Action::Void { what, .. } => void(o, &state, what),
        Action::Release { .. } => return release(world, o, part, &state),
        Action::Install { assembly } => return install(world, o, part, &state, assembly),
        Action::Remove { assembly } => return remove(world, o, part, &state, assembly),
        Action::Piece { .. } | Action::Clear { .. } | Action::Recall { .. } => Ok(Outcome::Noted),
        Action::Stamp(_) | Action::Grant(_) => Ok(Outcome::Noted),
        Action::EndRecall { of, .. } => end_recall(o, &state, of),
        Action::Resolve { what, .. } => resolve(o, &state, what),
    };
    Ok(outcome.and_then(|outcome| {
        let checks = match (&step.action, &outcome) {
            (Action::Revise { revision, plan, needs }, _) => state.checks_of_a_revise(|| Meaning::Revise {
                revision: revision.clone(),
                plan: *plan,
                needs: needs.clone(),
            }),
            (Action::Dispose { verdict, .. }, Outcome::Disposed { finding, .. }) => {
                state.checks_of_a_dispose(*finding, *verdict)
            }
            (_, Outcome::Lifted { hold }) if state.is_guarded_hold(hold) => state.checks_of_a_lift(),
            _ => Vec::new(),
        };
        Ok(Passed { stamps: stamps_for(world, o, (part, &state), &checks)?, outcome, assemblies: Vec::new() })
    }))
}

/// The stamps that meet a step's checks.
fn stamps_for(
    world: &impl World,
    o: &mut Objections,
    (part, state): (&str, &State),
    checks: &[Check<'_>],
) -> Result<Vec<StampId>, Blocked> {
    if checks.is_empty() {
        return Ok(Vec::new());
    }
    let (fleet, at) = world.setting();
    let checked = state.run_checks(checks, Occasion { fleet, part, at });
    for (reason, labels) in checked.objections {
        o.unless_any(reason, labels.into_iter().map(Blocker::Name))?;
    }
    Ok(Vec::from_iter(checked.listed))
}

/// The outcome of a move of `component` in the lane of an assembly that gains or loses it.
pub(super) fn moved_in(assembly: &State, component: &str) -> Outcome {
    let replaces = assembly.decisions.moves.get(component).map(|moves| moves.standing_ids()).unwrap_or_default();
    Outcome::Moved { replaces, ends: assembly.decisions.standing_releases(false) }
}

fn lift(o: &mut Objections, state: &State, typed: &str) -> Result<Outcome, Blocked> {
    let decisions = &state.decisions;
    if let Some(hold) = typed.parse().ok().filter(|id| decisions.open_holds.contains_key(id)) {
        return Ok(Outcome::Lifted { hold });
    }
    let holds = decisions.holds_by_reference.get(typed).ok_or_else(|| o.blocked(Reason::NoSuchHold, names([typed])))?;
    match holds.first() {
        Some(hold) if holds.size() == 1 => Ok(Outcome::Lifted { hold: *hold }),
        _ => Err(o.blocked(Reason::AmbiguousRef, holds.iter().map(effect))),
    }
}

/// The finding that an id or a `ref` resolves to.
pub(super) fn finding_named(o: &Objections, state: &State, typed: &str) -> Result<EntryId, Blocked> {
    let evidence = &state.evidence;
    let is_finding = |id: &EntryId| evidence.subject(id).is_some_and(|subject| state.examiner().is_finding(subject));
    match (typed.parse().ok().filter(is_finding), evidence.flags_by_reference.get(typed)) {
        (Some(finding), _) => Ok(finding),
        (None, None) => Err(o.blocked(Reason::NoSuchFinding, names([typed]))),
        (None, Some(flags)) => {
            let mut examiner = state.examiner();
            let stands = |id: &&EntryId| !examiner.is_left_to_a_copy(evidence.flags[*id].position);
            match Vec::from_iter(flags.iter().filter(stands))[..] {
                [] => Err(o.blocked(Reason::NoSuchFinding, names([typed]))),
                [flag] => Ok(*flag),
                ref several => Err(o.blocked(Reason::AmbiguousRef, several.iter().copied().map(entry))),
            }
        }
    }
}

fn dispose(o: &mut Objections, state: &State, typed: &str, verdict: Disposition) -> Result<Outcome, Blocked> {
    let (finding, decisions) = (finding_named(o, state, typed)?, &state.decisions);
    if decisions.scrapped.contains(&finding) {
        return Err(o.blocked(Reason::Scrapped, [entry(&finding)].into_iter()));
    }
    if verdict == Disposition::ReworkVerified && !awaits_verifying(state, &finding) {
        return Err(o.blocked(Reason::NothingToVerify, [entry(&finding)].into_iter()));
    }
    Ok(Outcome::Disposed {
        finding,
        replaces: decisions.dispositions.get(&finding).map(|register| register.standing_ids()).unwrap_or_default(),
        ends: if verdict.is_rework() { decisions.standing_releases(false) } else { Vec::new() },
    })
}

/// Whether a finding was reworked, and no measurement can answer that.
fn awaits_verifying(state: &State, finding: &EntryId) -> bool {
    let subject = state.evidence.subject(finding).filter(|subject| matches!(subject, Subject::Flag(_)));
    let is_reworked = |verdict: &Disposition| verdict.is_rework() || *verdict == Disposition::ReworkVerified;
    let standing = state.decisions.dispositions.get(finding);
    subject.is_some_and(|flag| state.evidence.characteristic_of(flag).is_none())
        && standing.is_some_and(|register| register.groups().flatten().all(|(_, verdict)| is_reworked(verdict)))
}

fn void(o: &mut Objections, state: &State, what: &Voided) -> Result<Outcome, Blocked> {
    if let Voided::Measurements(ids) = what {
        let unknown = ids.iter().filter(|id| state.evidence.row_of(id).is_none());
        o.unless_any(Reason::NoSuchMeasurement, ascending(unknown.map(entry)))?;
    }
    Ok(Outcome::Voided)
}

fn end_recall(o: &mut Objections, state: &State, of: &Suspect) -> Result<Outcome, Blocked> {
    let open = state.recalls_of_suspect(of).into_iter().filter(|recall| recall.end.is_none());
    match Vec::from_iter(open.map(|recall| recall.id)) {
        recalls if recalls.is_empty() => Err(o.blocked(Reason::NoSuchRecall, names([&*of.label()]))),
        recalls => Ok(Outcome::RecallEnded { recalls }),
    }
}

fn resolve(o: &mut Objections, state: &State, what: &Resolved) -> Result<Outcome, Blocked> {
    match what {
        Resolved::Patches { taken, entries } => {
            let each = Vec::from_iter(entries.iter().map(|id| (id, state.resolvable(*id, *taken))));
            let idle = each.iter().filter(|(_, doubts)| doubts.is_empty());
            o.unless_any(Reason::NothingInDoubt, ascending(idle.map(|(id, _)| entry(id))))?;
            let named = each.into_iter().flat_map(|(_, doubts)| doubts);
            let doubts = if entries.is_empty() { state.contested_doubts() } else { named.collect() };
            match Vec::from_iter(ascending(doubts).take(MAX_IDS)) {
                doubts if doubts.is_empty() => Err(o.blocked(Reason::NothingInDoubt, names([]))),
                doubts => Ok(Outcome::Resolved { doubts }),
            }
        }
        Resolved::End { recall, ended } => {
            let nothing = || o.blocked(Reason::NothingInDoubt, [effect(recall)].into_iter());
            let (gauge, end) = state.decisions.recalls.resolvable(recall).ok_or_else(nothing)?;
            let (ended, round) = (ended.unwrap_or(end.at), end.round.saturating_add(1));
            Ok(Outcome::EndResolved { gauge: gauge.to_owned(), ended, round })
        }
    }
}

fn release<W: World>(
    world: &mut W,
    o: &mut Objections,
    part: &str,
    state: &State,
) -> Result<Result<Passed, Blocked>, W::Error> {
    let fit = fit_for_release(o, &state.sifted());
    let stamps = match fit.and_then(|()| stamps_for(world, o, (part, state), &state.checks_of_a_release())) {
        Ok(stamps) => stamps,
        Err(blocked) => return Ok(Err(blocked)),
    };
    let mut doubted_recalls = state.doubted_recalls_relied_on();
    let components = walk(state.components().map(str::to_owned), |component| {
        let state = world.state(component, Need::Everything)?;
        let is_released = component != part && state.status() == Status::Released;
        doubted_recalls.extend(if is_released { state.doubted_recalls_relied_on() } else { Vec::new() });
        Ok((is_released, state.components().map(str::to_owned).collect()))
    })?;
    let unreleased = components.iter().filter(|(_, is_released)| !**is_released).map(|(name, _)| name.as_str());
    let decisions = &state.decisions;
    let released = o.unless_any(Reason::ComponentNotReleased, names(unreleased));
    let undoubted = o.unless_any(Reason::RecallInDoubt, ascending(doubted_recalls.iter().map(effect)));
    let outcome = released.and(undoubted).map(|()| Outcome::Released {
        replaces: decisions.releases.standing_ids(),
        revisions: decisions.revisions.standing_ids(),
        covers: decisions.uncovered.iter().take(MAX_IDS).copied().collect(),
        changes: decisions.changes.size() as u32,
    });
    Ok(outcome.map(|outcome| Passed { outcome, assemblies: Vec::new(), stamps }))
}

/// All that a release needs of the part's own lane.
fn fit_for_release(o: &mut Objections, state: &State) -> Result<(), Blocked> {
    let decisions = &state.decisions;
    o.unless_any(Reason::Scrapped, decisions.scrapped.iter().map(entry))?;
    o.unless_any(
        Reason::Contested,
        ascending(state.contests().flat_map(|contest| contest.sides)).map(|id| effect(&id)),
    )?;
    o.unless_any(Reason::OpenHold, decisions.open_holds.iter().map(|(id, _)| effect(id)))?;
    o.unless_any(Reason::OpenFinding, state.assessment().open.iter().map(|(id, _)| entry(id)))?;
    let revisions = decisions.revisions.standing_ids();
    if revisions.is_empty() {
        o.raise(o.blocked(Reason::NoRevision, names([])))?;
    }
    let mismatched = Vec::from_iter(state.mismatched().iter().map(ToString::to_string));
    let cut = mismatched.iter().map(|text| &text[..text.floor_char_boundary(MAX_NAME_BYTES)]);
    o.unless_any(Reason::MismatchedField, names(cut))?;
    o.unless_any(Reason::MissingMeasurement, names(state.unmeasured(&revisions)))?;
    o.unless_any(Reason::UnjudgedValue, names(state.unjudged().map(|(name, _)| name)))
}

fn install<W: World>(
    world: &mut W,
    o: &mut Objections,
    part: &str,
    state: &State,
    assembly: &str,
) -> Result<Result<Passed, Blocked>, W::Error> {
    let scrapped = [(part, state.is_scrapped()), (assembly, world.placement(assembly)?.is_scrapped())];
    let scrapped = scrapped.into_iter().filter_map(|(name, is_scrapped)| is_scrapped.then_some(name));
    let settled_in = state.installed_in().filter(|_| !state.decisions.placement_is_contested());
    if let Err(blocked) =
        o.unless_any(Reason::Scrapped, names(scrapped)).and(o.unless_any(Reason::AlreadyInstalled, names(settled_in)))
    {
        return Ok(Err(blocked));
    }
    if would_make_cycle(world, part, assembly)? {
        return Ok(Err(o.blocked(Reason::Cycle, names([assembly]))));
    }
    Ok(Ok(moved(state.decisions.placement.standing(), assembly)))
}

fn remove<W: World>(
    world: &mut W,
    o: &mut Objections,
    part: &str,
    state: &State,
    assembly: &str,
) -> Result<Result<Passed, Blocked>, W::Error> {
    // After retried moves, an assembly may list a part that has itself gone elsewhere.
    let is_installed = state.installed_in().any(|name| name == assembly)
        || (state.laws() >= Laws::Three && world.structure(assembly)?.decisions.components.contains(part));
    if !is_installed {
        return Ok(Err(o.blocked(Reason::NotInstalled, names(state.installed_in()))));
    }
    // A rival install into another assembly stays in force, and so wins the contest.
    let is_no_rival = |(_, into): (EffectId, &Option<String>)| into.as_ref().is_none_or(|into| into == assembly);
    let replaced = state.decisions.placement.groups().filter(|group| group.clone().any(is_no_rival));
    Ok(Ok(moved(replaced.flatten().collect(), assembly)))
}

fn moved(replaced: Vec<(EffectId, &Option<String>)>, assembly: &str) -> Passed {
    let assemblies = replaced.iter().filter_map(|(_, into)| into.as_deref()).chain([assembly]);
    Passed {
        outcome: Outcome::Moved { replaces: ascending(replaced.iter().map(|(id, _)| *id)).collect(), ends: Vec::new() },
        assemblies: ascending(assemblies).map(str::to_owned).collect(),
        stamps: Vec::new(),
    }
}
