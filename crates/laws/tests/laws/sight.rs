//! What writers record of what they saw grows no faster than the work.

use crate::*;

fn lines(patches: impl IntoIterator<Item = Value>) -> String {
    patches.into_iter().map(|patch| format!("{}\n", about_p(patch))).collect()
}

/// The bytes of the runs that `work` writes.
fn written(site: &mut Site, work: impl FnOnce(&mut Site)) -> usize {
    let before = site.log.len();
    work(site);
    site.log[before..].iter().map(|run| run.bytes().len()).sum()
}

fn awaiting_rework(findings: impl Iterator<Item = Value>) -> Site {
    let mut site = revised();
    let findings = site.record(&lines(findings));
    assert!(site.submit(findings.iter().map(|finding| dispose(finding, "rework"))).is_accepted());
    site
}

#[test]
fn answering_many_reworks_costs_one_id_each_singly_or_at_once() {
    let samples = |value: &'static str| (0..300).map(move |n| with(measure(value), "sample", n));
    let (mut singly, mut at_once) = (awaiting_rework(samples("3")), awaiting_rework(samples("3")));
    assert!(written(&mut singly, |site| samples("1.5").for_each(|patch| _ = site.patch(patch))) < 300 * 180);
    assert!(written(&mut at_once, |site| _ = site.record(&lines(samples("1.5")))) < 300 * 70);
    assert_eq!([singly.status(P), at_once.status(P)], [Status::InWork; 2]);
}

#[test]
fn only_a_value_that_can_answer_many_reworks_lists_them_all() {
    let mut site = awaiting_rework((0..300).map(|_| measure("3")));
    let mut failing = peer(&site, 2);
    assert!(written(&mut failing, |site| _ = site.patch(measure("3"))) < 40 * 34);
    site.patch(measure("1.5"));
    assert_eq!(site.status(P), Status::InWork);
}

#[test]
fn of_many_voided_gauges_a_run_lists_only_its_own() {
    let mut site = released();
    let gauges = (0..200).map(|n| format!("G-{n}")).chain(["G".to_owned()]);
    assert!(site.submit(gauges.map(|gauge| json!({"kind": "void", "gauge": gauge, "text": "t"}))).is_accepted());
    assert!(written(&mut site, |site| _ = site.patch(with(measure("1.5"), "gauge", "G"))) < 200);
    assert_eq!(site.status(P), Status::Released);
}

#[test]
fn an_untag_removes_a_tag_however_often_it_was_added_and_lists_one_add_for_each_life() {
    let (tag, untag) = (json!({"kind": "tag", "tag": "x"}), json!({"kind": "untag", "tag": "x"}));
    let (mut a, mut b) = (site(1), site(2));
    a.record(&lines([tag.clone()]).repeat(100_001));
    b.record(&lines([tag.clone()]).repeat(50));
    b.learn(&a);
    assert!(written(&mut b, |site| _ = site.patch(untag.clone())) < 300);
    assert_eq!(b.reading(P)["tags"], json!([]));

    // Adds that the untag did not see stay: a later one of the same life, and one of another life at any height.
    let mut reborn = site(1);
    reborn.nonce = [7; 8];
    for writer in [&mut a, &mut reborn, &mut site(3)] {
        writer.patch(tag.clone());
        let mut merged = b.clone();
        merged.learn(writer);
        assert_eq!(merged.reading(P)["tags"], json!(["x"]));
    }
}
