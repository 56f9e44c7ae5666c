//! What is a finding, and what closes it.

use crate::*;
use twinlaw_history::{Header, Height, RunBuilder};
use twinlaw_laws::{Archive, Moved, State};

fn correct(target: EntryId) -> Value {
    json!({"kind": "correct", "target": target, "text": "typo"})
}

#[test]
fn limits_are_exact_and_inclusive() {
    let mut site = revised();
    for passing in ["1", "2.000", "1.999999999999999999999999"] {
        site.patch(measure(passing));
    }
    site.patch(with(measure("1.5"), "unit", "mm"));
    assert_eq!(site.status(P), Status::InWork);
    let failing = [
        measure("2.000000000000000000000001"),
        measure("0.9"),
        with(measure("1.5"), "unit", "in"),
        with(measure("1.5"), "verdict", "fail"),
        with(measure("1.5"), "upper", "1.4"),
        with(measure("3"), "verdict", "pass"),
        json!({"kind": "flag", "code": "burr", "text": "edge"}),
    ];
    let ids = failing.map(|patch| site.patch(patch));
    assert_eq!((site.status(P), site.open_findings()), (Status::Nonconforming, ids.to_vec()));
}

#[test]
fn only_a_dispose_closes_a_finding() {
    let mut site = revised();
    let failure = site.patch(measure("3"));
    site.patch(measure("1.5"));
    site.patch(with(correct(failure), "value", "1.6"));
    site.accept(json!({"kind": "void", "measurements": [failure], "text": "slipped"}));
    site.accept(revise("4"));
    assert_eq!(site.reject(release(), Reason::OpenFinding), [failure.to_string()]);
    site.accept(dispose(failure, "no-defect"));
    site.accept(release());
}

#[test]
fn a_tighter_revision_fails_an_old_value_only_while_it_is_in_force() {
    let mut site = revised();
    let id = site.patch(measure("1.8"));
    site.accept(revise("1.5"));
    assert_eq!(site.open_findings(), [id]);
    site.accept(revise("1.9"));
    assert_eq!(site.open_findings(), []);
}

#[test]
fn a_revision_that_changes_only_the_unit_fails_old_values() {
    let mut site = revised();
    let id = site.patch(with(measure("1.5"), "unit", "mm"));
    assert_eq!(site.open_findings(), []);
    let mut in_inches = revise("2");
    in_inches["characteristics"][0]["unit"] = "in".into();
    site.accept(in_inches);
    assert_eq!(site.open_findings(), [id]);
}

#[test]
fn another_spelling_of_the_plans_unit_is_no_finding() {
    for (planned, unit, is_one) in [("deg", "°", true), ("Inch", "IN", true), ("mm", "um", false), ("g", "G", false)] {
        let (mut site, mut plan) = (revised(), revise("2"));
        plan["characteristics"][0]["unit"] = planned.into();
        site.accept(plan);
        site.patch(with(measure("1.5"), "unit", unit));
        assert_eq!(site.open_findings().is_empty(), is_one, "{unit}");
        site.patch(with(measure("2.5"), "unit", unit));
        assert_eq!(site.reading(P)["open_findings"][0]["breaks"][0].get("unit").is_none(), is_one, "{unit}");
    }
}

#[test]
fn a_looser_revision_does_not_cancel_a_rework() {
    let mut site = revised();
    let id = site.patch(measure("1.8"));
    assert!(site.submit([revise("1.5"), dispose(id, "rework"), revise("2")]).is_accepted());
    assert_eq!(site.open_findings(), [id]);
}

#[test]
fn a_corrected_value_can_fail_and_a_withdrawal_is_final() {
    let mut site = revised();
    let id = site.patch(measure("1.5"));
    let correction = site.patch(with(correct(id), "value", "2.5"));
    site.patch(with(correct(id), "verdict", "pass"));
    assert_eq!(site.open_findings(), [correction]);
    assert_eq!(site.reading(P)["measurements"]["C1"]["value"], "2.5");
    site.patch(correct(id));
    site.patch(with(correct(id), "value", "1.5"));
    assert_eq!((site.open_findings(), &site.reading(P)["measurements"]), (vec![correction], &json!({})));
}

#[test]
fn a_rework_needs_a_counting_pass_of_the_same_sample_that_saw_it() {
    let mut plant = revised();
    let sample = |value, sample: u8| with(measure(value), "sample", sample);
    let failure = plant.patch(sample("3", 1));
    let mut offline = peer(&plant, 2);
    plant.accept(dispose(failure, "rework"));
    offline.patch(sample("1.5", 1));
    plant.learn(&offline);
    plant.patch(sample("1.5", 2));
    let again = plant.patch(sample("2.5", 1));
    plant.accept(dispose(again, "use-as-is"));
    assert_eq!(plant.open_findings(), [failure]);

    let answers = [plant.patch(sample("1.5", 1)), plant.patch(sample("1.6", 1))];
    for answer in answers {
        assert_eq!(plant.open_findings(), []);
        plant.patch(correct(answer));
    }
    assert_eq!(plant.open_findings(), [failure]);
}

#[test]
fn a_verdict_alone_does_not_answer_the_rework_of_a_value_with_limits() {
    let mut plant = revised();
    let failure = plant.patch(measure("3"));
    plant.accept(dispose(failure, "rework"));
    plant.patch(json!({"kind": "measure", "characteristic": "C1", "verdict": "pass"}));
    assert_eq!(plant.open_findings(), [failure]);
    plant.patch(measure("1.5"));
    assert_eq!(plant.open_findings(), []);
}

#[test]
fn a_lane_with_many_reworks_lists_only_those_that_wait() {
    let mut site = revised();
    for _ in 0..40 {
        let failure = site.patch(measure("3"));
        site.accept(dispose(failure, "repair"));
        assert_eq!(site.open_findings(), [failure]);
        site.patch(measure("1.5"));
    }
    assert_eq!((site.status(P), site.state(P).seen().len()), (Status::InWork, 1));
}

#[test]
fn a_reworked_flag_needs_a_measurement_or_a_second_dispose() {
    let mut site = revised();
    let flag = |reference: &str| json!({"kind": "flag", "code": "burr", "text": "edge", "ref": reference});
    let general = site.patch(flag("N1"));
    site.patch(with(flag("N2"), "characteristic", "C1"));
    assert!(site.submit([dispose("N1", "repair"), dispose("N2", "rework")]).is_accepted());
    site.patch(with(measure("1.5"), "sample", "7"));
    assert_eq!(site.open_findings(), [general]);
    site.accept(dispose("N1", "use-as-is"));
    assert_eq!(site.open_findings(), []);

    site.patch(flag("N1"));
    assert_eq!(site.reject(dispose("N1", "use-as-is"), Reason::AmbiguousRef).len(), 2);
    let pass = site.patch(measure("1.5"));
    site.reject(dispose(pass, "scrap"), Reason::NoSuchFinding);
}

#[test]
fn a_gauges_void_covers_late_measurements_that_missed_any_void_of_it() {
    let (mut a, void) = (revised(), json!({"kind": "void", "gauge": "G", "text": "drift"}));
    let (mut b, mut offline) = (peer(&a, 2), peer(&a, 3));
    let gauged = || with(measure("1.5"), "gauge", "G");
    let count = |site: &Site| site.reading(P)["measurements"]["C1"]["count"].as_u64().unwrap_or(0);
    a.accept(void.clone());
    offline.patch(gauged());
    a.learn(&offline);
    assert_eq!(count(&a), 0);
    a.patch(gauged());
    assert_eq!(count(&a), 1);
    b.accept(void);
    a.learn(&b);
    assert_eq!(count(&a), 0);
    a.patch(gauged());
    assert_eq!(count(&a), 1);
}

#[test]
fn differing_verdicts_are_a_contest_that_scrap_wins() {
    let mut a = revised();
    let failure = a.patch(measure("3"));
    let (mut b, mut c) = (peer(&a, 2), peer(&a, 3));
    a.accept(dispose(failure, "use-as-is"));
    b.accept(dispose(failure, "no-defect"));
    c.accept(dispose(failure, "scrap"));
    a.learn(&b);
    assert_eq!((a.status(P), a.open_findings()), (Status::Contested, vec![failure]));
    assert_eq!(a.reject(release(), Reason::Contested).len(), 2);
    a.accept(dispose(failure, "use-as-is"));
    assert_eq!(a.status(P), Status::InWork);
    a.learn(&c);
    assert_eq!((a.status(P), &a.reading(P)["contests"]), (Status::Scrapped, &json!([])));
    a.reject(dispose(failure, "no-defect"), Reason::Scrapped);
    a.reject(release(), Reason::Scrapped);
}

#[test]
fn a_late_rework_of_a_measurement_that_passes_again_reopens_it() {
    let mut here = revised();
    let measurement = here.patch(measure("1.5"));
    here.accept(revise("1.2"));
    let mut there = peer(&here, 2);
    there.accept(dispose(measurement, "rework"));
    here.accept(revise("3"));
    here.learn(&there);

    // Each status leaves a sifted state, and the last but one has sifted the measurement out.
    let (mut state, mut statuses) = (State::default(), Vec::new());
    for held in here.lane(P).unwrap().runs() {
        state.fold_next(held, &|id: &_| here.plan(id)).unwrap();
        statuses.push(state.status());
    }
    assert_eq!(statuses[2..], [Status::Nonconforming, Status::InWork, Status::Nonconforming]);
}

#[test]
fn a_value_answers_a_rework_only_if_its_date_is_after_it() {
    // With many reworks, a run lists only those of its own values.
    for others in [0, 40] {
        let (mut site, dated) = (revised(), |value, at: &str| about_p(with(measure(value), "at", at)));
        for sample in 0..others {
            let failure = site.patch(with(measure("3"), "sample", sample));
            site.accept(dispose(failure, "rework"));
        }
        // The plant's clock is at 08:00, and slow.
        let failure = site.patch(dated("3", "2027-01-15T08:03:00Z"));
        site.accept(dispose(failure, "rework"));
        for at in ["2027-01-15T07:00:00Z", "2027-01-15T08:02:00Z"] {
            let drafts = twinlaw_laws::parse_patches(dated("1.5", at).to_string().as_bytes()).unwrap();
            assert!(drafts[0].check(&site.state(P)).unwrap().is_some_and(|it| it.to_string().contains("rework")));
            site.patch(dated("1.5", at));
            assert!(site.open_findings().contains(&failure), "{at}");
        }
        site.patch(dated("1.5", "2027-01-16T00:00:00Z"));
        assert!(site.open_findings().contains(&failure));
        for new in [dated("1.5", "2027-01-15T08:04:00Z"), about_p(measure("1.5"))] {
            let mut site = site.clone();
            site.record(&format!("{}\n{new}", dated("1.5", "2027-01-16T00:00:00Z")));
            assert!(!site.open_findings().contains(&failure));
        }
    }
}

#[test]
fn a_value_with_no_date_answers_a_rework_only_if_it_says_so() {
    // A long list of reworks is kept in another way.
    for reworks in [1, 40] {
        let mut site = revised();
        let failures = Vec::from_iter((0..reworks).map(|_| site.patch(measure("3"))));
        failures.iter().for_each(|failure| site.accept(dispose(failure, "rework")));
        let beside = [with(measure("1.5"), "sample", "other"), with(measure("1.5"), "at", "unknown")];
        site.record(&beside.map(|it| about_p(it).to_string()).join("\n"));
        assert_eq!(site.open_findings(), failures);
        site.patch(with(measure("1.5"), "at", "after-rework"));
        assert_eq!(site.open_findings(), []);
    }
}

#[test]
fn a_correction_is_bound_as_its_target_is_whether_or_not_its_writer_holds_that() {
    for (is_measured_after_the_end, status) in [(true, Status::InWork), (false, Status::Escape)] {
        let mut site = released();
        let before = site.patch(measure("1.5"));
        site.accept(revise("4"));
        let mut corrector = peer(&site, 2);
        let target = if is_measured_after_the_end { site.patch(measure("3")) } else { before };
        corrector.patch(json!({"kind": "correct", "target": target, "text": "misread", "value": "3.5"}));
        site.learn(&corrector);
        assert_eq!(site.status(P), status);
    }
}

#[test]
fn a_voided_value_with_no_sample_is_not_replaced_by_one_with_a_sample() {
    for characteristic in ["C1", "unplanned"] {
        let value = with(with(measure("1.5"), "characteristic", characteristic), "verdict", "pass");
        let mut site = revised();
        if characteristic != "C1" {
            site.patch(measure("1.5"));
        }
        site.patch(with(value.clone(), "gauge", "G"));
        site.patch(with(with(value.clone(), "gauge", "H"), "sample", "gauge 2"));
        site.accept(release());
        site.accept(json!({"kind": "void", "gauge": "G", "text": "worn"}));
        assert_eq!([site.status(P), by_laws(Laws::Two, &site).status(P)], [Status::Escape, Status::Released]);
        let owed = |site: &Site| {
            let reading = site.reading(P);
            [&reading["voided"][characteristic]["no_sample"], &reading["measurements"][characteristic]["incomplete"]]
                .map(|it| *it == true)
        };
        assert_eq!([owed(&site), owed(&by_laws(Laws::Two, &site))], [[true; 2], [false; 2]]);
        site.patch(value);
        assert_eq!((site.status(P), owed(&site)), (Status::Released, [false; 2]));
    }
}

#[test]
fn what_is_recorded_for_a_further_gauge_supports_nothing_by_itself() {
    for (sample, further) in [(None, "gauge 2"), (Some("hole A"), "hole A/gauge 10")] {
        let mut site = revised_with_earlier_patches();
        let flag = site.patch(json!({"kind": "flag", "code": "burr", "text": "edge", "characteristic": "C1"}));
        site.accept(dispose(flag, "rework"));
        site.patch(with(measure("1.5"), "sample", further));
        let shown = site.patch(with(measure("1.5"), "sample", sample));
        site.accept(release());
        site.patch(json!({"kind": "correct", "target": shown, "text": "another piece"}));
        assert_eq!((site.open_findings(), &site.reading(P)["releases"][0]["unmeasured"]), (vec![flag], &json!(["C1"])));
        assert_eq!(by_laws(Laws::Two, &site).status(P), Status::Released);
    }
}

/// Records a value that rests on two gauges, and returns its id.
fn on_two_gauges(site: &mut Site, value: &str, [first, second]: [&str; 2]) -> EntryId {
    site.patch(with(with(measure(value), "gauge", second), "sample", "gauge 2"));
    site.patch(with(measure(value), "gauge", first))
}

#[test]
fn a_companion_shares_the_withdrawal_the_fix_and_the_void_of_its_value() {
    let mut site = revised_with_earlier_patches();
    let ids =
        [("1.1", "G"), ("1.2", "G"), ("1.3", "W")].map(|(value, gauge)| on_two_gauges(&mut site, value, [gauge, "H"]));
    site.patch(json!({"kind": "correct", "target": ids[0], "text": "another piece"}));
    site.patch(json!({"kind": "correct", "target": ids[1], "text": "a slip", "value": "1.5"}));
    site.accept(json!({"kind": "void", "gauge": "W", "text": "worn"}));
    let least = |site: &Site| site.reading(P)["measurements"]["C1"]["min"].clone();
    assert_eq!([least(&site), least(&by_laws(Laws::Two, &site))], ["1.5", "1.1"]);
}

#[test]
fn a_void_of_a_further_gauge_strikes_the_value_and_one_gauge_can_replace_that() {
    let mut site = revised_with_earlier_patches();
    let old = on_two_gauges(&mut site, "1.1", ["A", "B"]);
    site.patch(json!({"kind": "correct", "target": old, "text": "another piece"}));
    on_two_gauges(&mut site, "1.2", ["G", "H"]);
    site.accept(release());
    site.accept(json!({"kind": "void", "gauge": "B", "text": "worn"}));
    assert_eq!(site.status(P), Status::Released);
    site.accept(json!({"kind": "void", "gauge": "H", "text": "worn"}));
    assert_eq!((site.status(P), &site.reading(P)["measurements"]), (Status::Escape, &json!({})));
    site.patch(measure("1.5"));
    assert_eq!(site.status(P), Status::Released);
}

#[test]
fn a_value_by_one_gauge_answers_the_rework_of_a_value_by_two() {
    let mut site = revised_with_earlier_patches();
    on_two_gauges(&mut site, "3", ["G", "H"]);
    site.open_findings().into_iter().for_each(|finding| site.accept(dispose(finding, "rework")));
    site.patch(measure("1.5"));
    assert_eq!([site.open_findings().len(), by_laws(Laws::Two, &site).open_findings().len()], [0, 1]);
}

#[test]
fn a_void_of_a_further_gauge_strikes_what_both_lives_of_a_tablet_wrote_at_one_height() {
    let (mut site, mut restored) = (revised_with_earlier_patches(), revised_with_earlier_patches());
    restored.nonce = [7; 8];
    [&mut site, &mut restored].into_iter().for_each(|life| _ = on_two_gauges(life, "1.5", ["G", "H"]));
    site.learn(&restored);
    site.accept(release());
    site.accept(json!({"kind": "void", "gauge": "H", "text": "worn"}));
    assert_eq!(site.status(P), Status::Escape);
}

/// A value on gauges G and H that has come back from a backup, beside a moved copy of the patches at `kept`, which stands for them.
/// Returns the value's first id.
fn moved_and_restored(kept: &[u64]) -> (Site, EntryId) {
    let (mut site, mut damaged) = (revised_with_earlier_patches(), revised_with_earlier_patches());
    (0..3).for_each(|_| _ = site.patch(json!({"kind": "count", "counter": "lost", "delta": 1})));
    let lines = [with(with(measure("1.5"), "gauge", "H"), "sample", "gauge 2"), with(measure("1.5"), "gauge", "G")];
    let ids = site.record(&lines.map(|line| about_p(line).to_string()).join("\n"));
    let run = site.log.last().unwrap().clone();
    let mut header = Header { nonce: [7; 8], parents: damaged.heads(P), ..run.header().clone() };
    header.seen.push(Moved { nonce: site.nonce, height: Height(run.first_height().0 + kept[0]) }.mark());
    header.seen.sort_unstable();
    let mut moved = RunBuilder::in_schema(run.schema(), run.writer(), &header);
    run.entries().zip(0..).filter(|(_, at)| kept.contains(at)).for_each(|((_, entry), _)| _ = moved.push(&entry));
    damaged.admit(moved.finish().unwrap().into());
    site.learn(&damaged);
    (site, ids[1])
}

#[test]
fn a_value_and_its_companion_stay_tied_whichever_of_them_damage_has_moved() {
    for kept in [&[0, 1][..], &[0], &[1]] {
        for gauge in [Some("G"), Some("H"), None] {
            let (mut site, value) = moved_and_restored(kept);
            assert_eq!(site.reading(P)["measurements"]["C1"]["count"], 2);
            site.accept(release());
            match gauge {
                Some(gauge) => site.accept(json!({"kind": "void", "gauge": gauge, "text": "worn"})),
                None => _ = site.patch(correct(value)),
            }
            let shown = (site.status(P), &site.reading(P)["measurements"]);
            assert_eq!(shown, (Status::Escape, &json!({})), "{kept:?}, {gauge:?}");
            site.patch(measure("1.5"));
            assert_eq!(site.status(P), Status::Released, "{kept:?}, {gauge:?}");
        }
    }
}

#[test]
fn a_withdrawal_takes_back_the_extremes_of_its_value_and_no_others() {
    for stem in ["", "hole A/"] {
        let dated = |value| with(measure(value), "at", "2026-03-02T08:00:00Z");
        let of = |value, sample: &str| with(dated(value), "sample", format!("{stem}{sample}"));
        let result = |site: &mut Site, value| {
            let id = site.patch(if stem.is_empty() { dated(value) } else { with(dated(value), "sample", "hole A") });
            ["min/gauge 2", "min", "max/gauge 2", "max"].into_iter().for_each(|it| _ = site.patch(of(value, it)));
            id
        };
        let shown = |site: &Site| ["count", "max"].map(|field| site.reading(P)["measurements"]["C1"][field].clone());
        let mut site = revised_with_earlier_patches();
        let ids = ["1.9", "1.5"].map(|value| result(&mut site, value));
        site.accept(release());
        assert_eq!(shown(&site), [json!(10), json!("1.9")]);
        // It keeps what it has worked out, so that the withdrawal must bring that up to date.
        let mut kept = site.state(P);
        twinlaw_laws::reading(&kept, P, &site.heads(P));
        site.patch(correct(ids[0]));
        let run = site.log.last().unwrap();
        kept.fold(run, 0..1, &|id: &_| site.plans.get(id).cloned()).unwrap();
        assert_eq!(twinlaw_laws::reading(&kept, P, &site.heads(P)), by_laws(Laws::OF_STATUSES, &site).reading_bytes(P));
        assert_eq!((site.status(P), shown(&site)), (Status::Released, [json!(5), json!("1.5")]));
        site.patch(correct(ids[1]));
        assert_eq!([site.status(P), by_laws(Laws::Two, &site).status(P)], [Status::Escape, Status::Released]);
        // Samples with such names still count where they follow no value.
        site.patch(of("1.5", "max"));
        assert_eq!((site.status(P), shown(&site)), (Status::Released, [json!(1), json!("1.5")]));
    }
}

#[test]
fn a_withdrawal_takes_back_the_worst_deviations_of_its_value() {
    let dated = || with(measure("1.5"), "at", "2026-03-02T08:00:00Z");
    for (name, sample, is_left) in
        [("C1 deviation", "max", false), ("C2 deviation", "max", true), ("C1 deviation", "a", true)]
    {
        let mut site = revised_with_earlier_patches();
        let id = site.patch(dated());
        site.patch(with(with(dated(), "characteristic", name), "sample", sample));
        let mut kept = site.state(P);
        twinlaw_laws::reading(&kept, P, &site.heads(P));
        site.patch(correct(id));
        kept.fold(site.log.last().unwrap(), 0..1, &|id: &_| site.plans.get(id).cloned()).unwrap();
        assert_eq!(twinlaw_laws::reading(&kept, P, &site.heads(P)), by_laws(Laws::OF_STATUSES, &site).reading_bytes(P));
        assert_eq!(site.reading(P)["measurements"].get(name).is_some(), is_left, "{name} {sample}");
        assert_eq!(by_laws(Laws::Two, &site).reading(P)["measurements"][name]["count"], 1);
    }
}

#[test]
fn a_withdrawal_leaves_an_extreme_of_another_gauge_or_time() {
    let value = || with(with(measure("1.5"), "gauge", "G"), "at", "2026-03-02T08:00:00Z");
    for (field, other) in [("gauge", "H"), ("at", "2026-03-02T08:00:01Z")] {
        let mut site = revised();
        let id = site.patch(value());
        site.patch(with(with(value(), "sample", "overall"), field, other));
        site.patch(correct(id));
        assert_eq!(site.reading(P)["measurements"]["C1"]["count"], 1, "{field}");
    }
}
