//! What a state means: contests, escapes and the status.

use super::{Release, State, ascending};
use twinlaw_history::{EffectId, EntryId};

/// Ordered from the worst to the best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Status {
    Escape,
    Scrapped,
    Contested,
    Held,
    Nonconforming,
    InWork,
    Released,
}

impl Status {
    pub const ALL: [Status; 7] =
        [Self::Escape, Self::Scrapped, Self::Contested, Self::Held, Self::Nonconforming, Self::InWork, Self::Released];

    pub fn name(self) -> &'static str {
        ["escape", "scrapped", "contested", "held", "nonconforming", "in-work", "released"][self as usize]
    }

    pub fn from_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|status| status.name() == name)
    }

    /// Whether a view of an assembly with this status must also name such a component. A bad component always counts.
    /// One that is in work, or is not held, counts only in a released assembly.
    pub fn is_marked_by(self, component: Option<Status>) -> bool {
        component.unwrap_or(Self::InWork) < self.max(Self::InWork)
    }

    /// Sorts an assembly's components with the worst first. Of equal statuses, one with an open finding is the worse.
    pub fn rank_of_component(status: Option<Status>, has_open_finding: bool) -> impl Ord {
        (status.unwrap_or(Self::InWork), !has_open_finding, status.is_none())
    }
}

impl std::fmt::Display for Status {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(self.name())
    }
}

/// Effects in force that clash, or orders that a patch may or may not follow.
#[derive(Debug, Clone)]
pub(crate) struct Contest {
    pub kind: &'static str,
    pub finding: Option<EntryId>,
    /// Ascending.
    pub sides: Vec<EffectId>,
    /// The patches that may or may not follow those, ascending. Only a contest of doubts has any.
    pub entries: Vec<EntryId>,
}

impl State {
    pub fn status(&self) -> Status {
        if self.is_escape_by_orders() { Status::Escape } else { self.sifted().status_by_evidence() }
    }

    fn is_escape_by_orders(&self) -> bool {
        let is_held_against = |id| self.decisions.holds_by_sight.keys().any(|sight| !self.decisions.saw_end(sight, id));
        self.decisions.releases.standing_ids().iter().any(|id| self.is_scrapped() || is_held_against(id))
    }

    /// Whether a standing release makes it one, even if that is in doubt.
    pub(super) fn is_escape(&self) -> bool {
        self.is_escape_by_orders() || self.is_any_release_belied()
    }

    fn is_any_release_belied(&self) -> bool {
        self.decisions.releases.groups().flatten().any(|(id, release)| self.is_belied(&id, release))
    }

    fn status_by_evidence(&self) -> Status {
        let decisions = &self.decisions;
        if self.is_any_release_belied() {
            if self.is_escape_in_doubt() { Status::Contested } else { Status::Escape }
        } else if self.is_scrapped() {
            Status::Scrapped
        } else if self.is_contested() {
            Status::Contested
        } else if !decisions.open_holds.is_empty() {
            Status::Held
        } else if !self.assessment().open.is_empty() {
            Status::Nonconforming
        } else if decisions.releases.groups().flatten().any(|(id, _)| !decisions.ended.contains(&id)) {
            Status::Released
        } else {
            Status::InWork
        }
    }

    pub(crate) fn is_scrapped(&self) -> bool {
        !self.decisions.scrapped.is_empty()
    }

    /// Whether a finding whose writer saw `seen` makes a release an escape.
    pub(super) fn counts_against(&self, release: &EffectId, seen: &[EffectId]) -> bool {
        !self.decisions.ended.contains(release) || seen.binary_search(release).is_err()
    }

    fn is_belied(&self, id: &EffectId, release: &Release) -> bool {
        let (evidence, assessment) = (&**self.evidence, self.assessment());
        let has_finding = match evidence.may_have_doubts(self.laws()) {
            true => {
                assessment.open.values().any(|it| self.counts_against(id, &evidence.followed(&self.decisions, *it).ids))
            }
            false => {
                assessment.open_by_view.keys().any(|view| self.counts_against(id, &evidence.views[*view as usize]))
            }
        };
        has_finding
            || self.unmeasured(&release.revisions).next().is_some()
            || self.unjudged_against(*id, release).next().is_some()
    }

    /// Whether there is any of [`State::contests`], without listing its sides.
    fn is_contested(&self) -> bool {
        let decisions = &self.decisions;
        decisions.revision_is_contested()
            || decisions.placement_is_contested()
            || decisions.doubtful_components().next().is_some()
            || decisions.cycle().next().is_some()
            || decisions.release_is_contested()
            || !self.assessment().disputed.is_empty()
            || !self.contests_of_doubts().is_empty()
    }

    /// In the order that a reading shows them.
    pub(crate) fn contests(&self) -> impl Iterator<Item = Contest> {
        let decisions = &self.decisions;
        let contest = |kind, sides| Contest { kind, finding: None, sides, entries: Vec::new() };
        let release =
            || ascending(decisions.releases.standing_ids().into_iter().chain(decisions.uncovered.iter().copied()));
        let cycle = || {
            let moves = decisions.cycle().flat_map(|part| decisions.moves[part].standing_ids());
            ascending(moves.chain(decisions.placement.standing_ids()))
        };
        let component =
            || ascending(decisions.doubtful_components().flat_map(|part| decisions.moves[part].standing_ids()));
        let of_the_part = [
            decisions.revision_is_contested().then(|| contest("revision", decisions.revisions.standing_ids())),
            decisions.placement_is_contested().then(|| contest("installation", decisions.placement.standing_ids())),
            decisions.doubtful_components().next().map(|_| contest("component", component().collect())),
            decisions.cycle().next().map(|_| contest("cycle", cycle().collect())),
            decisions.release_is_contested().then(|| contest("release", release().collect())),
        ];
        let disputes = self.assessment().disputed.iter().map(move |finding| Contest {
            finding: Some(*finding),
            ..contest("disposition", decisions.dispositions[finding].standing_ids())
        });
        of_the_part.into_iter().flatten().chain(disputes).chain(self.contests_of_doubts())
    }
}
