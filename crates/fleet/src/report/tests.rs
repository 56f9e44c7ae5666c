//! The checker passes the records of a right run, and reports each planted wrong one.

use std::collections::BTreeMap;

use super::*;
use crate::plan::Checking;
use crate::records::{self, Answered, CoreTimes, EraSample, PartSet, Sample, Synced, Tally, ThreadTimes, Usage};
use crate::workload::{Node, Part};

/// The records that a right fleet leaves, by way of a host's file. Plant `n` shows everything after `n + 1` seconds.
fn right_run() -> (Plan, Vec<Record>) {
    let shape = Shape::from_flags("--plants 3 --tablets 2 --patches 500 --order-rate 30 --duration-s 2").unwrap();
    let plan = Plan::on_this_machine(shape, Checking::default()).unwrap();
    let (workload, host) = (Workload::new(plan.shape.clone()), plan.hosts[0].name.clone());
    let started = Record::Started { host: host.clone(), plan: plan.digest(), start_unix_ms: 0, late_us: 0, cores: 2 };
    let mut all = vec![started, Record::Finished { host: host.clone() }];
    let mut writers = BTreeMap::<Node, Tally>::new();

    for tablet in 0..2 {
        let (node, tally) = (Node::Tablet(tablet), Tally(500, 77 + u64::from(tablet)));
        writers.insert(node, tally);
        all.push(Record::Acknowledged { node, shift: 0, slices: [(1, tally)].into() });
        let (saved_us, readable_us) = (100_000, 200_000);
        let sync = Synced { tablet, shift: 0, saved_us, readable_us, received: 9, bytes_received: 99, retries: 0 };
        all.push(Record::Synced(sync));
        for node in [node, Node::Plant(workload.home(tablet))] {
            all.push(Record::Read { node, parts: PartSet::WorklistOf(tablet), readings: Tally(3, 5) });
        }
    }
    let orders = (0..3).flat_map(|plant| workload.orders(0, plant).map(move |order| (plant, order)));
    for (plant, order) in orders.chain(workload.hold_probes(0)) {
        let tally = Tally::order("part", &order.key, "id", "accepted");
        *writers.entry(Node::Plant(plant)).or_default() += tally;
        all.push(Record::Answered(Answered {
            plant,
            key: order.key,
            kind: order.steps[0].action.kind().into(),
            due_us: order.due_us,
            delay_us: 4_000,
            accepted: true,
            copies: 2,
            sites: 2,
            lanes: vec![(2, tally)],
            ..Answered::default()
        }));
    }
    for plant in 0..3 {
        let (node, delay_us) = (Node::Plant(plant), i64::from(plant + 1) * 1_000_000);
        all.extend(workload.probes(0).into_iter().map(|(_, part)| Record::Seen { plant, part, delay_us }));
        all.extend((0..3).map(|slice| Record::Read { node, parts: PartSet::Slice(slice), readings: Tally(4, 6) }));
        all.push(Record::Found {
            plant,
            slices: plan.slices(plant),
            writers: writers.clone(),
            last_orders: BTreeMap::new(),
        });
        all.push(Record::Hashes { plant, hashes: ["same".into(), format!("only at {plant}")].into() });
    }
    let folder = tempfile::tempdir().unwrap();
    records::write(&folder.path().join("below"), &host, all).unwrap();
    (plan, records::read(folder.path()).unwrap())
}

#[test]
fn a_right_run_passes_and_catch_up_counts_until_the_slowest_plant() {
    let (plan, records) = right_run();
    let report = Report::new(&plan, &records, &Faults::default());
    assert_eq!(report.wrong, Vec::<String>::new());
    assert_eq!(report.history_hash.as_deref(), Some("same"));
    let catch_up = report.figures.iter().find(|figure| figure.key == "catch_up_p99").unwrap();
    assert!((3.0..3.1).contains(&catch_up.value), "{catch_up:?}");
    assert!(report.to_string().lines().any(|line| line.starts_with("hold readable") && line.ends_with("missed")));
    assert_eq!(plot::svg(&report.timings, &[]).matches("h0").count(), 2);
}

fn value(report: &Report, key: &str) -> f64 {
    report.value(key).unwrap()
}

/// A right run in which every plant shows everything after 0.13 s.
fn quick_run() -> (Plan, Vec<Record>) {
    let (plan, mut records) = right_run();
    for record in &mut records {
        if let Record::Seen { delay_us, .. } = record {
            *delay_us = 130_000;
        }
    }
    assert!(Report::new(&plan, &records, &Faults::default()).sound);
    (plan, records)
}

#[test]
fn a_tablet_with_much_to_fetch_counts_in_catch_up_time() {
    let (plan, mut records) = quick_run();
    for record in &mut records {
        if let Record::Synced(sync @ Synced { tablet: 1, .. }) = record {
            (sync.received, sync.readable_us) = (500_000, 4_000_000);
        }
    }
    let report = Report::new(&plan, &records, &Faults::default());
    assert!(value(&report, "catch_up_p99") >= 4.0);
    assert_eq!((report.sound, &report.unsound[..]), (false, &["catch_up_p99".to_owned()][..]));
    let whole_run = &serde_json::to_value(&report).unwrap()["whole_run"];
    assert!((3.9..4.0).contains(&whole_run["then_worklist"][1].as_f64().unwrap()), "{whole_run}");
    assert!((0.03..0.031).contains(&whole_run["then_spread"][1].as_f64().unwrap()), "{whole_run}");
}

#[test]
fn a_refused_hold_is_a_miss_however_soon_it_is_readable() {
    let (plan, mut records) = quick_run();
    records.push(Record::RefusedProbe { part: Part::HoldProbe { shift: 0, number: 3 } });
    assert_eq!(Report::new(&plan, &records, &Faults::default()).unsound, ["hold_p99"]);
}

#[test]
fn orders_that_waited_are_apart_and_refused_ones_are_not() {
    let mut answers = Answers::default();
    let order = |delay_us| Answered { kind: "release".into(), delay_us, ..Answered::default() };
    answers.add(Answered { kind: "hold".into(), ..order(1_000) });
    answers.add(Answered { waited: true, ..order(5_000_000) });
    answers.add(Answered { waited_for_touch: true, ..order(9_000_000) });
    answers.add(Answered { waited: true, refused: true, ..order(2_000_000) });
    let report = Report::new(&right_run().0, &[Record::Orders { plant: 0, second: 0, answers }], &Faults::default());
    for (key, expected) in
        [("receipt_p99", 0.001), ("release_p99", 2.0), ("waited_max", 5.0), ("touch_max", 9.0), ("goodput", 0.5)]
    {
        assert!((expected..expected * 1.032).contains(&value(&report, key)), "{key}");
    }
    assert_eq!(
        ["refused_share", "waited_share", "touch_share"].map(|key| value(&report, key)),
        [0.25, 0.25, 1.0 / 3.0]
    );
}

#[test]
fn faults_change_what_is_timed_and_not_what_is_checked() {
    let (plan, mut records) = right_run();
    let figure = |records: &[Record], faults: &Faults, key: &str| {
        Report::new(&plan, records, faults).figures.into_iter().find(|figure| figure.key == key).unwrap().value
    };
    let lost = Faults { lost_plant: Some(2), ..Faults::default() };
    assert_eq!(figure(&records, &lost, "lost_catch_up_max"), 2.0);
    assert!(Report::new(&plan, &records, &lost).to_string().contains("1000 acknowledged patches and 80 orders"));
    let last_due_us = Workload::new(plan.shape.clone()).probes(0).last().unwrap().0;
    let split = Faults { split_s: Some(vec![0, 2]), ..Faults::default() };
    assert_eq!(figure(&records, &split, "converged"), (last_due_us + 1_000_000) as f64 / 1e6);
    records.retain(|record| !matches!(record, Record::Seen { plant: 2, .. }));
    assert!(!Report::new(&plan, &records, &lost).wrong.is_empty());
}

#[test]
fn each_planted_wrong_record_is_reported() {
    const TABLET: Node = Node::Tablet(1);
    type Plant = fn(&mut Record);
    let plants: [(&str, Plant); 8] = [
        ("plant-02's trails hold 499 writes of tablet-0001, which acknowledged 500", |record| {
            if let Record::Found { plant: 2, writers, .. } = record {
                writers.get_mut(&TABLET).unwrap().0 -= 1;
            }
        }),
        ("plant-00's trails hold other ids or values than plant-01 acknowledged", |record| {
            if let Record::Found { plant: 0, writers, .. } = record {
                writers.get_mut(&Node::Plant(1)).unwrap().1 ^= 1;
            }
        }),
        ("plant-01's trails hold 1 writes of tablet-0009, which acknowledged 0", |record| {
            if let Record::Found { plant: 1, writers, .. } = record {
                writers.insert(Node::Tablet(9), Tally(1, 1));
            }
        }),
        ("plant-01 and plant-00 give different readings of slice 2 of the parts", |record| {
            if let Record::Read { node: Node::Plant(1), parts: PartSet::Slice(2), readings } = record {
                readings.1 += 1;
            }
        }),
        ("give different readings of tablet-0001's work list", |record| {
            if let Record::Read { node: TABLET, readings, .. } = record {
                readings.1 += 1;
            }
        }),
        ("never showed one history hash", |record| {
            if let Record::Hashes { plant: 2, hashes } = record {
                hashes.remove("same");
            }
        }),
        ("ran another plan", |record| {
            if let Record::Started { plan, .. } = record {
                *plan += 1;
            }
        }),
        ("sightings at plants", |record| {
            if let Record::Seen { plant: plant @ 2, part: Part::FirstArticle { tablet: 0, .. }, .. } = record {
                *plant = 1;
            }
        }),
    ];
    let (plan, right) = right_run();
    for (expected, plant) in plants {
        let mut records = right.clone();
        records.iter_mut().for_each(plant);
        let report = Report::new(&plan, &records, &Faults::default());
        assert!(matches!(&report.wrong[..], [only] if only.contains(expected)), "{expected}: {:?}", report.wrong);
        assert!(!report.to_string().contains("were read back"));
    }
}

#[test]
fn no_record_of_a_right_run_can_go_missing_unnoticed() {
    let (plan, right) = right_run();
    let workload = Workload::new(plan.shape.clone());
    for (index, record) in right.iter().enumerate().filter(|(_, record)| !matches!(record, Record::Started { .. })) {
        let mut records = right.clone();
        records.remove(index);
        assert!(!check::check(&plan, &workload, &records).is_empty(), "{record:?}");
    }
}

#[test]
fn a_destroyed_sites_last_order_may_be_lost_only_if_it_had_one_site() {
    let (answered, other) = (Tally(1, 7), Tally(1, 8));
    for (sites, found, is_right) in [
        (2, Some(answered), true),
        (1, None, true),
        (2, None, false),
        (1, Some(other), false),
        (2, Some(Tally(2, 14)), false),
    ] {
        let (plan, mut records) = right_run();
        for record in &mut records {
            if let Record::Found { plant, last_orders, .. } = record {
                last_orders.extend(if *plant == 2 { found } else { Some(answered) }.map(|tally| ("k".into(), tally)));
            }
        }
        records.push(Record::LastOrder { key: "k".into(), sites, lanes: vec![(1, answered)] });
        assert_eq!(destruction::last_orders_survive(&plan, &records).is_empty(), is_right, "{sites} {found:?}");
    }
}

#[test]
fn what_a_collapsed_run_left_open_counts_until_it_stopped() {
    let (plan, mut records) = quick_run();
    records.retain(|record| !matches!(record, Record::Orders { plant: 1, second: 1, .. } | Record::Finished { .. }));
    records.retain(|record| !matches!(record, Record::Synced(Synced { tablet: 1, .. })));
    records.retain(|record| !matches!(record, Record::Seen { plant: 2, part: Part::HoldProbe { .. }, .. }));
    records.push(Record::Stopped { host: plan.hosts[0].name.clone(), at_us: 50_000_000 });
    let report = Report::new(&plan, &records, &Faults::default());
    for key in ["catch_up_p99", "receipt_p99", "hold_p50"] {
        assert!((48.0..51.6).contains(&value(&report, key)), "{key}: {report}");
    }
    assert_eq!(value(&report, "unanswered") as u64, 80 - report.orders.values().flatten().sum::<u64>());
    assert!(report.notes[0].contains("1 syncs and 20 sightings") && !report.wrong.is_empty(), "{report}");
}

/// One second of a plant with two cores.
fn sample(plant: u32, second: i64, stolen_us: u64, idle_us: u64) -> Record {
    let cores = CoreTimes { busy_us: 2_000_000 - stolen_us - idle_us, stolen_us, idle_us };
    let threads = [("era".to_owned(), ThreadTimes { cpu_us: cores.busy_us, ..ThreadTimes::default() })].into();
    let usage = Usage { wall_us: 1_000_000, cpu_us: cores.busy_us, cores, threads, ..Usage::default() };
    Record::Sampled(Sample {
        plant,
        end_us: second * 1_000_000,
        usage,
        memory_bytes: 1,
        disk_bytes: 100 * second as u64,
    })
}

#[test]
fn the_last_plant_is_named_with_its_cause_and_left_out_only_if_it_was_robbed() {
    for (stolen_us, idle_us, cause, others_hold_s) in [
        (220_000, 900_000, "11% of its time was stolen", 2.0),
        (180_000, 0, "its cores were full, and era took 1.82", 3.0),
        (0, 1_000_000, "it waited, with its cores 50% idle", 3.0),
    ] {
        let (plan, mut records) = right_run();
        records.extend((1..=5).flat_map(|second| [sample(1, second, 0, 0), sample(2, second, stolen_us, idle_us)]));
        records.push(Record::ErasSampled(EraSample { plant: 2, budget_bytes: 200, ..EraSample::default() }));
        let report = Report::new(&plan, &records, &Faults::default());
        assert_eq!(report.to_string().matches(&format!("100%  plant-02, showing: {cause}\n")).count(), 2, "{report}");
        assert!((others_hold_s..others_hold_s * 1.032).contains(&value(&report, "others_hold_p99")), "{report}");
        assert_eq!(value(&report, "disk_over_budget"), 2.5);
    }
}

#[test]
fn a_photo_counts_once_a_second_site_holds_it_and_must_be_read_back() {
    let shape = Shape::from_flags("--plants 3 --tablets 1 --notes 1 --photos 1").unwrap();
    let plan = Plan::new(shape, Checking::default(), "a x both\nb x plants\nc y plants", Some(7_400)).unwrap();
    let workload = Workload::new(plan.shape.clone());
    let held =
        |plant, delay_us| Record::PhotosHeld { plant, at_us: workload.photo_due_us(0) + delay_us, photos: vec![0] };
    let mut records = vec![held(0, 100_000), held(1, 200_000)];
    records.extend((0..2).map(|plant| Record::PhotosRead { plant, count: 1 }));
    let wrong = ["1 photos were never found at two sites", "plant 2 read back 0 of its 1 photos"];
    assert_eq!(photos::check(&plan, &workload, &records), wrong);
    records.extend([held(2, 4_000_000), Record::PhotosRead { plant: 2, count: 1 }]);
    assert!(photos::check(&plan, &workload, &records).is_empty());
    assert!((4.0..4.13).contains(&value(&Report::new(&plan, &records, &Faults::default()), "photos_p99")));
}

#[test]
fn an_archived_photo_counts_only_at_the_sites_that_the_plan_names() {
    let shape = Shape::from_flags("--plants 2 --tablets 1 --notes 1 --photos 1").unwrap();
    let mut plan = Plan::new(shape, Checking::default(), "a x both\nb y plants", Some(7_400)).unwrap();
    let due_us = Workload::new(plan.shape.clone()).photo_due_us(0);
    let held = |plant, delay_us| Record::PhotosHeld { plant, at_us: due_us + delay_us, photos: vec![0] };
    let archived = Record::PhotosArchived { at_us: due_us + (1 << 20), photos: vec![0] };
    let (by_one, by_both) = ([held(0, 1), archived.clone()], [held(0, 1), archived, held(1, 1 << 22)]);
    for (sites, records, expected_us, only_archived) in [
        (&[][..], &by_one[..], None, Some(1.0)),
        (&["x", "x"], &by_one, None, Some(1.0)),
        (&["x", "y"], &by_one, Some(1 << 20), None),
        (&[], &by_both, Some(1 << 22), None),
    ] {
        plan.archives.sites = Vec::from_iter(sites.iter().map(ToString::to_string));
        let report = Report::new(&plan, records, &Faults::default());
        let figure = |key| report.figures.iter().find(|figure| figure.key == key).map(|figure| figure.value);
        assert_eq!(figure("photos_p99"), expected_us.map(|us| f64::from(us) / 1e6), "{sites:?}");
        assert_eq!(figure("photos_only_archived"), only_archived, "{sites:?}");
    }
}
