//! Recalls of a gauge across the fleet, carried into a lane as a plant would.

use crate::*;
use std::sync::Arc;
use twinlaw_history::Run;
use twinlaw_history::entry::Time;
use twinlaw_laws::{Archive, Order, RECALLS, Recall};

fn recall(kind: &str) -> Value {
    json!({"kind": kind, "part": null, "gauge": "G", "text": "out of calibration"})
}

/// Writes the voids that P is owed or owes, and says how many there were.
pub fn settle(site: &mut Site) -> usize {
    let (recalls, state) = (site.state(RECALLS), site.state(P));
    let mut owed = recalls.steps_owed(P, &state);
    if owed.is_empty() && site.laws >= Laws::Four {
        let ends_it = |run: &&Arc<Run>| run.part() == RECALLS && run.summary().is_turning;
        let (enders, lane) =
            (Vec::from_iter(site.log.iter().filter(ends_it).map(|run| run.writer())), site.lane(P).unwrap());
        let early = |it: Recall<'_>| it.void_of_early_values((&lane, &state), &enders, |_| Ok::<_, ()>(false)).unwrap();
        let voids = recalls.old_ends(&state).into_iter().filter_map(early).chain(recalls.doubts_owed(&state));
        owed.extend(voids.map(|void| (P, void)));
    }
    for (lane, void) in &owed {
        assert!(site.decide(&Order::of_a_plant(format!("void-{}", site.log.len()), lane, void.clone())).is_accepted());
    }
    owed.len()
}

fn by_gauge() -> Value {
    with(measure("1.5"), "gauge", "G")
}

fn counting(site: &Site) -> u64 {
    site.reading(P)["measurements"]["C1"]["count"].as_u64().unwrap_or(0)
}

/// Takes in only P's lane.
fn learn_p(site: &mut Site, other: &Site) {
    other.log.iter().filter(|run| run.part() == P).for_each(|run| site.admit(run.clone()));
}

#[test]
fn a_recall_voids_every_value_until_it_ends_and_then_those_dated_before_its_end() {
    let mut site = released();
    site.accept(recall("recall"));
    assert_eq!([settle(&mut site), settle(&mut site)], [1, 0]);
    site.patch(with(measure("1.5"), "gauge", "G"));
    assert_eq!((site.status(P), &site.reading(P)["voided_gauges"][0]["recalled"]), (Status::Escape, &json!(true)));

    site.accept(recall("end-recall"));
    assert_eq!(site.reject(recall("end-recall"), Reason::NoSuchRecall), ["G"]);
    let mut tablet = peer(&site, 2);
    tablet.patch(with(measure("1.25"), "gauge", "G"));
    assert_eq!([settle(&mut site), settle(&mut site)], [1, 0]);
    site.patch(with(with(measure("1.5"), "gauge", "G"), "at", "2020-12-01T08:00:00Z"));
    assert_eq!(site.status(P), Status::Escape);
    site.learn(&tablet);
    assert_eq!((site.status(P), &site.reading(P)["measurements"]["C1"]["count"]), (Status::Released, &json!(1)));
}

#[test]
fn a_lane_is_owed_a_void_only_once_it_has_a_value_from_the_gauge() {
    let mut site = revised();
    site.accept(recall("recall"));
    site.patch(with(measure("1.5"), "gauge", "other"));
    assert_eq!(settle(&mut site), 0);
    site.patch(with(measure("1.5"), "gauge", "G"));
    assert_eq!(settle(&mut site), 1);
}

#[test]
fn an_ended_recall_leaves_a_lane_alone_until_it_gets_a_value_dated_before_the_end() {
    let mut site = revised();
    site.accept(recall("recall"));
    site.accept(recall("end-recall"));
    site.patch(by_gauge());
    assert_eq!(settle(&mut site), 0);
    site.patch(with(with(measure("1.5"), "gauge", "G"), "at", "2020-12-01T08:00:00Z"));
    assert_eq!(settle(&mut site), 1);
}

/// No clock shows that such a value is old, as when the plant's was slow.
#[test]
fn a_value_whose_writer_had_not_seen_the_end_stays_void_whatever_its_date() {
    for (laws, counts) in [(Laws::Two, 1), (Laws::Three, 0)] {
        let mut plant = by_laws(laws, &revised());
        let mut offline = peer(&plant, 2);
        offline.patch(with(by_gauge(), "at", "2027-01-15T08:04:00Z"));
        plant.accept(recall("recall"));
        plant.accept(recall("end-recall"));
        let mut plant = by_laws(Laws::Three, &plant);
        plant.learn(&offline);
        settle(&mut plant);
        assert_eq!(counting(&plant), counts, "ended under laws {laws}");
        assert_eq!(counting(&by_laws(Laws::Two, &plant)), 1);
    }
}

#[test]
fn a_value_must_have_seen_the_end_of_each_recall() {
    let mut site = revised();
    for _ in 0..2 {
        site.accept(recall("recall"));
        site.accept(recall("end-recall"));
        site.patch(with(by_gauge(), "at", "2027-01-15T08:01:00Z"));
        settle(&mut site);
        assert_eq!(counting(&site), 1);
    }
}

#[test]
fn a_value_with_an_unknown_or_a_future_date_follows_no_void_and_no_end() {
    let void = json!({"kind": "void", "gauge": "G", "text": "worn"});
    for at in ["unknown", "2999-01-01T00:00:00Z"] {
        for steps in [vec![], vec![void.clone()], vec![recall("recall"), recall("end-recall")]] {
            let mut site = revised();
            steps.iter().for_each(|step| site.accept(step.clone()));
            let (old, new) = (with(by_gauge(), "at", at), with(by_gauge(), "value", "1.25"));
            site.record(&[&old, &new, &old, &new].map(|patch| about_p(patch.clone()).to_string()).join("\n"));
            settle(&mut site);
            let shown = &site.reading(P)["measurements"]["C1"];
            let (count, max) = if steps.is_empty() { (4, "1.5") } else { (2, "1.25") };
            assert_eq!((&shown["count"], &shown["max"]), (&json!(count), &json!(max)), "{at}, {steps:?}");
        }
    }
}

#[test]
fn a_value_with_no_date_does_not_follow_an_end_of_laws_2_either() {
    let mut old = by_laws(Laws::Two, &revised());
    old.accept(recall("recall"));
    old.accept(recall("end-recall"));
    let mut site = by_laws(Laws::Three, &old);
    site.patch(with(by_gauge(), "at", "unknown"));
    assert_eq!((settle(&mut site), counting(&site)), (1, 0));
}

#[test]
fn an_end_of_laws_2_strikes_undated_and_future_values_whatever_their_writer_had_heard() {
    for at in ["unknown", "2999-01-01T00:00:00Z"] {
        for heard in 0..3 {
            let mut old = by_laws(Laws::Two, &revised());
            old.patch(by_gauge());
            let mut tablet = peer(&by_laws(Laws::Three, &old), 2);
            old.accept(recall("recall"));
            old.accept(recall("end-recall"));
            settle(&mut old);
            match heard {
                0 => {}
                1 => learn_p(&mut tablet, &old),
                _ => tablet.learn(&old),
            }
            (0..20).for_each(|_| tablet.join("the time goes by"));
            let (undated, new) = (with(by_gauge(), "at", at), with(by_gauge(), "value", "1.25"));
            tablet.record(&[&undated, &new, &undated].map(|patch| about_p(patch.clone()).to_string()).join("\n"));
            let mut plant = by_laws(Laws::Three, &old);
            plant.learn(&tablet);
            let shown = &plant.reading(P)["measurements"]["C1"];
            assert_eq!((&shown["count"], &shown["max"]), (&json!(1), &json!("1.25")), "{at}, {heard}");
        }
    }
}

#[test]
fn a_retried_end_that_met_another_recall_leaves_the_gauge_recalled_until_it_is_ended_again() {
    let mut north = released();
    north.accept(recall("recall"));
    let (mut south, retried) = (peer(&north, 2), order_json("retried", [recall("end-recall")]));
    north.order(&retried);
    south.accept(recall("recall"));
    south.order(&retried);
    settle(&mut south);
    north.learn(&south);
    north.patch(by_gauge());
    settle(&mut north);
    assert_eq!((north.status(P), counting(&north)), (Status::Escape, 0));

    north.accept(recall("end-recall"));
    north.patch(by_gauge());
    settle(&mut north);
    assert_eq!((north.status(P), counting(&north)), (Status::Released, 1));
}

#[test]
fn a_void_that_has_outlived_its_recall_puts_it_back_so_that_it_can_be_ended() {
    let mut restored = released();
    let mut lost = peer(&restored, 2);
    lost.accept(recall("recall"));
    settle(&mut lost);
    learn_p(&mut restored, &lost);
    assert_eq!([settle(&mut restored), settle(&mut restored)], [1, 0]);
    assert_eq!(restored.reading(RECALLS)["recalls"], lost.reading(RECALLS)["recalls"]);

    restored.accept(recall("end-recall"));
    restored.patch(by_gauge());
    assert_eq!((settle(&mut restored), restored.status(P)), (1, Status::Released));
}

#[test]
fn a_void_that_has_outlived_the_end_of_its_recall_puts_that_back() {
    let mut restored = released();
    restored.accept(recall("recall"));
    let mut lost = peer(&restored, 2);
    lost.accept(recall("end-recall"));
    settle(&mut lost);
    learn_p(&mut restored, &lost);
    assert_eq!([settle(&mut restored), settle(&mut restored)], [1, 0]);
    assert_eq!(restored.reading(RECALLS)["recalls"], lost.reading(RECALLS)["recalls"]);
}

#[test]
fn a_retry_of_a_void_or_of_an_end_strikes_no_value_that_followed_its_first_receipt() {
    for step in [json!({"kind": "void", "gauge": "G", "text": "worn"}), recall("end-recall")] {
        let mut north = released();
        if step["kind"] == "end-recall" {
            north.accept(recall("recall"));
        }
        let (mut south, retried) = (peer(&north, 2), order_json("retried", [step]));
        north.order(&retried);
        north.patch(by_gauge());
        (0..20).for_each(|_| south.join("the time goes by"));
        south.order(&retried);
        settle(&mut south);
        north.learn(&south);
        settle(&mut north);
        assert_eq!((north.status(P), counting(&north)), (Status::Released, 1), "{retried}");
    }
}

#[test]
fn no_choice_of_keys_makes_more_voids_cancel_a_gauges_mark() {
    let (mut plant, void) = (revised(), json!({"kind": "void", "gauge": "G", "text": "worn"}));
    plant.accept(void.clone());
    let mut offline = peer(&plant, 2);
    offline.patch(with(by_gauge(), "at", "2027-01-15T08:04:00Z"));

    // Any 257 ids have some whose exclusive or is 0. Each row is a sum of ids, with their keys.
    let order = |key: &usize| order_json(&key.to_string(), [void.clone()]);
    let mut rows = std::collections::BTreeMap::<usize, ([u8; 32], std::collections::BTreeSet<usize>)>::new();
    let cancelling = (0..).find_map(|key| {
        let id = twinlaw_history::entry::effect_id(&Order::parse(order(&key).as_bytes()).unwrap().id(), 0);
        let (mut sum, mut keys) = (id.0, std::collections::BTreeSet::from([key]));
        while let Some(bit) = (0..256).find(|bit| sum[bit / 8] >> (bit % 8) & 1 == 1) {
            let Some((other, its_keys)) = rows.get(&bit) else { return rows.insert(bit, (sum, keys)).and(None) };
            (sum, keys) = (std::array::from_fn(|byte| sum[byte] ^ other[byte]), &keys ^ its_keys);
        }
        Some(keys)
    });
    cancelling.unwrap().iter().for_each(|key| assert!(plant.order(&order(key)).is_accepted()));
    plant.learn(&offline);
    assert_eq!([counting(&by_laws(Laws::Two, &plant)), counting(&plant)], [1, 0]);
    plant.patch(by_gauge());
    assert_eq!([counting(&by_laws(Laws::Two, &plant)), counting(&plant)], [2, 1]);
}

#[test]
fn users_cannot_write_what_only_a_plant_may() {
    let void = json!({"kind": "void", "gauge": "G", "text": "t", "recall": "0".repeat(64)});
    for step in [void, json!({"kind": "piece", "text": "t"}), with(recall("recall"), "part", P)] {
        assert!(Order::parse(order_json("k", [step]).as_bytes()).is_err());
    }
}

#[test]
fn a_slow_clock_at_the_plant_that_voids_a_gauge_lets_no_file_be_loaded_again() {
    let (mut site, dated) = (revised(), |minute| with(by_gauge(), "at", format!("2027-01-15T08:0{minute}:00Z")));
    [2, 3].iter().for_each(|minute| _ = site.patch(dated(minute)));
    // The receipt's time is just after 08:00.
    site.accept(json!({"kind": "void", "gauge": "G", "text": "worn"}));
    [2, 3].iter().for_each(|minute| _ = site.patch(dated(minute)));
    assert_eq!(counting(&site), 0);
    site.patch(dated(&4));
    site.patch(by_gauge());
    assert_eq!(counting(&site), 2);
}

#[test]
fn each_retry_of_an_end_that_meets_a_new_recall_recalls_the_gauge_anew_also_across_an_upgrade() {
    for first_laws in [Laws::Two, Laws::Three] {
        let mut north = site(1);
        north.accept(recall("recall"));
        let (others, retried) = ([2, 3].map(|id| peer(&north, id)), order_json("retried", [recall("end-recall")]));
        let mut first = by_laws(first_laws, &north);
        first.order(&retried);
        north.learn(&first);
        for mut other in others {
            other.accept(recall("recall"));
            other.order(&retried);
            north.learn(&other);
            north.accept(recall("end-recall"));
            north.reject(recall("end-recall"), Reason::NoSuchRecall);
        }
    }
}

#[test]
fn an_end_of_laws_2_strikes_a_value_that_is_dated_before_its_tablet_heard_of_it() {
    let mut site = by_laws(Laws::Two, &revised());
    ["recall", "end-recall"].into_iter().for_each(|kind| site.accept(recall(kind)));
    let (recalls, minute) =
        (site.state(RECALLS), |it: i64| Time::saturating_from_unix_ms(1_800_000_000_000 + it * 60_000));
    let is_covered = |at| {
        let value = about_p(with(by_gauge(), "at", twinlaw_laws::time_text(minute(at)))).to_string();
        let mut drafts = twinlaw_laws::parse_patches(value.as_bytes()).unwrap();
        twinlaw_laws::meet_recalls(&mut drafts, &recalls, &twinlaw_laws::Heard::all_at(minute(60)), minute(120));
        recalls.recalls().all(|it| it.covers(minute(at), &twinlaw_laws::seen_for(&site.state(P), &drafts)))
    };
    assert_eq!([30, 90].map(is_covered), [true, false]);
}

const HOUR_MS: i64 = 3_600_000;

/// A site of laws 2 that holds what `site` does.
fn old_peer(site: &Site, id: u8, ahead_ms: i64) -> Site {
    let mut peer = by_laws(Laws::Two, &peer(site, id));
    peer.ahead_ms = ahead_ms;
    peer
}

/// A plant of today that holds what these do, once it has written all that is owed.
fn upgraded(sites: &[&Site]) -> Site {
    let mut plant = site(9);
    plant.ahead_ms = 2 * HOUR_MS;
    sites.iter().for_each(|site| plant.learn(site));
    assert!((0..4).any(|_| settle(&mut plant) == 0));
    plant
}

fn resolve_end(site: &Site, ended: Option<&str>) -> Value {
    let id = site.state(RECALLS).recalls().next().unwrap().id;
    json!({"kind": "resolve", "part": null, "recall": id, "ended": ended, "text": "from the calibration log"})
}

/// A value is taken offline at about 08:00. A plant whose clock is `slow_ms` behind then ends a recall under laws 2.
fn after_an_old_end(slow_ms: [i64; 2]) -> Site {
    let (mut old, mut offline) = (old_peer(&revised(), 1, 0), old_peer(&revised(), 2, 0));
    offline.patch(by_gauge());
    for (kind, slow_ms) in ["recall", "end-recall"].into_iter().zip(slow_ms) {
        old.ahead_ms = -slow_ms;
        old.accept(recall(kind));
    }
    upgraded(&[&old, &offline])
}

#[test]
fn a_release_that_rests_on_the_date_of_an_end_of_laws_2_is_rejected_until_that_is_resolved() {
    for slow_ms in [[HOUR_MS, HOUR_MS], [0, HOUR_MS]] {
        let mut plant = after_an_old_end(slow_ms);
        let blockers = plant.reject(release(), Reason::RecallInDoubt);
        assert_eq!((json!(blockers[0]), counting(&plant)), (resolve_end(&plant, None)["recall"].take(), 1));
        by_laws(Laws::Three, &plant).accept(release());

        // The time is corrected, corrected back, and confirmed.
        for (ended, counts) in [(Some("2027-01-15T08:30:00Z"), 0), (Some("2027-01-15T07:30:00Z"), 1), (None, 1)] {
            plant.accept(resolve_end(&plant, ended));
            assert_eq!((settle(&mut plant), counting(&plant)), (1, counts));
            assert_eq!(plant.submit([release()]).reason(), (counts == 0).then_some(Reason::MissingMeasurement));
        }
    }
}

#[test]
fn a_value_whose_tablet_has_seen_an_end_of_laws_2_is_enough_for_a_release() {
    let mut plant = after_an_old_end([HOUR_MS; 2]);
    plant.patch(by_gauge());
    assert_eq!((settle(&mut plant), counting(&plant)), (0, 2));
    plant.accept(release());
}

#[test]
fn a_released_part_stays_so_but_its_assembly_waits_for_the_resolve() {
    let mut plant = by_laws(Laws::Three, &after_an_old_end([HOUR_MS; 2]));
    let plan = json!({"kind": "revise", "part": "A", "revision": "A", "characteristics": []});
    assert!(plant.submit([release(), plan, json!({"kind": "install", "assembly": "A"})]).is_accepted());
    let mut plant = upgraded(&[&plant]);
    assert_eq!(plant.status(P), Status::Released);
    plant.reject(with(release(), "part", "A"), Reason::RecallInDoubt);
    plant.accept(resolve_end(&plant, None));
    settle(&mut plant);
    plant.accept(with(release(), "part", "A"));
}

#[test]
fn an_open_recall_and_an_end_that_must_be_seen_have_nothing_to_resolve() {
    let mut plant = revised();
    for kind in ["recall", "end-recall"] {
        plant.accept(recall(kind));
        plant.reject(resolve_end(&plant, None), Reason::NothingInDoubt);
    }
}

#[test]
fn a_value_that_was_held_before_an_end_of_laws_2_is_void_and_no_other_is() {
    // The plant that writes the void is the one that ends the recall, or another whose clock agrees, or one that was cut off.
    for (voider, voided_ms, counts) in [(1, HOUR_MS, 1), (4, -1000, 1), (4, HOUR_MS, 2)] {
        let (mut ender, mut offline) = (old_peer(&revised(), 1, 0), old_peer(&revised(), 2, 60_000));
        let mut fast = old_peer(&ender, 3, 24 * HOUR_MS);
        [&mut offline, &mut fast].into_iter().for_each(|tablet| _ = tablet.patch(by_gauge()));
        ender.accept(recall("recall"));
        let mut voider = old_peer(&ender, voider, voided_ms);
        voider.learn(&fast);
        settle(&mut voider);
        ender.accept(recall("end-recall"));
        let mut plant = upgraded(&[&ender, &voider, &offline]);
        assert_eq!(plant.reading(RECALLS)["recalls"], ender.reading(RECALLS)["recalls"], "no plant moves the end");
        plant.accept(resolve_end(&plant, None));
        settle(&mut plant);
        assert_eq!(counting(&plant), counts, "{voided_ms}");
    }
}

#[test]
fn with_right_clocks_the_values_that_followed_an_end_of_laws_2_still_count() {
    let mut plant = old_peer(&released(), 1, 0);
    plant.accept(recall("recall"));
    settle(&mut plant);
    plant.accept(recall("end-recall"));
    // One comes before the end's void, and one after it.
    plant.patch(by_gauge());
    settle(&mut plant);
    plant.ahead_ms = HOUR_MS;
    plant.patch(by_gauge());
    assert_eq!(counting(&upgraded(&[&plant])), 2);

    // An old value comes late, after a good one from a tablet whose clock is a little fast.
    let mut plant = old_peer(&revised(), 1, 0);
    let mut offline = old_peer(&plant, 2, -HOUR_MS);
    offline.patch(by_gauge());
    ["recall", "end-recall"].into_iter().for_each(|kind| plant.accept(recall(kind)));
    let mut tablet = old_peer(&plant, 3, HOUR_MS + 120_000);
    tablet.patch(by_gauge());
    [&tablet, &offline].into_iter().for_each(|other| plant.learn(other));
    plant.ahead_ms = HOUR_MS;
    settle(&mut plant);
    assert_eq!(counting(&upgraded(&[&plant])), 1);
}

#[test]
fn a_value_that_a_slow_tablet_dated_is_not_known_to_be_older_than_a_recalls_since() {
    let mut plant = revised();
    let mut tablet = peer(&plant, 2);
    tablet.ahead_ms = -3_600_000;
    tablet.patch(by_gauge());
    let older = tablet.patch(with(by_gauge(), "at", "2027-01-15T06:00:00Z"));
    plant.learn(&tablet);
    plant.accept(with(recall("recall"), "since", "2027-01-15T07:30:00Z"));
    assert_eq!((settle(&mut plant), counting(&plant)), (1, 1));
    assert_eq!(plant.reading(P)["measurements"]["C1"]["id"], older.to_string());
    assert_eq!(plant.reading(P)["voided_gauges"][0]["since"], "2027-01-15T07:30:00Z");
    plant.accept(json!({"kind": "void", "gauge": "G", "text": "dropped"}));
    assert_eq!(counting(&plant), 0);
}

#[test]
fn a_value_is_older_than_a_recall_only_if_its_whole_span_is_and_laws_4_go_by_its_start() {
    for (until, count) in [("2027-01-15T07:29:59.999Z", 1), ("2027-01-15T07:30:00Z", 0), ("unknown", 0)] {
        let mut plant = revised();
        plant.patch(with(with(by_gauge(), "at", "2027-01-15T06:00:00Z"), "until", until));
        plant.accept(with(recall("recall"), "since", "2027-01-15T07:30:00Z"));
        settle(&mut plant);
        assert_eq!([counting(&plant), counting(&by_laws(Laws::Four, &plant))], [count, 1], "{until}");
    }
}

#[test]
fn a_value_that_an_earlier_release_loaded_has_the_span_that_its_source_shows() {
    for (source, row_mark, hours) in [
        ("an app", 0, 0),
        ("a.csv:2 (2027-01-01 00:00:01)", 7, 0),
        ("a.csv:2 (2027-01-01)", 0, 25),
        ("a (2).qif:2", 0, 25),
        ("a.csv:2 (00:00:01 1 Jan 2027)", 7, 49),
        ("a.qif:9 (2027-01-01T00:00:00Z 2027-01-04T02:00:00Z)", 0, 121),
    ] {
        let at: jiff::Timestamp = "2027-01-01T00:00:00Z".parse().unwrap();
        for (later_ms, count) in [(0, 0), (1, 1)] {
            let mut earlier = by_laws(Laws::Four, &revised());
            earlier.row_mark = row_mark;
            earlier.patch(with(with(by_gauge(), "at", at.to_string()), "source", source));
            earlier.accept(release());
            let since = at + jiff::SignedDuration::from_millis(hours * HOUR_MS + later_ms);
            let mut plant = by_laws(Laws::Five, &earlier);
            plant.accept(with(recall("recall"), "since", since.to_string()));
            settle(&mut plant);
            let counts = [counting(&plant), counting(&by_laws(Laws::Four, &plant))];
            assert_eq!(counts, [count, (since > at).into()], "{source}");
            let sifted = by_laws(Laws::Five, &plant).status(P);
            assert_eq!(sifted, if count == 0 { Status::Escape } else { Status::Released }, "{source}");
        }
    }
}

#[test]
fn a_recall_that_ended_before_laws_5_covers_only_its_own_spelling() {
    for (laws, count) in [(Laws::Four, 1), (Laws::Five, 0)] {
        let mut then = by_laws(laws, &revised());
        then.patch(with(by_gauge(), "gauge", "g"));
        ["recall", "end-recall"].into_iter().for_each(|kind| then.accept(recall(kind)));
        let mut plant = by_laws(Laws::Five, &then);
        settle(&mut plant);
        assert_eq!(counting(&plant), count);
        plant.patch(with(by_gauge(), "gauge", "g"));
        settle(&mut plant);
        assert_eq!(counting(&plant), count + 1);
    }
}

#[test]
fn a_failing_correction_that_was_no_defect_does_not_replace_the_passing_value_of_a_recalled_gauge() {
    for (value, findings) in [("1.5", 1), ("8", 2)] {
        let mut plant = revised();
        let target = plant.patch(with(measure(value), "gauge", "G-2"));
        let fix = plant.patch(json!({"kind": "correct", "target": target, "text": "misread", "value": "9"}));
        plant.patch(by_gauge());
        [fix, target].into_iter().take(findings).for_each(|it| plant.accept(dispose(it, "no-defect")));
        [release(), recall("recall")].into_iter().for_each(|step| plant.accept(step));
        settle(&mut plant);
        assert_eq!(plant.status(P), Status::Escape, "{value}");
    }
}

#[test]
fn a_failure_that_was_no_defect_does_not_replace_a_passing_value_that_is_withdrawn_or_voided_by_id() {
    for is_withdrawn in [false, true] {
        let mut plant = revised();
        let (failure, pass) = (plant.patch(measure("9")), plant.patch(measure("1.5")));
        plant.accept(dispose(failure, "no-defect"));
        if is_withdrawn {
            plant.patch(json!({"kind": "correct", "target": pass, "text": "another part's"}));
        } else {
            plant.accept(json!({"kind": "void", "measurements": [pass], "text": "another part's"}));
        }
        plant.reject(release(), Reason::MissingMeasurement);
        plant.patch(measure("1.5"));
        plant.accept(release());
    }
}

#[test]
fn a_void_of_a_gauge_takes_its_other_spellings_until_they_are_measured_again() {
    for (spelling, status) in [("prüf \u{2013} 7", Status::Escape), ("PRUF-7", Status::Released)] {
        let (mut plant, value) = (revised(), with(measure("1.5"), "gauge", spelling));
        plant.patch(value.clone());
        plant.accept(release());
        plant.accept(json!({"kind": "void", "gauge": "PRÜF-7", "text": "dropped"}));
        assert_eq!([plant.status(P), by_laws(Laws::Four, &plant).status(P)], [status, Status::Released]);
        plant.patch(value);
        assert_eq!(plant.status(P), Status::Released);
    }
}

#[test]
fn a_failure_that_was_no_defect_does_not_replace_the_passing_value_of_a_recalled_gauge() {
    for (verdict, status) in [("no-defect", Status::Escape), ("use-as-is", Status::Released)] {
        let mut plant = revised();
        let failure = plant.patch(with(measure("9"), "gauge", "G-2"));
        plant.patch(by_gauge());
        [dispose(failure, verdict), release(), recall("recall")].into_iter().for_each(|step| plant.accept(step));
        settle(&mut plant);
        assert_eq!([plant.status(P), by_laws(Laws::Four, &plant).status(P)], [status, Status::Released]);
        assert_eq!(plant.state(P).to_do().len(), usize::from(status == Status::Escape));
        plant.patch(measure("1.5"));
        assert_eq!(plant.status(P), Status::Released);
    }
}
