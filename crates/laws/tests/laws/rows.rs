//! The rows of tables, held to the readings of seeded random histories.

use crate::*;
use std::collections::BTreeMap;
use twinlaw_laws::Archive;
use twinlaw_laws::rows::{Replayed, Selection};
use twinlaw_laws::testing::{History, doubting};

#[test]
fn rows_say_what_readings_do() {
    let mut met = BTreeMap::<_, u32>::new();
    for seed in 0..90 {
        let whole = match seed % 3 {
            0 => History::random(seed, 120).whole,
            1 => History::rich(seed, 120).whole,
            _ => doubting(seed, [1, 2].map(|id| site(id).writer), site(3).writer),
        };
        for part in whole.parts() {
            let (lane, reading) = (whole.lane(part).unwrap(), whole.reading(part));
            let replayed =
                Replayed::new(part, &lane, &|_| None, |state, held| state.fold_next(held, &|id: &_| whole.plan(id)));
            let (replayed, mut open, mut counting) = (replayed.unwrap(), Vec::new(), BTreeMap::<_, Vec<_>>::new());
            replayed.findings(&Selection::default(), |row| {
                assert!(row.is_open || !row.verdicts.is_empty());
                open.extend(row.is_open.then(|| json!([row.id, row.patch.body.kind()])));
            });
            let listed = reading["open_findings"].as_array().unwrap().iter().map(|it| json!([it["id"], it["kind"]]));
            assert_eq!(open, Vec::from_iter(listed), "seed {seed}");
            replayed.measurements(&Selection::default(), |row| {
                let limits = (row.tolerance.lower, row.tolerance.upper);
                let is_outside = row.value.is_some_and(|value| value.is_outside(limits));
                let may_fail_otherwise = row.verdict.is_some() || row.measure.unit.is_some();
                assert!(is_outside == (row.result == "fail") || (!is_outside && may_fail_otherwise), "seed {seed}");
                let shown = json!([row.id, row.value.map(|value| value.to_string()), row.result]);
                if row.struck.is_none() {
                    counting.entry(row.measure.characteristic.to_owned()).or_default().push(shown);
                }
                *met.entry(row.struck).or_default() += 1;
            });
            let summaries = reading["measurements"].as_object().unwrap().iter();
            let summaries =
                summaries.map(|(name, it)| (name, json!([it["count"], [it["id"], it["value"], it["result"]]])));
            let totals = counting.iter().map(|(name, rows)| (name, json!([rows.len(), rows.last()])));
            assert_eq!(BTreeMap::from_iter(totals), BTreeMap::from_iter(summaries), "seed {seed}");
        }
    }
    assert!(met.len() >= 5, "{met:?}");
}
