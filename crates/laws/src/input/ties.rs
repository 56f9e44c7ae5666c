//! Finds which measurement of a call each further value belongs to, and writes that into both.

use super::{BadInput, Draft, Fault, Place};
use std::collections::BTreeMap;
use twinlaw_history::entry::limits::MAX_TIE;
use twinlaw_history::entry::{Body, Measure, Tie};

/// What users give as a measurement's `further`. Its distance is not known yet.
pub(super) const UNPLACED: [Tie; 2] = [Tie::Gauge { ahead: 1 }, Tie::Value { back: 1 }];

/// Gives each further value its distance, and each measurement that has some their count.
pub(super) fn tie_results(drafts: &mut [Draft]) -> Result<(), BadInput> {
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    drafts.iter().enumerate().for_each(|(index, draft)| parts.entry(&draft.part).or_default().push(index));
    for indexes in Vec::from_iter(parts.into_values()) {
        let measures = Vec::from_iter(indexes.iter().map(|index| match drafts[*index].decoded().body {
            Body::Measure(measure) => Some(measure),
            _ => None,
        }));
        let line = |place: usize| Place::Line(drafts[indexes[place]].line);
        let tied = ties_of(&measures).map_err(|(place, fault)| fault.at(line(place)))?;
        for (place, (tie, count)) in tied {
            drafts[indexes[place]].change_measure(|measure| (measure.tie, measure.further_count) = (tie, count));
        }
    }
    Ok(())
}

type Tied = BTreeMap<usize, (Option<Tie>, u32)>;

/// Takes one part's patches in order, with `None` for what is no measurement.
fn ties_of(patches: &[Option<Measure<'_>>]) -> Result<Tied, (usize, Fault)> {
    let (mut tied, mut result, mut gauges) = (Tied::new(), None, Vec::new());
    let mut tie = |further: usize, named: usize| {
        let tie = match u16::try_from(further.abs_diff(named)) {
            Ok(ahead @ ..=MAX_TIE) if further < named => Tie::Gauge { ahead },
            Ok(back @ ..=MAX_TIE) => Tie::Value { back },
            _ => {
                let cause = format!("a further value is at most {MAX_TIE} of its part's patches from its result");
                return Err((further, Fault::too_large(cause)));
            }
        };
        tied.entry(further).or_default().0 = Some(tie);
        tied.entry(named).or_default().1 += 1;
        Ok(())
    };
    let lacks = |place, what: &str| (place, Fault::from(format!("field \"further\": {what} in the same call")));
    let lacks_value = |place| {
        lacks(place, "\"gauge\" needs the part's next measure to have the same characteristic, value and verdict,")
    };
    for (place, measure) in patches.iter().enumerate().filter_map(|(place, it)| Some((place, it.as_ref()?))) {
        match measure.tie {
            Some(Tie::Gauge { .. }) => {
                gauges.push((place, measure));
                continue;
            }
            Some(Tie::Value { .. }) => {
                tie(place, result.ok_or_else(|| lacks(place, "\"value\" needs an earlier measure of the part"))?)?;
            }
            None => result = Some(place),
        }
        for (further, same) in gauges.drain(..) {
            if (same.characteristic, same.value, same.verdict)
                != (measure.characteristic, measure.value, measure.verdict)
            {
                return Err(lacks_value(further));
            }
            tie(further, place)?;
        }
    }
    gauges.first().map_or(Ok(tied), |(place, _)| Err(lacks_value(*place)))
}
