use crate::Dossier;
use crate::lanes::ProvenLane;
use std::convert::Infallible;
use std::sync::Arc;
use twinlaw_history::entry::Time;
use twinlaw_history::{Basis, Lane, PlanId, Position};
use twinlaw_laws::{Archive, Deep, Laws, State, Status};

/// One of a dossier's lanes, replayed at a basis.
pub struct View<'a> {
    pub(crate) dossier: &'a Dossier,
    pub(crate) part: &'a str,
    /// All that the file has of the lane.
    pub(crate) whole: &'a ProvenLane,
    /// What is under the basis.
    pub(crate) lane: Arc<Lane>,
    pub(crate) state: State,
    /// Its components are read as plants knew them then.
    pub(crate) known_at: Option<Time>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum NotInExport {
    #[error("the export has no part {0:?}")]
    Part(String),
    #[error("the export does not hold that basis: it lacks entry {} at height {}", .0.id, .0.height)]
    Entry(Position),
}

impl Dossier {
    /// The part that was exported, at the basis that was asked for.
    pub fn as_exported(&self) -> View<'_> {
        self.view(&self.claim.part, Some(&self.claim.basis)).expect("the statement's part and basis were checked")
    }

    /// Any lane in the file, at `basis` or else at the exporter's heads.
    pub fn view(&self, part: &str, basis: Option<&Basis>) -> Result<View<'_>, NotInExport> {
        let (part, whole) = self.lanes.get_key_value(part).ok_or_else(|| NotInExport::Part(part.to_owned()))?;
        let (state, lane) = match basis.filter(|basis| **basis != whole.lane.heads()) {
            Some(basis) => {
                whole.lane.at(basis).map(|lane| (self.replay(&lane), Arc::new(lane))).map_err(NotInExport::Entry)?
            }
            None => (self.whole_state(whole), whole.lane.clone()),
        };
        Ok(View { dossier: self, part, whole, state, lane, known_at: None })
    }

    pub(crate) fn whole_state(&self, whole: &ProvenLane) -> State {
        whole.state.get_or_init(|| self.replay(&whole.lane)).clone().under(self.laws)
    }

    fn replay(&self, lane: &Lane) -> State {
        twinlaw_laws::replay(lane, &|id: &PlanId| self.plan(id))
            .expect("each cited plan is in the file")
            .under(self.laws)
    }
}

impl View<'_> {
    pub fn status(&self) -> Status {
        self.state.status()
    }

    /// Its components at any depth, as the exporter held them or as they were known, worst first. Those not in the file have no status.
    pub fn components(&self) -> Vec<(Option<Status>, String)> {
        self.deep(self.state.laws()).worst_first(self.part)
    }

    pub(crate) fn deep(&self, laws: Laws) -> Deep {
        let lookup = |part: &str| {
            let other = || {
                let whole = self.dossier.lanes.get(part)?;
                let Some(at) = self.known_at else { return Some(self.dossier.whole_state(whole)) };
                let basis = Some(self.dossier.date(whole, at).basis).filter(|it| !it.positions().is_empty())?;
                Some(self.dossier.view(part, Some(&basis)).ok()?.state)
            };
            let state = if part == self.part { Some(self.state.clone()) } else { other() };
            Ok::<_, Infallible>(state.map(|state| state.under(laws)))
        };
        let Ok(deep) = twinlaw_laws::deep(self.part, lookup);
        deep
    }

    /// The exact bytes that any node gives at this basis.
    pub fn reading(&self) -> Vec<u8> {
        twinlaw_laws::reading(&self.state, self.part, &self.lane.heads())
    }

    /// JSON Lines, each with its line feed.
    pub fn trail(&self) -> impl Iterator<Item = Vec<u8>> {
        twinlaw_laws::trail_lines(&self.lane)
    }
}
