use super::{Mesh, Replayed, Selection, Tolerance};
use crate::State;
use crate::state::{Subject, ascending};
use std::ops::Range;
use twinlaw_history::cbor::Reader;
use twinlaw_history::entry::{Decimal, Disposition, Entry, FieldsRef, Law, Patch, Sketch};
use twinlaw_history::{EntryId, Position, WriterId};

pub struct Finding<'a> {
    pub part: &'a str,
    pub id: EntryId,
    pub writer: Option<&'a str>,
    pub patch: &'a Patch<'a>,
    pub about: About<'a>,
    pub tolerance: Tolerance,
    pub is_open: bool,
    /// The verdicts of its standing dispositions, each once.
    pub verdicts: Vec<Disposition>,
}

/// What a finding is about. A correction has all but the value and the fields from its target.
#[derive(Default)]
pub struct About<'a> {
    pub characteristic: Option<&'a str>,
    pub sample: Option<&'a str>,
    pub gauge: Option<&'a str>,
    pub unit: Option<&'a str>,
    pub value: Option<Decimal>,
    /// Of a flag.
    pub code: Option<&'a str>,
    pub fields: FieldsRef<'a>,
}

impl About<'_> {
    pub(super) fn of(state: &State, subject: Subject) -> About<'_> {
        let (evidence, row) = (&**state.evidence, state.evidence.measurement(subject));
        let (value, code) = match subject {
            Subject::Measurement(index) => (evidence.row(index).value, None),
            Subject::Fix(index) => (evidence.fixes[index as usize].value, None),
            Subject::Flag(index) => (None, Some(&*evidence.flags[index as usize].code)),
        };
        About {
            characteristic: evidence.characteristic_of(subject).map(|index| evidence.name(index)),
            sample: row.and_then(|row| evidence.label(row.sample)),
            gauge: row.and_then(|row| evidence.gauges.get_index(row.gauge as usize)).map(|gauge| &**gauge),
            unit: row.and_then(|row| evidence.label(row.unit)),
            value,
            code,
            fields: evidence.fields_of(subject),
        }
    }

    pub(super) fn passes(&self, mesh: &Mesh<'_>, at: twinlaw_history::entry::Time) -> bool {
        mesh.passes(self.characteristic.map(str::as_bytes), self.gauge.map(str::as_bytes), self.fields, at)
    }
}

impl Replayed<'_> {
    /// Those that are open or have a disposition, by position. So a finding that was saved twice comes once.
    pub fn findings(&self, selection: &Selection, mut visit: impl FnMut(&Finding<'_>)) {
        let state = &*self.state.sifted();
        let Some(mesh) = Mesh::new(selection, state) else { return };
        let (evidence, open, dispositions) =
            (&**state.evidence, &state.assessment().open, &state.decisions.dispositions);
        let closed = dispositions.keys().filter(|id| !selection.open && !open.contains_key(id));
        let subjects = open.values().copied().chain(closed.filter_map(|id| evidence.subject(id)));
        let subjects = subjects.filter(|it| About::of(state, *it).passes(&mesh, evidence.date(*it)));
        let mut subjects = Vec::from_iter(subjects.map(|subject| (evidence.origin(subject).0, subject)));
        subjects.sort_unstable_by_key(|(position, _)| *position);
        let mut examiner = state.examiner();
        for (&(Position { id, .. }, subject), (writer, bytes)) in subjects.iter().zip(self.locate(&subjects)) {
            let Ok(Entry::Patch(patch)) = &Entry::decode(&mut Reader::new(bytes)) else {
                unreachable!("a finding is a patch")
            };
            let standing = dispositions.get(&id).into_iter().flat_map(|register| register.groups().flatten());
            visit(&Finding {
                part: self.part,
                id,
                writer: (self.name_of)(writer),
                patch,
                about: About::of(state, subject),
                tolerance: Tolerance::of(&mut examiner, subject),
                is_open: open.contains_key(&id),
                verdicts: ascending(standing.map(|(_, verdict)| *verdict)).collect(),
            });
        }
    }

    /// The writer of each of these ascending patches, and its run's bytes from it on.
    fn locate(&self, sought: &[(Position, Subject)]) -> Vec<(WriterId, &[u8])> {
        let (mut found, mut rivals) = (vec![Default::default(); sought.len()], vec![0; sought.len()]);
        let runs = self.lane.runs().iter().map(|held| &held.run).filter(|run| run.law() == Law::Merge).map(|run| {
            let start = sought.partition_point(|(position, _)| position.height < run.first_height());
            (run, start..sought.partition_point(|(position, _)| position.height <= run.last().height))
        });
        let runs = Vec::from_iter(runs.filter(|(_, level)| !level.is_empty()));
        let after = |height| sought.partition_point(|(position, _)| position.height <= height);
        for (_, level) in &runs {
            let firsts = std::iter::successors(Some(level.start), |it| Some(after(sought.get(*it)?.0.height)));
            firsts.take_while(|first| *first < level.end).for_each(|first| rivals[first] += 1);
        }
        for (run, Range { start: mut next, end }) in runs {
            let (mut r, mut positions, mut height) =
                (Reader::new(run.entry_bytes()), run.positions(), run.first_height());
            while next < end {
                let bytes = r.rest();
                if Sketch::take(&mut r).is_none() {
                    r.skip().expect("a run's entries were checked when it was parsed");
                }
                positions.pass(bytes.len() - r.rest().len());
                if sought[next].0.height == height {
                    // Where only one run has the height, nothing need be hashed.
                    let mut search = || sought.binary_search_by_key(&positions.last(), |(position, _)| *position);
                    if let Ok(index) = if rivals[next] == 1 { Ok(next) } else { search() } {
                        found[index] = (run.writer(), bytes);
                    }
                    next = after(height);
                }
                height.0 += 1;
            }
        }
        found
    }
}
