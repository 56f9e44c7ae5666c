//! One exporter can be behind, or leave an entry out. Several plants that sign the same heads are harder to doubt.

use super::{Incomparable, Report, counted, time};
use crate::Dossier;
use std::collections::BTreeSet;
use twinlaw_history::{Basis, Role};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Confirmation {
    pub is_confirmed: bool,
    /// The indexes of the other exports that do not agree with the first.
    pub differing: Vec<usize>,
    pub report: String,
}

impl Dossier {
    fn heads_of(&self, part: &str) -> Option<&Basis> {
        let lanes = &self.claim.lanes;
        Some(&lanes[lanes.binary_search_by(|(name, _)| name.as_str().cmp(part)).ok()?].1)
    }

    /// Whether all exports agree on this one's part and its components, and `plants_min` unrevoked plants have signed them.
    pub fn confirm(&self, others: &[Dossier], plants_min: usize) -> Result<Confirmation, Incomparable> {
        if others.iter().any(|other| other.exporter.fleet() != self.exporter.fleet()) {
            return Err(Incomparable::Fleets);
        }
        let (part, all) = (&self.claim.part, || [self].into_iter().chain(others));
        let whole = self.view(part, None).expect("the statement's part was checked");
        let subjects = whole.deep(self.claim.laws).parts;
        let (mut report, mut plants, mut differing, mut earliest_ms) =
            (Report::default(), BTreeSet::new(), Vec::new(), i64::MAX);
        for (index, dossier) in all().enumerate() {
            let (exporter, at_ms) = (&dossier.exporter, dossier.claim.at_ms);
            let differs =
                |lane: &&String| dossier.heads_of(lane).is_none_or(|heads| self.heads_of(lane) != Some(heads));
            let difference = match subjects.keys().find(differs) {
                _ if dossier.claim.part != *part => Some(format!("DIFFERS: it is of part {:?}", dossier.claim.part)),
                Some(lane) if dossier.heads_of(lane).is_none() => Some(format!("DIFFERS: it lacks part {lane:?}")),
                lane => lane.map(|lane| format!("DIFFERS: it has other heads of part {lane:?}")),
            };
            differing.extend(difference.is_some().then_some(index));
            let word = match difference {
                Some(difference) => difference,
                None if exporter.role() != Role::Plant => "agrees, but a tablet does not count".to_owned(),
                None if all().any(|it| it.contents.revoked.contains_key(&exporter.id())) => {
                    "agrees, but is revoked".to_owned()
                }
                None if dossier.claim.is_as_held => "agrees, but was made as held, and does not count".to_owned(),
                None if !plants.insert(exporter.id()) => "agrees, but is counted already".to_owned(),
                None => {
                    earliest_ms = earliest_ms.min(at_ms);
                    "agrees".to_owned()
                }
            };
            report.line(format_args!(
                "Export {}, by {} at {}, {word}.",
                index + 1,
                exporter.name().escape_debug(),
                time(at_ms)
            ));
        }
        let is_confirmed = differing.is_empty() && plants.len() >= plants_min.max(1);
        let signers = counted(plants.len() as u64, "plant", "plants");
        report.line(match is_confirmed {
            true => format!(
                "Part {part:?} reads {}, and {signers} held just this history of it, at {} or later. An offline tablet may hold more.",
                whole.status(),
                time(earliest_ms)
            ),
            false if differing.is_empty() => format!("Part {part:?} is NOT CONFIRMED: {signers} signed this history, of {plants_min} needed."),
            false => format!("Part {part:?} is NOT CONFIRMED: not all of the exports agree."),
        });
        let differing = differing.into_iter().filter_map(|index: usize| index.checked_sub(1)).collect();
        Ok(Confirmation { is_confirmed, differing, report: report.0 })
    }
}
