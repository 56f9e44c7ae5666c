//! Comparing what hosts submitted with what hosts read back. A missing record is as wrong as a differing one.

use std::collections::{BTreeMap, BTreeSet};

use crate::plan::Plan;
use crate::records::{PartSet, Record, Tally};
use crate::workload::{Node, Part, Workload};

/// Everything that is wrong with a run, one sentence each.
pub fn check(plan: &Plan, workload: &Workload, records: &[Record]) -> Vec<String> {
    let mut wrong: Vec<String> = pick(records, |record| match record {
        Record::Wrong { what } => Some(what.clone()),
        _ => None,
    });
    wrong.extend(hosts_finished(plan, records));
    wrong.extend(load_was_played(workload, records));
    wrong.extend(trails_hold_what_was_acknowledged(plan, records));
    wrong.extend(super::destruction::last_orders_survive(plan, records));
    wrong.extend(super::photos::check(plan, workload, records));
    wrong.extend(readings_agree(plan, workload, records));
    wrong.extend(one_history_hash(plan, records));
    wrong
}

pub fn pick<'a, T, C: FromIterator<T>>(records: &'a [Record], pick: impl FnMut(&'a Record) -> Option<T>) -> C {
    records.iter().filter_map(pick).collect()
}

fn hosts_finished(plan: &Plan, records: &[Record]) -> Vec<String> {
    let (mut wrong, mut starts, mut finished) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    let digest = plan.digest();
    for record in records {
        match record {
            Record::Started { host, plan, .. } if *plan != digest => wrong.push(format!("{host} ran another plan")),
            Record::Started { start_unix_ms, .. } => drop(starts.insert(start_unix_ms)),
            Record::Finished { host } => drop(finished.insert(host)),
            _ => {}
        }
    }
    if starts.len() > 1 {
        wrong.push(format!("hosts were given different start times: {starts:?} ms"));
    }
    let unfinished = plan.hosts.iter().filter(|host| !finished.contains(&host.name));
    wrong.extend(unfinished.map(|host| format!("{} did not finish its share", host.name)));
    wrong
}

/// Every planned patch and order was acknowledged, and every reconnect and probe was timed.
fn load_was_played(workload: &Workload, records: &[Record]) -> Vec<String> {
    let shape = &workload.shape;
    let (mut patches, mut orders, mut last_orders) = (0, 0, 0);
    let (mut synced, mut seen) = (BTreeSet::new(), BTreeSet::<(u32, Part)>::new());
    for record in records {
        match record {
            Record::Acknowledged { node: Node::Tablet(_), slices, .. } => {
                patches += slices.values().copied().sum::<Tally>().count();
            }
            Record::Orders { answers, .. } => orders += answers.count(),
            Record::LastOrder { .. } => last_orders += 1,
            Record::Synced(sync) => drop(synced.insert((sync.tablet, sync.shift))),
            Record::Seen { plant, part, .. } if !shape.is_doomed(*plant) => drop(seen.insert((*plant, *part))),
            _ => {}
        }
    }
    let for_each_shift = [
        ("acknowledged patches", patches, shape.shift_patches()),
        ("answered orders", orders - last_orders, workload.shift_orders() - workload.last_orders().count() as u64),
        ("reconnects", synced.len() as u64, u64::from(shape.tablets)),
        ("sightings at plants", seen.len() as u64, workload.probes(0).len() as u64 * shape.survivors().count() as u64),
    ];
    let short = |(what, found, planned): (&str, u64, u64)| {
        let planned = planned * u64::from(shape.shifts);
        (found != planned).then(|| format!("the records have {found} {what}, and the plan {planned}"))
    };
    for_each_shift.into_iter().filter_map(short).collect()
}

fn trails_hold_what_was_acknowledged(plan: &Plan, records: &[Record]) -> Vec<String> {
    let mut wrong = Vec::new();
    let found: BTreeMap<u32, _> = pick(records, |record| match record {
        Record::Found { plant, slices, writers, .. } if *slices == plan.slices(*plant) => {
            Some((*plant, (slices, writers)))
        }
        _ => None,
    });
    let acknowledged: Vec<_> = pick(records, |record| match record {
        Record::Acknowledged { node, slices, .. } => Some((*node, slices)),
        _ => None,
    });
    for plant in plan.shape.survivors() {
        let at = Node::Plant(plant);
        let Some((slices, writers)) = found.get(&plant) else {
            wrong.push(format!("{at}'s trails were not checked"));
            continue;
        };
        let mut expected: BTreeMap<Node, Tally> = writers.keys().map(|writer| (*writer, Tally::default())).collect();
        for (writer, tallies) in &acknowledged {
            *expected.entry(*writer).or_default() +=
                slices.iter().filter_map(|slice| tallies.get(slice)).copied().sum();
        }
        for (writer, expected) in expected {
            let found = writers.get(&writer).copied().unwrap_or_default();
            if found.count() != expected.count() {
                let (found, expected) = (found.count(), expected.count());
                wrong.push(format!("{at}'s trails hold {found} writes of {writer}, which acknowledged {expected}"));
            } else if found != expected {
                wrong.push(format!("{at}'s trails hold other ids or values than {writer} acknowledged"));
            }
        }
    }
    wrong
}

fn readings_agree(plan: &Plan, workload: &Workload, records: &[Record]) -> Vec<String> {
    let read: BTreeMap<(PartSet, Node), Tally> = pick(records, |record| match record {
        Record::Read { node, parts, readings } => Some(((*parts, *node), *readings)),
        _ => None,
    });
    let mut readers = BTreeMap::<PartSet, Vec<Node>>::new();
    for plant in plan.shape.survivors() {
        for slice in plan.slices(plant) {
            readers.entry(PartSet::Slice(slice)).or_default().push(Node::Plant(plant));
        }
    }
    for tablet in 0..plan.shape.tablets {
        readers
            .insert(PartSet::WorklistOf(tablet), vec![Node::Plant(workload.final_home(tablet)), Node::Tablet(tablet)]);
    }
    let mut wrong = Vec::new();
    for (parts, nodes) in readers {
        let what = match parts {
            PartSet::Slice(slice) => format!("slice {slice} of the parts"),
            PartSet::WorklistOf(tablet) => format!("{}'s work list", Node::Tablet(tablet)),
        };
        let first = read.get(&(parts, nodes[0]));
        for &node in &nodes {
            match read.get(&(parts, node)) {
                None => wrong.push(format!("{node} did not read {what}")),
                Some(readings) if first.is_some_and(|first| first != readings) => {
                    wrong.push(format!("{node} and {} give different readings of {what}", nodes[0]));
                }
                Some(_) => {}
            }
        }
    }
    wrong
}

/// A history hash that every plant showed after the run, if there is one.
pub fn common_hash(plan: &Plan, records: &[Record]) -> Option<String> {
    let shown: BTreeMap<u32, &BTreeSet<String>> = pick(records, |record| match record {
        Record::Hashes { plant, hashes } => Some((*plant, hashes)),
        _ => None,
    });
    let everywhere = |hash: &&String| plan.shape.survivors().all(|n| shown.get(&n).is_some_and(|s| s.contains(*hash)));
    shown.values().next()?.iter().find(everywhere).cloned()
}

fn one_history_hash(plan: &Plan, records: &[Record]) -> Option<String> {
    common_hash(plan, records).is_none().then(|| "the plants never showed one history hash".into())
}
