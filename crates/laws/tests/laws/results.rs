//! Results of several measurements, and numbered fixes, as schema 4 states them.

use crate::*;
use twinlaw_history::{EffectId, Header, Height, Run, RunBuilder};
use twinlaw_laws::{Moved, parse_patches};

fn lines(patches: &[Value]) -> String {
    Vec::from_iter(patches.iter().map(|patch| about_p(patch.clone()).to_string())).join("\n")
}

fn by(gauge: &str, value: &str) -> Value {
    with(measure(value), "gauge", gauge)
}

/// A value on gauges G and H, a note, and a greatest value on G and K. No sample's name says so.
fn result() -> [Value; 5] {
    let further = |patch, kind, sample| with(with(patch, "further", kind), "sample", sample);
    [
        further(by("H", "1.5"), "gauge", "a"),
        by("G", "1.5"),
        json!({"kind": "note", "text": "between"}),
        further(by("K", "1.9"), "gauge", "b"),
        further(by("G", "1.9"), "value", "c"),
    ]
}

fn withdraw(target: EntryId) -> Value {
    json!({"kind": "correct", "target": target, "text": "another piece"})
}

fn count(site: &Site) -> u64 {
    site.reading(P)["measurements"]["C1"]["count"].as_u64().unwrap_or(0)
}

/// The patches at `kept`, as a later life of their tablet saves them again after damage, on what `site` holds.
fn moved(site: &Site, run: &Run, kept: std::ops::Range<usize>) -> std::sync::Arc<Run> {
    let mut header = Header { nonce: [7; 8], parents: site.heads(P), ..run.header().clone() };
    let height = Height(run.first_height().0 + kept.start as u64);
    header.seen.push(Moved { nonce: run.header().nonce, height }.mark());
    header.seen.sort_unstable();
    let mut moved = RunBuilder::in_schema(run.schema(), run.writer(), &header);
    run.entries().take(kept.end).skip(kept.start).for_each(|(_, entry)| _ = moved.push(&entry));
    moved.finish().unwrap().into()
}

#[test]
fn a_withdrawal_takes_the_stated_values_of_its_result_and_no_sample_by_its_name() {
    let mut site = revised();
    let ids = site.record(&lines(&result()));
    let named = ["gauge 2", "max"].map(|sample| with(by("G", "1.5"), "sample", sample));
    let others = site.record(&lines(&[named[0].clone(), by("G", "1.5"), named[1].clone()]));
    assert_eq!(count(&site), 7);
    site.patch(withdraw(ids[1]));
    assert_eq!(count(&site), 3);
    site.patch(withdraw(others[1]));
    assert_eq!(count(&site), 2);
    site.patch(withdraw(others[2]));
    site.accept(release());
}

#[test]
fn a_void_of_a_further_gauge_strikes_the_value_that_it_names() {
    for (gauge, left, voided) in [("H", 2, json!([])), ("K", 2, json!(["c"]))] {
        let mut site = revised();
        site.record(&lines(&result()));
        site.accept(release());
        site.accept(json!({"kind": "void", "gauge": gauge, "text": "worn"}));
        let reading = site.reading(P);
        assert_eq!(
            (site.status(P), count(&site), &reading["voided"]["C1"]["samples"]),
            (Status::Escape, left, &voided)
        );
    }
}

#[test]
fn a_result_that_lacks_a_value_does_not_count_until_that_comes_back_or_is_measured_again() {
    let mut whole = revised();
    whole.patch(json!({"kind": "note", "text": "lost"}));
    whole.record(&lines(&result()));
    let run = whole.log.last().unwrap();
    for kept in [0..1, 0..2, 0..4, 1..2, 1..5, 3..5, 4..5] {
        let mut site = revised();
        site.patch(with(measure("1.5"), "sample", "another"));
        site.admit(moved(&site, run, kept.clone()));
        assert_eq!(count(&site), 1, "{kept:?}");
        site.reject(release(), Reason::MissingMeasurement);

        let mut again = site.clone();
        again.record(&lines(&[&result()[..], &["a", "b"].map(|it| with(measure("1.5"), "sample", it))].concat()));
        again.accept(release());
        site.learn(&whole);
        assert_eq!(count(&site), 5, "{kept:?}");
        site.accept(release());
    }
}

#[test]
fn a_further_value_needs_its_result_in_the_same_call() {
    let [gauge, value, _, _, extreme] = result();
    let elsewhere = with(value.clone(), "part", "Q");
    let far = [vec![value.clone()], vec![json!({"kind": "tag", "tag": "t"}); 1024], vec![extreme.clone()]].concat();
    for (patches, cause) in [
        (vec![elsewhere.clone(), extreme], "line 2: field \"further\": \"value\" needs an earlier measure"),
        (vec![value, gauge.clone(), elsewhere], "line 2: field \"further\": \"gauge\" needs"),
        (vec![gauge, measure("1.6")], "line 1: field \"further\": \"gauge\" needs"),
        (far, "line 1026: a further value is at most 1024"),
    ] {
        let refusal = parse_patches(lines(&patches).as_bytes()).unwrap_err().to_string();
        assert!(refusal.starts_with(cause), "{refusal}");
    }
}

#[test]
fn an_earlier_releases_extreme_goes_by_its_source_across_flags() {
    let flag = json!({"kind": "flag", "code": "described", "text": "burr found"});
    // The sources of the value and of its `overall`, whether a flag is between, and whether laws 3 and 4 tie them.
    for (sources, has_flag, are_tied) in [
        ([Some("a.qif:7"); 2], true, [false, true]),
        ([Some("a.csv:2"), Some("a.csv:3")], false, [true, false]),
        ([None; 2], true, [false; 2]),
        ([None; 2], false, [true; 2]),
    ] {
        let [value, overall] = sources.map(|source| with(measure("1.5"), "source", source));
        let mut patches = vec![value, with(overall, "sample", "overall")];
        patches.splice(1..1, has_flag.then(|| flag.clone()));
        let mut site = revised_with_earlier_patches();
        let value = site.record(&lines(&patches))[0];
        assert_eq!(count(&site), 2);
        site.patch(withdraw(value));
        assert_eq!([count(&by_laws(Laws::Three, &site)), count(&site)].map(|left| left == 0), are_tied, "{sources:?}");
    }
}

#[test]
fn and_across_a_machines_zero_but_not_across_another_value() {
    for (between, left) in [("0", 1), ("1.4", 2)] {
        let patches = [measure("1.5"), measure(between), with(measure("1.5"), "sample", "overall")];
        let mut site = revised_with_earlier_patches();
        let value = site.record(&lines(&patches.map(|patch| with(patch, "source", "one-line.qif:1"))))[0];
        site.patch(withdraw(value));
        assert_eq!(count(&site), left);
    }
}

#[test]
fn the_later_fix_wins_however_many_between_are_lost() {
    let mut first = revised();
    let target = first.patch(measure("1.5"));
    let mut site = first.clone();
    let fix = |value: String| json!({"kind": "correct", "target": target, "text": "misread", "value": value});
    (0..40).for_each(|step| _ = first.patch(fix(format!("1.{step:02}"))));
    // A later life has only the 20th, and then the 40th. A tablet that saw the 20th far up corrects it once more.
    let [twentieth, last] = [19, 39].map(|step| first.log[first.log.len() - 40 + step].clone());
    site.admit(moved(&site, &twentieth, 0..1));
    let mut other = peer(&site, 2);
    other.patch(fix("1.77".into()));
    let value = |site: &Site| site.reading(P)["measurements"]["C1"]["value"].clone();
    assert_eq!([value(&other), value(&by_laws(Laws::Three, &other))], ["1.77", "1.19"]);
    site.admit(moved(&site, &last, 0..1));
    site.learn(&other);
    assert_eq!(value(&site), "1.39");
}

#[test]
fn it_also_wins_if_a_clone_has_saved_one_of_them_again_with_another_number() {
    let mut early = revised();
    let target = early.patch(measure("1.5"));
    let fix =
        |step: u32| json!({"kind": "correct", "target": target, "text": "misread", "value": format!("1.{step:03}")});
    let keyed = |site: &mut Site| _ = site.record_call(&lines(&[fix(999)]), Some(*b"some key"));
    let (mut long, mut short) = (early.clone(), early.clone());
    (0..900).for_each(|step| _ = long.patch(fix(step)));
    [&mut long, &mut short].into_iter().for_each(keyed);
    for step in [0, 8, 125, 200, 249, 450, 770, 899] {
        // All that is left of the long life is one earlier fix, and its copy of the keyed one.
        let mut site = early.clone();
        site.admit(moved(&site, &long.log[early.log.len() + step], 0..1));
        let (survivor, copy) = (site.log.last().unwrap().last().id, long.log.last().unwrap());
        let lost = long.log[early.log.len() + step].last().id;
        let renamed = copy.header().seen.iter().map(|id| if id.0 == lost.0 { EffectId(survivor.0) } else { *id });
        let seen = Vec::from_iter(std::collections::BTreeSet::from_iter(renamed));
        let mut run =
            RunBuilder::in_schema(4, copy.writer(), &Header { parents: site.heads(P), seen, ..copy.header().clone() });
        copy.entries().for_each(|(_, entry)| _ = run.push(&entry));
        site.admit(run.finish().unwrap().into());
        site.learn(&short);
        assert_eq!(site.reading(P)["measurements"]["C1"]["value"], "1.999", "{step}");
    }
}

fn fix(target: EntryId, value: &str) -> String {
    lines(&[json!({"kind": "correct", "target": target, "text": "misread", "value": value})])
}

#[test]
fn a_fix_that_could_not_list_all_the_others_is_refused() {
    let mut site = revised();
    let target = site.patch(measure("1.5"));
    let refusal = |site: &Site, line: String, is_keyed: bool| {
        let mut drafts = parse_patches(line.as_bytes()).unwrap();
        is_keyed.then(|| twinlaw_laws::mark_as_keyed(&mut drafts, *b"next key", 0, Default::default()));
        drafts[0].check(&site.state(P)).err().map(|it| it.to_string())
    };
    (0..1024).for_each(|_| _ = site.record(&fix(target, "1.1")));
    assert_eq!(refusal(&site, fix(target, "1.2"), true), None);
    let mut keyed = site.clone();
    keyed.record_call(&fix(target, "1.2"), Some(*b"some key"));
    assert!(refusal(&keyed, fix(target, "1.3"), false).unwrap().contains("over 1024 times. Withdraw it"));
    assert_eq!(refusal(&keyed, lines(&[withdraw(target)]), true), None);
    site.record(&fix(target, "1.2"));
    assert_eq!([false, true].map(|is_keyed| refusal(&site, fix(target, "1.3"), is_keyed).is_some()), [false, true]);
}

#[test]
fn fixes_keep_their_order_if_damage_takes_the_repeat_that_they_follow() {
    let mut site = revised();
    let target = site.patch(measure("1.5"));
    let (mut restored, mut damaged) = (site.clone(), site.clone());
    restored.generation = 1;
    (0..5).for_each(|_| _ = site.record(&fix(target, "1.1")));
    site.record_call(&fix(target, "1.2"), Some(*b"some key"));
    restored.record_call(&fix(target, "1.2"), Some(*b"some key"));
    restored.record(&fix(target, "1.3"));
    let kept = restored.log.last().unwrap();
    let mut run =
        RunBuilder::in_schema(4, kept.writer(), &Header { parents: damaged.heads(P), ..kept.header().clone() });
    kept.entries().for_each(|(_, entry)| _ = run.push(&entry));
    damaged.admit(run.finish().unwrap().into());
    damaged.record(&fix(target, "1.4"));
    [restored, damaged].iter().for_each(|life| site.learn(life));
    assert_eq!(site.reading(P)["measurements"]["C1"]["value"], "1.4");
}

#[test]
fn two_tablets_loads_of_a_dated_text_are_copies_and_of_another_are_not() {
    for (is_shared, counts) in [(true, [4, 0]), (false, [8, 4])] {
        let file = |name| result().map(|patch| with(with(patch, "at", "2026-03-02T07:00:01Z"), "source", name));
        let (mut site, mut other) = (revised(), site(2));
        let value = site.load(&lines(&file("a.csv")), [9; 8], is_shared)[1];
        other.load(&lines(&file("renamed.csv")), [9; 8], is_shared);
        site.learn(&other);
        let before = count(&site);
        site.patch(withdraw(value));
        assert_eq!([before, count(&site)], counts);
    }
}
