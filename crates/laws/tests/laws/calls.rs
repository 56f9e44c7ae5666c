//! A keyed call that two lives of a tablet have both saved.

use crate::*;

const KEY: [u8; 8] = *b"some key";

fn call(site: &mut Site, patches: &[Value]) -> Vec<EntryId> {
    let lines: Vec<_> = patches.iter().map(|patch| about_p(patch.clone()).to_string()).collect();
    site.record_call(&lines.join("\n"), Some(KEY))
}

/// Saves the call at `site`, and again at a clone from before that, whose copies are later by position.
fn twice(site: &mut Site, patches: &[Value]) -> (Site, [Vec<EntryId>; 2]) {
    let mut clone = site.clone();
    clone.patch(json!({"kind": "note", "text": "restored"}));
    let ids = [call(site, patches), call(&mut clone, patches)];
    (clone, ids)
}

fn count(delta: i64) -> Value {
    json!({"kind": "count", "counter": "cycles", "delta": delta})
}

#[test]
fn its_patches_count_once_however_its_runs_were_cut() {
    let mut site = revised();
    let untag = json!({"kind": "untag", "tag": "none"});
    let (clone, _) = twice(&mut site, &[count(10), measure("1.5"), untag, count(10), measure("1.5")]);
    site.learn(&clone);
    let totals =
        |site: &Site| json!([site.reading(P)["counters"]["cycles"], site.reading(P)["measurements"]["C1"]["count"]]);
    assert_eq!([totals(&site), totals(&by_laws(Laws::Two, &site))], [json!(["20", 2]), json!(["40", 4])]);
}

#[test]
fn other_patches_under_its_key_and_another_tablets_call_are_no_copies() {
    let mut site = revised();
    let (mut clone, mut other) = (site.clone(), peer(&site, 2));
    call(&mut site, &[count(1)]);
    call(&mut clone, &[count(1), count(10)]);
    call(&mut other, &[count(1)]);
    [clone, other].iter().for_each(|it| site.learn(it));
    assert_eq!(site.reading(P)["counters"]["cycles"], "13");
}

#[test]
fn what_is_done_to_either_copy_of_a_value_is_done_to_it() {
    for which in 0..2 {
        let mut site = revised();
        let (clone, ids) = twice(&mut site, &[measure("1.5")]);
        site.learn(&clone);
        let correct = json!({"kind": "correct", "target": ids[which][0], "text": "misread"});
        let (mut fixed, mut withdrawn, mut voided) = (site.clone(), site.clone(), site);
        fixed.patch(with(correct.clone(), "value", "1.25"));
        let shown = &fixed.reading(P)["measurements"]["C1"];
        assert_eq!([&shown["count"], &shown["max"]], [&json!(1), &json!("1.25")]);
        withdrawn.patch(correct);
        voided.accept(json!({"kind": "void", "measurements": [ids[which][0]], "text": "bad"}));
        [withdrawn, voided].iter_mut().for_each(|site| _ = site.reject(release(), Reason::MissingMeasurement));
    }
}

#[test]
fn a_finding_is_open_once_and_either_copy_closes_it() {
    let flag = json!({"kind": "flag", "code": "burr", "text": "edge", "ref": "N1"});
    for which in 0..2 {
        let mut site = revised();
        let (clone, ids) = twice(&mut site, &[measure("3"), flag.clone()]);
        site.learn(&clone);
        assert_eq!(site.open_findings(), ids[0]);
        site.accept(dispose(ids[which][0], "use-as-is"));
        site.accept(dispose("N1", "use-as-is"));
        site.accept(release());
    }
}

#[test]
fn a_copy_that_is_saved_later_brings_back_neither_a_voided_value_nor_a_tag_and_answers_no_rework() {
    let mut site = revised();
    let failure = site.patch(measure("3"));
    let mut restored = site.clone();
    let patches = [with(measure("1.5"), "gauge", "G"), json!({"kind": "tag", "tag": "wip"})];
    (0..5).for_each(|_| _ = site.patch(count(1)));
    call(&mut site, &patches);
    site.patch(json!({"kind": "untag", "tag": "wip"}));

    let (mut voided, mut reworked) = (restored.clone(), site.clone());
    voided.accept(json!({"kind": "void", "gauge": "G", "text": "worn"}));
    call(&mut voided, &patches);
    site.learn(&voided);
    assert_eq!([&site.reading(P)["measurements"]["C1"]["max"], &site.reading(P)["tags"]], [&json!("3"), &json!([])]);
    assert_eq!(site.reading(P)["measurements"]["C1"]["count"], 1);

    restored.accept(dispose(failure, "rework"));
    call(&mut restored, &patches);
    reworked.learn(&restored);
    assert_eq!(reworked.open_findings(), [failure]);
}

fn fix(target: EntryId, value: &str) -> Value {
    json!({"kind": "correct", "target": target, "text": "misread", "value": value})
}

#[test]
fn a_repeated_correction_undoes_no_later_one_and_still_replaces_an_earlier_one() {
    for notes_after_the_restore in [0, 9] {
        let mut site = revised();
        let target = site.patch(measure("1.5"));
        let mut restored = site.clone();
        ["1.1", "1.2"].iter().for_each(|value| _ = site.patch(fix(target, value)));
        call(&mut site, &[fix(target, "1.3")]);
        (0..notes_after_the_restore).for_each(|_| _ = restored.patch(count(1)));
        call(&mut restored, &[fix(target, "1.3")]);
        let mut later = site.clone();
        later.patch(fix(target, "1.4"));
        let values = [site, later].map(|mut site| {
            site.learn(&restored);
            site.reading(P)["measurements"]["C1"]["value"].clone()
        });
        assert_eq!(values, ["1.3", "1.4"]);
    }
}

#[test]
fn corrections_are_copies_only_if_their_targets_are() {
    let mut site = revised();
    let others = [site.patch(measure("1.1")), site.patch(measure("1.2"))];
    let (clone, ids) = twice(&mut site, &[measure("1.5")]);
    for (targets, findings) in [([ids[0][0], ids[1][0]], 1), (others, 2)] {
        let mut lives = [site.clone(), clone.clone()];
        for (life, target) in lives.iter_mut().zip(targets) {
            life.record_call(&about_p(fix(target, "3")).to_string(), Some(*b"next key"));
        }
        let [mut site, clone] = lives;
        site.learn(&clone);
        assert_eq!(site.open_findings().len(), findings);
    }
}

#[test]
fn a_repeated_untag_removes_what_the_first_did_and_no_later_tag() {
    let (mut site, tag) = (revised(), |kind, name| json!({"kind": kind, "tag": name}));
    site.patch(tag("tag", "again"));
    let mut restored = site.clone();
    site.patch(tag("tag", "lost"));
    let untags = [tag("untag", "again"), tag("untag", "lost")];
    call(&mut site, &untags);
    (0..3).for_each(|_| _ = restored.patch(tag("tag", "again")));
    call(&mut restored, &untags);
    site.learn(&restored);
    assert_eq!(
        [&site.reading(P)["tags"], &by_laws(Laws::Two, &site).reading(P)["tags"]],
        [&json!(["again"]), &json!([])]
    );
    site.patch(tag("untag", "again"));
    assert_eq!(site.reading(P)["tags"], json!([]));
}

#[test]
fn a_call_that_was_saved_under_laws_2_counts_once_with_its_repeat_but_not_with_other_patches() {
    let patches = [count(10), measure("1.5"), measure("1.5"), measure("3"), count(10)];
    let other = [count(1), measure("1.25"), measure("1.25"), measure("4")];
    for (again, expected) in [(&patches[..], json!(["20", 3, 1])), (&other, json!(["21", 6, 2]))] {
        let (mut old, mut restored) = (revised(), revised());
        // That release gave the run its key's nonce, and no mark.
        old.nonce = KEY;
        old.record(&patches.iter().map(|it| about_p(it.clone()).to_string() + "\n").collect::<String>());
        call(&mut restored, again);
        for (mut first, second) in [(old.clone(), &restored), (restored.clone(), &old)] {
            first.reading(P);
            first.learn(second);
            let read = first.reading(P);
            assert_eq!(
                json!([read["counters"]["cycles"], read["measurements"]["C1"]["count"], first.open_findings().len()]),
                expected
            );
        }
    }
}

/// A life of `site` from a backup that is made now. Its clock is later than that of what `site` goes on to do.
fn backup(site: &Site) -> Site {
    let mut restored = site.clone();
    (restored.generation, restored.ahead_ms) = (site.generation + 1, site.ahead_ms + 60_000);
    restored
}

#[test]
fn an_untag_with_its_own_date_removes_what_its_first_copy_did() {
    let tag = json!({"kind": "tag", "tag": "wip"});
    let untag = [with(with(tag.clone(), "kind", "untag"), "at", "2020-01-01T09:00:00Z")];
    // A clone has only its clock to show that it is the later, and a backup needs none.
    for (generation, ahead_ms) in [(0, 60_000), (1, -60_000)] {
        for (tagged_life, expected) in [(0, json!([])), (1, json!(["wip"]))] {
            let mut lives = [revised(), revised()];
            (lives[1].generation, lives[1].ahead_ms) = (generation, ahead_ms);
            lives[tagged_life].patch(tag.clone());
            lives.iter_mut().for_each(|life| _ = call(life, &untag));
            let [mut first, second] = lives;
            first.learn(&second);
            assert_eq!(first.reading(P)["tags"], expected);
        }
    }
}

#[test]
fn any_share_of_a_values_corrections_can_be_repeated() {
    let changes = [("value", "1.1"), ("value", "1.2"), ("value", "1.3"), ("verdict", "pass")];
    // Each bit of `repeated` is a call. The first correction has no key, and so is never sent again.
    for (repeated, notes, generation) in (0..32).flat_map(|it| [0, 9].map(|notes| (it % 16, notes, it / 16))) {
        let mut lives = [revised(), backup(&revised())];
        lives[1].generation = generation;
        (0..notes).for_each(|_| _ = lives[1].patch(count(1)));
        let mut target = EntryId::default();
        for (index, life) in lives.iter_mut().enumerate() {
            let is_sent = |step: u8| index == 0 || repeated >> step & 1 == 1;
            target = if is_sent(0) { call(life, &[measure("1.5")])[0] } else { target };
            for (step, (field, to)) in (0..).zip(changes).filter(|(step, _)| index == 0 || *step > 0 && is_sent(*step))
            {
                let fix = with(json!({"kind": "correct", "target": target, "text": "misread"}), field, to);
                life.record_call(&about_p(fix).to_string(), (step > 0).then_some([step; 8]));
            }
        }
        let [mut site, restored] = lives;
        site.learn(&restored);
        let shown = &site.reading(P)["measurements"]["C1"];
        let shown = json!([shown["count"], shown["value"], shown["verdict"]]);
        assert_eq!(shown, json!([1, "1.3", "pass"]), "{repeated:04b}, {notes} notes, generation {generation}");
    }
}

#[test]
fn a_repeat_from_a_backup_misses_no_order_that_the_first_copy_saw() {
    let orders = |failure| [dispose(failure, "rework"), json!({"kind": "void", "gauge": "G", "text": "worn"})];
    for (order, is_seen_first) in [(0, true), (0, false), (1, true), (1, false)] {
        // Neither a clock alone nor a backup alone shows which is the repeat.
        for (generation, ahead_ms, is_late) in [(1, 60_000, true), (0, 60_000, false), (1, -60_000, false)] {
            let mut site = revised();
            let failure = site.patch(with(measure(["3", "1.5"][order]), "gauge", "G"));
            let mut lives = [site.clone(), site];
            (lives[1].generation, lives[1].ahead_ms) = (generation, ahead_ms);
            lives[usize::from(!is_seen_first)].accept(orders(failure)[order].clone());
            lives.iter_mut().for_each(|life| _ = call(life, &[with(measure("1.5"), "gauge", "G")]));
            let [mut site, restored] = lives;
            site.learn(&restored);
            assert_eq!(site.submit([release()]).is_accepted(), is_seen_first && is_late, "{order}, {ahead_ms}");
        }
    }
}

#[test]
fn a_repeat_from_a_backup_is_not_held_to_a_plan_that_the_first_copy_saw_replaced() {
    let mut site = released();
    let mut restored = backup(&site);
    site.accept(revise("4"));
    [&mut site, &mut restored].into_iter().for_each(|life| _ = call(life, &[measure("3")]));
    site.learn(&restored);
    site.accept(release());
}

#[test]
fn a_call_that_took_several_runs_under_laws_2_counts_once_with_its_repeat() {
    let (mut old, mut restored) = (revised(), revised());
    old.nonce = KEY;
    let patches = [count(1), json!({"kind": "note", "text": "t"}), count(10), count(10)];
    patches.iter().for_each(|patch| _ = old.patch(patch.clone()));
    call(&mut restored, &patches);
    old.learn(&restored);
    let mut backwards = twinlaw_laws::State::default();
    old.log
        .iter()
        .rev()
        .for_each(|run| backwards.fold(run, 0..run.count(), &|id: &_| old.plans.get(id).cloned()).unwrap());
    assert_eq!(old.reading(P)["counters"]["cycles"], "21");
    assert_eq!(twinlaw_laws::reading(&backwards, P, &old.heads(P)), old.reading_bytes(P));
}
