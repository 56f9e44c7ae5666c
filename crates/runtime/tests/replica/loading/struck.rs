//! A plant's hold on a part that rests on a file's value which may be a struck one again.

use super::*;
use crate::exports::{exported, exported_while_running, while_running};
use crate::gauges::sweep;
use twinlaw_laws::STRUCK_HOLD;
use twinlaw_runtime::{Filter, Replica, Upkeep};

const SHEET: &str = "Serial,Char,Value\nP,C1,10.01\n";

/// Lets a plant write all that it owes, as its threads would.
pub(super) fn settle(plant: &Replica) -> usize {
    while plant.tend_catalogue().unwrap() == Upkeep::More {}
    plant.has_marked_parts().unwrap();
    sweep(plant, 100)
}

fn holds(plant: &Replica) -> Vec<Value> {
    read(plant, "P")["holds"].as_array().unwrap().clone()
}

fn status(plant: &Replica) -> Value {
    read(plant, "P")["status"].clone()
}

impl Shop {
    /// The part P has the value of `sheet`.
    fn with_sheet(sheet: &str) -> Shop {
        let shop = Shop::with_plans(&["P"]);
        shop.load("a.csv", sheet);
        shop.sync();
        shop
    }

    pub(super) fn finalise(&self) {
        self.site.finalise(&self.plant);
        self.sync();
    }

    fn void_of(&self, place: usize) -> Value {
        json!({"kind": "void", "part": "P", "measurements": [self.entries("P", "measure")[place]["id"]], "text": "bad setup"})
    }

    /// Loads a sheet at a tablet that holds nothing.
    fn load_elsewhere(&self, sheet: &str, mode: Mode) -> Node {
        let (tablet, alone) = (self.site.tablet(), |_: &str| Err(std::io::ErrorKind::NotFound.into()));
        let file = RawFile { name: "a.csv", bytes: sheet.as_bytes(), options: &self.options, beside: &alone };
        tablet.as_tablet().load_file(&file, &Load { mode, ..Load::default() }, self.tick()).unwrap();
        tablet
    }

    fn deliver(&self, sheet: &str, mode: Mode) {
        send(&self.load_elsewhere(sheet, mode), &self.plant);
    }

    /// P's only value is voided, and a second tablet has loaded it again.
    fn with_a_revived_value() -> Shop {
        let shop = Shop::with_sheet(SHEET);
        shop.accept(shop.void_of(0));
        shop.deliver(SHEET, Mode::Plain);
        shop
    }

    /// The same for a part that was released.
    pub(super) fn with_an_undone_escape() -> Shop {
        let shop = Shop::with_sheet(SHEET);
        shop.accept(release("P"));
        shop.accept(shop.void_of(0));
        shop.deliver(SHEET, Mode::Plain);
        assert_eq!(status(&shop.plant), "released");
        shop
    }
}

#[test]
fn a_second_load_makes_up_for_no_voided_or_withdrawn_value_whichever_came_first() {
    for (is_voided, comes_first) in [(true, true), (true, false), (false, true), (false, false)] {
        let shop = Shop::with_sheet(SHEET);
        let (void, target) = (shop.void_of(0), shop.entries("P", "measure")[0]["id"].clone());
        comes_first.then(|| shop.deliver(SHEET, Mode::Plain));
        match is_voided {
            true => shop.accept(void),
            false => shop.record(json!({"kind": "correct", "part": "P", "target": target, "text": "another piece"})),
        }
        (!comes_first).then(|| shop.deliver(SHEET, Mode::Again));
        assert_eq!([shop.order(release("P")), shop.order(release("P"))], ["open-hold"; 2]);
        let [hold] = &holds(&shop.plant)[..] else { panic!("not one hold") };
        let spare = shop.entries("P", "measure").into_iter().find(|it| it["id"] != target).unwrap();
        assert_eq!(hold["ref"], STRUCK_HOLD);
        assert!(hold["text"].as_str().unwrap().contains(spare["id"].as_str().unwrap()), "{hold}");
        assert_sound(&shop.plant);
    }
}

#[test]
fn a_part_with_a_spare_copy_and_no_strike_is_released() {
    let shop = Shop::with_sheet(SHEET);
    shop.deliver(SHEET, Mode::Plain);
    assert_eq!((shop.order(release("P")), settle(&shop.plant)), ("accepted", 0));
}

#[test]
fn another_row_of_the_struck_values_own_load_is_not_in_question() {
    let shop = Shop::with_sheet(&text(VALUES, "P,C1,10.01;P,C1,10.02"));
    shop.withdraw("P", "10.01");
    assert_eq!(shop.order(release("P")), "accepted");
}

#[test]
fn a_timed_row_that_was_also_loaded_alone_stands_in_for_no_other_row() {
    let rows = ["P,C1,10.01,2026-03-02 07:00:05", "P,C1,10.02,2026-03-02 07:01:05"];
    for voided in ["10.01", "10.02"] {
        let shop = Shop::with_sheet(&text(TIMED_VALUES, &rows.join(";")));
        let void = shop.void_of(usize::from(voided == "10.02"));
        // Its copy has no number, and stands for both since it is lower in the lane.
        shop.deliver(&text(TIMED_VALUES, rows[1]), Mode::Plain);
        shop.accept(void);
        assert_eq!(shop.order(release("P")), "open-hold", "{voided}");
    }
}

#[test]
fn a_retest_is_cleared_by_its_own_time_or_by_what_its_tablet_held() {
    let own: fn(&str) -> String = |at| text(TIMED_VALUES, &format!("P,C1,10.02,{at}"));
    let head: fn(&str) -> String = |at| format!("Inspection Date: {at}\n{VALUES}P,C1,10.02\n");
    let none: fn(&str) -> String = |_| text(VALUES, "P,C1,10.02");
    let (old, ahead) = (Some("2026-03-02T07:00:05Z"), Some("2099-03-02T07:00:05Z"));
    // Each has the verdict at a tablet that holds the void, and at one that does not.
    for (sheet, at, mode, expected) in [
        (own, None, Mode::Again, [true, true]),
        (own, None, Mode::OnlyNew, [false, false]),
        (own, None, Mode::Replace, [false, false]),
        (own, old, Mode::Again, [false, false]),
        (own, ahead, Mode::Plain, [false, false]),
        (head, None, Mode::Plain, [true, false]),
        (head, old, Mode::Again, [false, false]),
        (none, None, Mode::Again, [true, false]),
        (none, None, Mode::OnlyNew, [false, false]),
    ] {
        let released = [true, false].map(|holds_it| {
            let shop = Shop::with_plans(&["P"]);
            shop.record(measure("P", "10.01"));
            shop.accept(shop.void_of(0));
            let sheet = sheet(at.unwrap_or(&shop.now()));
            if holds_it {
                _ = shop.load_with("b.csv", &sheet, mode)
            } else {
                shop.deliver(&sheet, mode)
            }
            shop.order(release("P"))
        });
        assert_eq!(
            released,
            expected.map(|it| if it { "accepted" } else { "open-hold" }),
            "{mode:?} {}",
            sheet(at.unwrap_or("now"))
        );
    }
}

#[test]
fn after_a_void_of_a_gauge_a_value_must_state_a_gauge_and_be_no_version_of_a_file() {
    let sheet = |gauge: &str| format!("Serial,Char,Value,Gauge\nP,C1,10.01,{gauge}\n");
    for (second, mode, verdict) in [
        (sheet("G-4"), Mode::Plain, "accepted"),
        (sheet("G-4"), Mode::Replace, "open-hold"),
        (SHEET.to_owned(), Mode::Plain, "open-hold"),
    ] {
        let shop = Shop::with_sheet(&sheet("G-3"));
        shop.accept(json!({"kind": "void", "part": "P", "gauge": "G-3", "text": "dropped"}));
        shop.deliver(&second, mode);
        assert_eq!(shop.order(release("P")), verdict);
    }
}

#[test]
fn a_replacement_that_states_no_gauge_revives_no_recalled_value() {
    let shop = Shop::with_sheet("Serial,Char,Value,Gauge\nP,C1,10.01,G-3\n");
    shop.accept(json!({"kind": "recall", "gauge": "G-3", "text": "dropped"}));
    shop.load_with("a.csv", SHEET, Mode::Replace);
    assert_eq!(shop.order(release("P")), "open-hold");
}

#[test]
fn a_finalised_fleets_tablet_leaves_a_mended_label_to_the_plant() {
    let sheet = |order: u8| format!("Work Order: W-{order}\n{SHEET}");
    let shop = Shop::with_sheet(&sheet(71));
    shop.accept(shop.void_of(0));
    shop.refuses_with("a.csv", &sheet(17), Mode::Replace, &["was voided"]);
    shop.finalise();
    assert_eq!(shop.load_with("a.csv", &sheet(17), Mode::Replace), 1);
    assert_eq!(shop.order(release("P")), "open-hold");
}

#[test]
fn no_version_of_a_sheet_brings_back_its_voided_first_row() {
    let dated = |day: u8| format!("Inspection Date: 2026-03-0{day}\n{SHEET}");
    let sheet = |order: u8, head: &str, rows: &str| format!("Work Order: W-{order}\n{}", text(head, rows));
    let timed = |order, value: &str| sheet(order, TIMED_VALUES, &format!("P,C1,{value},2026-03-02 07:00:05"));
    let sampled = |order, rows| sheet(order, "Serial,Char,Sample,Value,Timestamp\n", rows);
    let equal = ["P,C1,1,10.01,2026-03-02 07:00:05", "P,C1,2,10.01,2026-03-02 07:05:05"];
    let both = equal.join(";");
    for (first, second, mode) in [
        (dated(1), dated(2) + "Q,C1,10.02\n", Mode::OnlyNew),
        (timed(71, "10.01"), timed(17, "10.01"), Mode::Replace),
        (timed(71, "10.0123"), timed(71, "10.012"), Mode::Replace),
        (sheet(71, VALUES, "P,C1,10.01;P,C1,10.02"), sheet(17, VALUES, "P,C1,10.02"), Mode::Replace),
        (sampled(71, &both), sampled(17, equal[0]), Mode::Replace),
        (sampled(71, &both), sampled(17, equal[1]), Mode::Replace),
    ] {
        for holds_the_void in [true, false] {
            let shop = Shop::with_sheet(&first);
            shop.finalise();
            shop.site.accept(&shop.plant, &[shop.void_of(0)]);
            holds_the_void.then(|| shop.sync());
            shop.load_with("a.csv", &second, mode);
            assert_ne!(shop.order(release("P")), "accepted", "{holds_the_void} {second}");
        }
    }
}

#[test]
fn a_corrected_file_that_drops_a_voided_sample_does_not_end_the_need_for_it() {
    let head = "Serial,Char,Sample,Value\n";
    let shop = Shop::with_sheet(&text(head, "P,C1,left,10.01;P,C1,right,10.02"));
    shop.site.accept(&shop.plant, &[shop.void_of(0)]);
    assert_eq!(shop.try_load("a.csv", &text(head, "P,C1,right,10.02"), Mode::Replace).unwrap().withdrawn.len(), 1);
    assert_eq!(shop.order(release("P")), "open-hold");
    shop.withdraw("P", "10.01");
    assert_eq!(shop.order(release("P")), "accepted");
}

#[test]
fn a_second_load_of_a_voided_retest_answers_no_rework() {
    let shop = Shop::new();
    shop.plan_nothing("P");
    shop.load("a.csv", &text(VERDICTS, "P,C1,fail"));
    shop.dispose("P", "rework");
    let retest = text(VERDICTS, "P,C1,pass");
    (0..2).for_each(|_| _ = shop.load_with("b.csv", &retest, Mode::Again));
    shop.accept(shop.void_of(1));
    assert_eq!(shop.order(release("P")), "open-hold");
}

#[test]
fn the_plant_lifts_its_hold_after_a_retest_and_holds_again_if_that_is_struck() {
    let shop = Shop::with_a_revived_value();
    assert_eq!(shop.order(release("P")), "open-hold");
    shop.record(measure("P", "10.03"));
    shop.sync();
    assert_eq!((settle(&shop.plant), status(&shop.plant)), (1, json!("in-work")));
    shop.withdraw("P", "10.03");
    assert_eq!(shop.order(release("P")), "open-hold");
    shop.load_with("b.csv", &text(VALUES, "P,C1,10.02"), Mode::Again);
    assert_eq!(shop.order(release("P")), "accepted");
    assert_sound(&shop.plant);
}

#[test]
fn a_persons_lift_clears_the_named_values_against_those_strikes_alone() {
    let shop = Shop::with_a_revived_value();
    assert_eq!(shop.order(release("P")), "open-hold");
    shop.accept(lift("P", STRUCK_HOLD));
    shop.accept(release("P"));
    shop.deliver(&text(VALUES, "P,C1,10.04"), Mode::Plain);
    assert_eq!((settle(&shop.plant), status(&shop.plant)), (0, json!("released")));
    shop.sync();
    shop.withdraw("P", "10.04");
    shop.sync();
    assert_eq!((settle(&shop.plant), status(&shop.plant)), (1, json!("escape")));
}

#[test]
fn a_persons_own_hold_with_that_ref_stays() {
    let shop = Shop::with_sheet(SHEET);
    shop.accept(hold("P", STRUCK_HOLD));
    assert_eq!((settle(&shop.plant), shop.order(release("P"))), (0, "open-hold"));
}

#[test]
fn a_reload_ends_no_escape_even_if_the_plant_stops_before_it_writes_the_hold() {
    let mut shop = Shop::with_an_undone_escape();
    // With so little memory, the catalogue saves each fold.
    shop.plant.options.cache_bytes = 0;
    let plant = shop.site.restart(shop.plant);
    while plant.tend_catalogue().unwrap() == Upkeep::More {}
    let plant = shop.site.restart(plant);
    assert_eq!((settle(&plant), status(&plant), settle(&plant)), (1, json!("escape"), 0));
}

#[test]
fn an_export_and_a_repeated_release_do_not_wait_for_the_sweep() {
    let (shop, order) = (Shop::with_sheet(SHEET), keyed("first", &[release("P")]));
    shop.plant.begin_watching_struck_values();
    tick(&shop.plant, vec![order.clone()]);
    shop.accept(shop.void_of(0));
    shop.deliver(SHEET, Mode::Plain);
    let undone = while_running(shop.site.copy(&shop.plant), |runtime| runtime.undone(&order, 0..1)).unwrap();
    assert!(undone.concat().contains("may be a struck one"), "{undone:?}");
    assert!(shop.plant.awaits_a_recall("P", false));
    assert_eq!(exported(&shop.plant, "P"), "deferred");
    assert_eq!(exported_while_running(shop.plant, "P"), "escape");
}

#[test]
fn a_part_that_was_released_before_the_upgrade_is_held_only_once_it_is_measured_or_ordered_on() {
    let shop = Shop::with_an_undone_escape();
    shop.plant.as_plant().begin_watching_struck_values();
    shop.record(count("P"));
    shop.sync();
    assert_eq!((settle(&shop.plant), status(&shop.plant)), (0, json!("released")));
    shop.accept(revise("E"));
    let listed = shop.plant.parts(&Filter { in_question: true, ..Filter::default() }, None, 10).unwrap().parts;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| &*it.part)), ["P"]);
    assert_eq!(exported(&shop.plant, "P"), "released");
    assert!(!shop.plant.awaits_a_recall("P", false));
    shop.accept(install("P", "E"));
    shop.record(measure("E", "1.5"));
    assert_eq!((shop.order(release("E")), status(&shop.plant)), ("component-not-released", json!("escape")));
}

#[test]
fn plants_that_were_apart_keep_one_hold_and_one_lift_ends_it() {
    let (shop, site) = (Shop::with_an_undone_escape(), Site::starting_at(100));
    let plants = [&shop.plant, &site.plant(), &site.plant()];
    let meet = || plants.iter().for_each(|from| plants.iter().for_each(|to| _ = send(from, to)));
    meet();
    assert_eq!(plants.map(|plant| settle(plant)), [1; 3]);
    meet();
    assert_eq!((holds(plants[0]).len(), plants.map(|plant| settle(plant))), (3, [1; 3]));
    meet();
    assert_eq!((holds(plants[0]).len(), plants.map(|plant| settle(plant))), (1, [0; 3]));
    site.accept(plants[1], &[lift("P", STRUCK_HOLD)]);
    meet();
    assert_eq!((plants.map(|plant| settle(plant)), status(plants[2])), ([0; 3], json!("released")));
}

#[test]
fn a_plant_lifts_no_hold_whose_values_it_lacks() {
    let (shop, far) = (Shop::with_sheet(SHEET), Site::starting_at(100).plant());
    shop.accept(release("P"));
    shop.accept(shop.void_of(0));
    send(&shop.plant, &far);
    let unsettled = vec![send(&shop.load_elsewhere(SHEET, Mode::Plain), &shop.plant)];
    shop.plant.tend_catalogue().unwrap();
    let order = twinlaw_runtime::Sweep::default().step(shop.plant.as_plant()).unwrap().order.unwrap();
    shop.plant.as_plant().tick(TickInput { unsettled, ..input(vec![order]) }).unwrap();
    admit(&far, crate::spreading::own_ticks(&shop.plant, &far));
    assert_eq!((settle(&far), holds(&far).len()), (0, 1));
}

#[test]
fn a_release_waits_for_a_spreading_strike_or_retest() {
    let verdict = |shop: &Shop| {
        let unsettled = vec![send(&shop.tablet, &shop.plant)];
        gist(
            &shop
                .plant
                .as_plant()
                .tick(TickInput { unsettled, ..input(vec![shop.site.order(&[release("P")])]) })
                .unwrap()
                .answers[0],
        )
    };
    let shop = Shop::with_sheet(SHEET);
    shop.deliver(SHEET, Mode::Plain);
    shop.withdraw("P", "10.01");
    assert_eq!([verdict(&shop), verdict(&shop)], ["waiting", "open-hold"]);
    shop.record(measure("P", "10.02"));
    assert_eq!([verdict(&shop), verdict(&shop)], ["waiting", "accepted"]);
}

#[test]
fn an_order_cannot_void_a_value_and_release_on_its_spare_copy() {
    let shop = Shop::with_sheet(SHEET);
    shop.deliver(SHEET, Mode::Plain);
    for steps in [[shop.void_of(0), release("P")], [release("P"), shop.void_of(0)]] {
        let order = shop.site.order(&steps);
        assert_eq!(shop.plant.as_plant().dry_run(&order, NOW_MS).err().map(|it| it.kind()), Some(Code::BadInput));
        assert_eq!(gists(&tick(&shop.plant, vec![order])), ["bad-input"]);
    }
}

#[test]
fn a_dry_run_sees_the_hold_and_its_lift() {
    let shop = Shop::with_a_revived_value();
    let verdict = || shop.plant.as_plant().dry_run(&shop.site.order(&[release("P")]), NOW_MS).unwrap().would_be;
    assert_eq!((verdict(), holds(&shop.plant).len()), ("rejected", 0));
    assert_eq!(shop.order(release("P")), "open-hold");
    shop.record(measure("P", "10.02"));
    shop.sync();
    assert_eq!((verdict(), holds(&shop.plant).len()), ("accepted", 1));
}

/// A limit: a retest with the same result would give the same sheet.
#[test]
#[should_panic(expected = "a struck value is released")]
fn a_redated_sheet_is_held() {
    let sheet = |at: &str| format!("Inspection Date: {at}\n{SHEET}");
    let shop = Shop::with_sheet(&sheet("2026-03-02T07:00:05Z"));
    shop.accept(shop.void_of(0));
    shop.load("a.csv", &sheet(&shop.now()));
    assert_eq!(shop.order(release("P")), "open-hold", "a struck value is released");
}

/// A limit: a retest with the same result would give the same sheet and the same option.
#[test]
#[should_panic(expected = "a struck value is released")]
fn a_sheet_that_is_falsely_said_to_be_new_is_held() {
    let shop = Shop::with_sheet(SHEET);
    shop.accept(shop.void_of(0));
    shop.load_with("a.csv", SHEET, Mode::Again);
    assert_eq!(shop.order(release("P")), "open-hold", "a struck value is released");
}
