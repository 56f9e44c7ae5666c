use super::{Mesh, Replayed, Selection, Tolerance};
use crate::state::{Fate, Subject};
use twinlaw_history::EntryId;
use twinlaw_history::cbor::Reader;
use twinlaw_history::entry::{Body, Decimal, Entry, Law, Measure, Patch, Sketch, Verdict};

pub struct Measurement<'a> {
    pub part: &'a str,
    pub id: EntryId,
    pub writer: Option<&'a str>,
    /// These two are as it was recorded.
    pub patch: &'a Patch<'a>,
    pub measure: &'a Measure<'a>,
    /// These two are as its corrections left it.
    pub value: Option<Decimal>,
    pub verdict: Option<Verdict>,
    pub tolerance: Tolerance,
    /// As in a reading.
    pub result: &'static str,
    /// None if it counts.
    pub struck: Option<&'static str>,
    /// It repeats another's value for a further gauge.
    pub is_companion: bool,
}

impl Replayed<'_> {
    /// By position.
    pub fn measurements(&self, selection: &Selection, mut visit: impl FnMut(&Measurement<'_>)) {
        let Replayed { part, lane, state, name_of } = self;
        let Some(mesh) = Mesh::new(selection, state) else { return };
        // The state has a row for each measurement, in this order.
        let (mut selected, mut rows) = (Vec::new(), 0..);
        for held in lane.runs().iter().filter(|held| held.run.law() == Law::Merge) {
            let (mut r, writer) = (Reader::new(held.run.entry_bytes()), name_of(held.run.writer()));
            for index in 0..held.run.count() {
                let (bytes, sketch) = (r.rest(), Sketch::take(&mut r));
                match sketch {
                    None => r.skip().expect("a run's entries were checked when it was parsed"),
                    Some(it) if index >= held.held => {
                        let row =
                            rows.next().filter(|_| mesh.passes(Some(it.characteristic), it.gauge, it.fields, it.at()));
                        selected.extend(row.map(|row| (row, writer, bytes)));
                    }
                    Some(_) => {}
                }
            }
        }
        if selected.is_empty() {
            return;
        }
        let (evidence, mut examiner) = (&**state.evidence, state.examiner());
        assert_eq!(rows.start as usize, evidence.rows.len());
        selected.sort_by_key(|(row, ..)| evidence.row(*row).position);
        for (index, writer, bytes) in selected {
            let Ok(Entry::Patch(patch @ Patch { body: Body::Measure(measure), .. })) =
                &Entry::decode(&mut Reader::new(bytes))
            else {
                unreachable!("it had a sketch")
            };
            let row = evidence.row(index);
            let (value, verdict) = evidence.corrected(state.laws(), row);
            visit(&Measurement {
                part,
                id: row.position.id,
                writer,
                patch,
                measure,
                value,
                verdict,
                tolerance: Tolerance::of(&mut examiner, Subject::Measurement(index)),
                result: examiner.result(row),
                struck: match examiner.fate(row) {
                    Fate::Counts => None,
                    Fate::Repeat => Some("repeat"),
                    Fate::Withdrawn => Some("withdrawn"),
                    Fate::VoidedById => Some("voided-by-id"),
                    Fate::VoidedByGauge => Some("voided-by-gauge"),
                    Fate::Incomplete => Some("incomplete"),
                },
                is_companion: examiner.is_companion(row),
            });
        }
    }
}
