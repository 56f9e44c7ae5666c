//! What must outlive a destroyed site.

use std::collections::BTreeMap;

use super::check::pick;
use crate::plan::Plan;
use crate::records::{Histogram, Record, Tally};
use crate::workload::Node;

/// Each of the site's last orders that was answered with two sites is at every other plant, as it was answered.
/// One that was answered with one site is there in the same way, or not at all.
pub fn last_orders_survive(plan: &Plan, records: &[Record]) -> Vec<String> {
    let found: BTreeMap<u32, _> = pick(records, |record| match record {
        Record::Found { plant, last_orders, .. } => Some((*plant, (plan.slices(*plant), last_orders))),
        _ => None,
    });
    let mut wrong = Vec::new();
    for record in records {
        let Record::LastOrder { key, sites, lanes } = record else { continue };
        for (plant, (slices, orders)) in &found {
            let expected: Tally = lanes.iter().filter(|lane| slices.contains(&lane.0)).map(|lane| lane.1).sum();
            let at = Node::Plant(*plant);
            match orders.get(key) {
                Some(found) if *found != expected => wrong.push(format!("{at} holds {key} otherwise than answered")),
                None if *sites >= 2 && expected.count() > 0 => {
                    wrong.push(format!("{at} lacks {key}, which was answered with {sites} sites"));
                }
                _ => {}
            }
        }
    }
    wrong
}

/// Takes out of `timed` the times of this site's receipts from the destruction on.
pub fn take_later_receipts(plan: &Plan, site: &str, timed: &mut [Record]) -> Histogram {
    let mut times = Histogram::default();
    for record in timed {
        if let Record::Orders { plant, second, answers } = record
            && plan.shape.destroy_s.is_some_and(|from| *second >= from)
            && plan.site(*plant) == site
        {
            times.merge(&std::mem::take(&mut answers.prompt));
        }
    }
    times
}
