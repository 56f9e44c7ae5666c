//! What the plan has and the records lack. Each such request counts as lasting until its host stopped, so the figures of
//! a run that collapsed are lower bounds, and are never those of the lucky requests alone.

use std::collections::{BTreeMap, BTreeSet};

use super::check::pick;
use crate::plan::Plan;
use crate::records::{Answered, Answers, Record, Synced};
use crate::workload::{Node, Part, Workload};

#[derive(Default)]
pub struct Unanswered {
    /// They stand in for the missing records. They are timed, and never checked.
    pub records: Vec<Record>,
    pub orders: u64,
    pub syncs: u64,
    pub sightings: u64,
}

/// When each node's host stopped. A host that left no records has no such time.
pub fn stops_us(plan: &Plan, records: &[Record]) -> BTreeMap<Node, i64> {
    let stops: Vec<_> = pick(records, |record| match record {
        Record::Stopped { host, at_us } => Some((plan.host(host).ok()?, *at_us)),
        _ => None,
    });
    stops.into_iter().flat_map(|(host, at_us)| host.nodes().map(move |node| (node, at_us))).collect()
}

impl Unanswered {
    pub fn new(plan: &Plan, workload: &Workload, records: &[Record]) -> Unanswered {
        let (mut seen, mut first_seen_us) = (BTreeSet::new(), BTreeMap::<Part, i64>::new());
        let (mut synced, mut answers) = (BTreeSet::new(), BTreeMap::new());
        for record in records {
            match record {
                Record::Seen { plant, part, delay_us } => {
                    seen.insert((*plant, *part));
                    first_seen_us.entry(*part).and_modify(|us| *us = *delay_us.min(us)).or_insert(*delay_us);
                }
                Record::Synced(sync) => drop(synced.insert((sync.shift, sync.tablet))),
                Record::Orders { plant, second, answers: more } => drop(answers.insert((*plant, *second), more)),
                _ => {}
            }
        }
        let (shape, stops_us, mut all) = (&plan.shape, stops_us(plan, records), Unanswered::default());
        let open_us =
            |node: Node, due_us: i64| stops_us.get(&node).map(|stop_us| stop_us - due_us).filter(|us| *us > 0);
        for shift in 0..shape.shifts {
            for (due_us, part) in workload.probes(shift) {
                for plant in shape.survivors().filter(|plant| !seen.contains(&(*plant, part))) {
                    let Some(delay_us) = open_us(Node::Plant(plant), due_us) else { continue };
                    all.sightings += 1;
                    all.records.push(Record::Seen { plant, part, delay_us });
                }
            }
            for tablet in (0..shape.tablets).filter(|tablet| !synced.contains(&(shift, *tablet))) {
                let due_us = workload.reconnect_due_us(shift, tablet);
                let Some(readable_us) = open_us(Node::Tablet(tablet), due_us) else { continue };
                // Only the sync's answer has the time of saving. A plant that showed the shift had saved it.
                let saved_us = *first_seen_us.get(&Part::FirstArticle { shift, tablet }).unwrap_or(&readable_us);
                all.syncs += 1;
                let sync = Synced { tablet, shift, saved_us, readable_us, received: 0, bytes_received: 0, retries: 0 };
                all.records.push(Record::Synced(sync));
            }
        }
        for plant in shape.survivors() {
            for (second, kinds) in planned_orders(workload, plant) {
                // The records do not say which orders of a second are missing, so each counts from that second's end.
                let Some(delay_us) = open_us(Node::Plant(plant), i64::from(second + 1) * 1_000_000) else { continue };
                let mut missing = Answers::default();
                for (kind, planned) in kinds {
                    let answered = answers.get(&(plant, second)).map_or(0, |answers| answers.count_of(kind));
                    (answered..planned)
                        .for_each(|_| missing.add(Answered { kind: kind.into(), delay_us, ..Answered::default() }));
                }
                all.orders += missing.count();
                all.records.extend((missing.count() > 0).then_some(Record::Orders { plant, second, answers: missing }));
            }
        }
        all
    }

    pub fn note(&self) -> Option<String> {
        let Unanswered { orders, syncs, sightings, .. } = self;
        (!self.records.is_empty()).then(|| {
            format!(
                "The run stopped with {orders} orders, {syncs} syncs and {sightings} sightings at plants still open. Each \
                 counts as ending then, so times are lower bounds."
            )
        })
    }
}

/// How many orders of each kind a plant is given in each second.
fn planned_orders(workload: &Workload, plant: u32) -> BTreeMap<u32, BTreeMap<&'static str, u64>> {
    let mut seconds = BTreeMap::<u32, BTreeMap<_, _>>::new();
    for shift in 0..workload.shape.shifts {
        let holds = workload.hold_probes(shift).filter(|(at, _)| *at == plant).map(|(_, order)| order);
        for order in workload.orders(shift, plant).chain(holds) {
            let kinds = seconds.entry((order.due_us / 1_000_000) as u32).or_default();
            *kinds.entry(order.steps[0].action.kind()).or_default() += 1;
        }
    }
    seconds
}
