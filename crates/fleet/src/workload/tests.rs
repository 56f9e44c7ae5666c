use std::collections::{BTreeMap, BTreeSet};

use super::inspection::Length;
use super::orders::Action;
use super::*;

fn workload(flags: &str) -> Workload {
    Workload::new(Shape::from_flags(flags).unwrap())
}

#[test]
fn the_reference_shape_has_the_reference_proportions() {
    let reference = workload("--reference");
    assert_eq!(reference.shape.parts(), 1_000_000);
    assert_eq!(reference.shape.shift_patches(), 150_000_000);
    let visits = reference.visits(0, 7);
    assert_eq!(visits.len(), 400);
    assert!(visits.iter().all(|visit| visit.measurements == 125));
    let before: BTreeSet<Part> = reference.worklist(0, 7).into_iter().collect();
    assert_eq!(reference.worklist(1, 7).iter().filter(|part| before.contains(part)).count(), 20);
    let at_largest = (0..3_000).filter(|&tablet| reference.home(tablet) == 0).count();
    assert!((597..=603).contains(&at_largest), "{at_largest}");
    assert_eq!(reference.orders(0, 0).last().unwrap().key, "co-0-0-479999");
}

#[test]
fn the_ends_of_a_shift_are_those_of_its_visits() {
    for flags in ["", "--patches 1001 --tablet-parts 7", "--patches 100", "--tablet-parts 3 --shared-parts 2"] {
        let (workload, visits) = (workload(flags), workload(flags).visits(0, 3));
        let ends = ((visits[0].part, visits[0].measurements), visits[visits.len() - 1].measurements);
        assert_eq!(workload.ends_of_shift(0, 3), ends, "{flags}");
    }
}

#[test]
fn a_seed_fixes_the_patches_and_another_changes_them() {
    let patches = |flags| workload(flags).shift_patches(0, 3).collect::<Vec<_>>();
    assert_eq!(patches("--patches 1000"), patches("--patches 1000"));
    assert_ne!(patches("--patches 1000"), patches("--patches 1000 --seed 2"));
}

#[test]
fn one_measurement_in_a_hundred_fails_and_values_are_noisy() {
    for workload in ["", "--file-rows"].map(workload) {
        let (mut failing, mut values) = (0, BTreeSet::new());
        for (part, patch) in workload.shift_patches(0, 0) {
            let value = Length::parse(&patch.value.unwrap()).unwrap();
            let characteristic = workload.drawing(part).characteristic(&patch.characteristic.unwrap()).unwrap();
            failing += u32::from(!characteristic.admits(value));
            values.insert(value);
        }
        assert!((420..580).contains(&failing), "{failing}");
        assert!(values.len() > 20_000, "{}", values.len());
    }
}

#[test]
fn every_shape_records_as_many_patches_as_it_says_and_ends_on_the_first_article() {
    for flags in [
        "--tablets 2 --patches 1",
        "--tablets 2 --patches 1001 --notes 11 --photos 3 --photo-bytes 10",
        "--tablets 2 --patches 300 --one-patch-a-part",
        "--tablets 3 --patches 2500 --assembly-tablets 2 --worklist-parts 700",
    ] {
        let workload = workload(flags);
        let touched = workload.touched_parts();
        let mut count = 0;
        for tablet in 0..workload.shape.tablets {
            let parts: Vec<Part> = workload.shift_patches(0, tablet).map(|(part, _)| part).collect();
            assert_eq!(parts.last(), Some(&Part::FirstArticle { shift: 0, tablet }), "{flags}");
            assert!(parts.iter().all(|part| touched.contains(part)), "{flags}");
            count += parts.len() as u64;
        }
        assert_eq!(count, workload.shape.shift_patches(), "{flags}");
    }
}

#[test]
fn orders_are_of_every_kind_in_time_order_and_each_lift_follows_its_hold() {
    let workload = workload("--plants 1 --order-rate 400");
    let (mut kinds, mut held, mut last_us) = (BTreeSet::new(), BTreeMap::new(), 0);
    for order in workload.orders(0, 0) {
        assert!((last_us..workload.shift_end_us(0)).contains(&order.due_us));
        last_us = order.due_us;
        let body: serde_json::Value = serde_json::from_str(&workload.order_json(&order)).unwrap();
        assert_eq!(body["steps"][0]["kind"], order.steps[0].action.kind());
        kinds.insert(order.steps[0].action.kind());
        match &order.steps[0].action {
            Action::Hold { reference } => assert!(held.insert(reference.clone(), order.due_us).is_none()),
            Action::Lift { reference } => assert!(order.due_us - held[reference] > 900_000),
            _ => {}
        }
    }
    assert_eq!(kinds.len(), 8);
}

#[test]
fn the_ranking_follows_its_exponent() {
    let zipf = Zipf::new(1_000, 0.8);
    let mut rng = Rng::with_seed(1);
    let mut counts = [0.0_f64; 1_000];
    (0..400_000).for_each(|_| counts[zipf.draw(&mut rng) as usize] += 1.0);
    let exponent = (counts[0] / counts[9]).log10();
    assert!((exponent - 0.8).abs() < 0.03, "{exponent}");
}

#[test]
fn a_bad_shape_names_its_flag() {
    for (flags, flag) in [("--plants 0", "--plants"), ("--parts 5", "--parts"), ("--photos 1", "--notes")] {
        assert!(Shape::from_flags(flags).unwrap_err().to_string().contains(flag), "{flags}");
    }
}
