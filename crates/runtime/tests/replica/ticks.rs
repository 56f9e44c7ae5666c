use crate::site::*;
use serde_json::json;
use std::sync::Arc;
use twinlaw_history::{Hash, Item, Pack, Prefix, Witness};
use twinlaw_runtime::*;
use twinlaw_store::{MemoryDisk, Missing};

fn items(site: &Site, tick: &Sealed) -> Vec<Item> {
    let packs = tick.suffix.spool().packs().map(|pack| Pack::parse(pack.unwrap(), site.root.fleet()).unwrap());
    packs.flat_map(|pack| pack.items().unwrap()).collect()
}

#[test]
fn each_order_is_judged_on_what_the_earlier_ones_left() {
    let site = Site::new();
    let (plant, other) = (site.plant(), site.plant());
    let steps = [hold("A", "H"), lift("A", "H"), lift("A", "H"), install("A", "B"), install("B", "A")];
    let output = plant.as_plant().tick(input(steps.map(|step| site.order(&[step])).into())).unwrap();
    assert_eq!(gists(&output.answers), ["accepted", "accepted", "no-such-hold", "accepted", "cycle"]);
    let last = decided(&output.answers[4]);
    assert_eq!(last.tick, output.tick.unwrap().tip.id);
    assert_eq!(json!(last.bases), json!({ "A": read(&plant, "A")["basis"], "B": read(&plant, "B")["basis"] }));

    send(&plant, &other);
    assert_eq!((other.entries(), other.history_hash().unwrap()), (14, plant.history_hash().unwrap()));
    assert_eq!(read(&other, "A"), read(&plant, "A"));
    assert_eq!(assert_sound(&other).receipts, 7);
}

#[test]
fn an_expectation_sees_the_orders_of_its_own_tick() {
    let site = Site::new();
    let plant = site.plant();
    let expecting =
        |basis: &str| site.order(&[json!({ "kind": "hold", "part": "A", "ref": "E", "text": "", "expect": basis })]);
    let (basis, elsewhere) = (site.accept(&plant, &[revise("A")]).bases, site.accept(&plant, &[revise("B")]).bases);
    let orders =
        vec![site.order(&[lift("A", "H")]), expecting(&basis["A"]), expecting(&basis["A"]), expecting(&elsewhere["B"])];
    assert_eq!(gists(&tick(&plant, orders)), ["no-such-hold", "accepted", "changed", "basis-not-held"]);
    assert_sound(&plant);
}

#[test]
fn a_key_gets_one_receipt() {
    let site = Site::new();
    let (plant, other) = (site.plant(), site.plant());
    let (order, changed) = (keyed("k", &[install("A", "B")]), keyed("k", &[hold("A", "H")]));
    let answers = tick(&plant, vec![order.clone(), changed.clone(), order.clone()]);
    assert_eq!((gists(&answers), &answers[0]), (vec!["accepted", "key-reused", "accepted"], &answers[2]));
    send(&plant, &other);
    for node in [site.restart(plant), other] {
        let again = node.as_plant().tick(input(vec![order.clone(), changed.clone()])).unwrap();
        assert_eq!((&again.answers[..], again.tick.is_none(), node.entries()), (&answers[..2], true, 4));
    }
}

#[test]
fn a_retry_gets_the_receipt_of_a_plant_that_accepted() {
    let site = Site::new();
    let (plant, other) = (site.plant(), site.plant());
    site.accept(&other, &[hold("A", "H")]);
    let order = site.order(&[lift("A", "H")]);
    assert_eq!(gists(&tick(&plant, vec![order.clone()])), ["no-such-hold"]);
    let accepted = tick(&other, vec![order.clone()]);
    send(&other, &plant);
    assert_eq!((gists(&accepted), tick(&plant, vec![order])), (vec!["accepted"], accepted));
}

#[test]
fn a_plan_goes_in_one_tick_only() {
    let site = Site::new();
    let plant = site.plant();
    let plans = |parts: [&str; 2]| {
        let output = plant.as_plant().tick(input(parts.map(|part| site.order(&[revise(part)])).into())).unwrap();
        items(&site, &output.tick.unwrap()).iter().filter(|item| matches!(item, Item::Plan(_))).count()
    };
    assert_eq!((plans(["A", "B"]), plans(["C", "D"])), (1, 0));
    assert_eq!(read(&plant, "D")["revisions"][0]["revision"], "A");
}

#[test]
fn a_tick_that_fails_leaves_no_trace() {
    let site = Site::new();
    let plant = site.plant();
    site.accept(&plant, &[hold("A", "H")]);
    let (before, hash) = (read(&plant, "A"), plant.history_hash().unwrap());
    plant.keep_commits();
    let orders = vec![site.order(&[lift("A", "H")]), site.order(&[revise("A")])];
    plant.disk.fail_next_sync();
    assert_eq!(plant.as_plant().tick(input(orders.clone())).err().unwrap().status(), 503);
    assert_eq!((read(&plant, "A"), plant.history_hash().unwrap(), plant.take_commits().0.len()), (before, hash, 0));

    let answers = tick(&plant, orders);
    assert_eq!((gists(&answers), decided(&answers[0]).tip.number.0), (vec!["accepted"; 2], 2));
    assert_eq!(assert_sound(&site.restart(plant)).receipts, 3);
}

#[test]
fn a_plant_that_is_catching_up_decides_nothing_and_then_extends_its_chain() {
    let site = Site::new();
    let (plant, keeper) = (site.plant(), site.plant());
    let basis = site.accept(&plant, &[hold("A", "H")]).bases["A"].parse().unwrap();
    send(&plant, &keeper);
    let wiped =
        open_replica(Arc::new(MemoryDisk::new(0)), plant.identity().clone(), 99, plant.options.clone()).unwrap();
    let error = wiped.as_plant().tick(input(vec![site.order(&[lift("A", "H")])])).err().unwrap();
    assert_eq!((error.code(), error.status(), error.retry_after_ms().is_some()), ("catching-up", 503, true));
    send(&keeper, &wiped);
    assert_eq!(wiped.reading("A", &At::Latest).unwrap_err().code(), "catching-up");
    assert_eq!(read_at(&wiped, "A", &At::Basis(basis))["status"], "held");
    wiped.set_ready(true);
    assert_eq!(site.accept(&wiped, &[lift("A", "H")]).tip.number.0, 2);
}

#[test]
fn only_releases_stop_for_an_unknown_schema() {
    let site = Site::new();
    let orders = vec![site.order(&[revise("A"), release("A")]), site.order(&[hold("A", "H")])];
    let output = site.plant().as_plant().tick(TickInput { releases_stopped: true, ..input(orders) }).unwrap();
    assert_eq!(gists(&output.answers), ["releases-stopped", "accepted"]);
}

#[test]
fn a_full_tick_leaves_orders_for_the_next() {
    let site = Site::new();
    let big = |_| site.order(&[json!({ "kind": "hold", "part": "A", "ref": "H", "text": "x".repeat(1 << 20) })]);
    assert_eq!(gists(&tick(&site.plant(), (0..3).map(big).collect())), ["accepted", "accepted", "later"]);
}

#[test]
fn a_tick_needs_something_to_say() {
    let site = Site::new();
    let plant = site.plant();
    assert!(plant.as_plant().tick(input(Vec::new())).unwrap().tick.is_none());
    let extras = vec![Item::Witness(Witness::History { hash: Hash::default(), tips: Vec::new(), at_ms: NOW_MS })];
    let tick = plant.as_plant().tick(TickInput { extras, ..TickInput::default() }).unwrap().tick.unwrap();
    assert!(matches!(&items(&site, &tick)[..], [Item::Enrolment(_), Item::Witness(_)]));
}

#[test]
fn one_commit_admits_suffixes_in_any_order() {
    let site = Site::new();
    let (source, plant) = (site.plant(), site.plant());
    site.accept(&source, &[revise("A")]);
    send(&source, &plant);
    let mut ticks: Vec<_> = (0..5)
        .map(|_| source.as_plant().tick(input(vec![site.order(&[hold("A", "H")])])).unwrap().tick.unwrap())
        .map(|tick| verified(&plant, tick.suffix.spool().clone()))
        .collect();
    let gap = ticks.remove(3).seals()[0];
    ticks.reverse();
    ticks.push(ticks[1].clone());
    plant.keep_commits();
    let admission = plant.admit(&ticks).unwrap();

    assert_eq!(admission.outcomes[0], Admit::Deferred(Missing::Seal { writer: gap.writer, tip: gap.tip }));
    let admitted =
        admission.outcomes.iter().filter(|outcome| matches!(outcome, Admit::Admitted { new_entries: 2, .. }));
    assert_eq!((admitted.count(), admission.outcomes.contains(&Admit::Known)), (3, true));
    let (commits, snapshot) = plant.take_commits();
    assert_eq!(commits.iter().map(|commit| commit.suffix.seals()[0].tip.number.0).collect::<Vec<_>>(), [2, 3, 4]);
    assert_eq!(snapshot.entries(), 8);
    let tips =
        plant.with_chains(|chains| chains.under(Prefix::default()).map(|(_, tips)| tips.clone()).collect::<Vec<_>>());
    assert_eq!(tips, [[gap.previous.unwrap()]]);
}

#[test]
fn a_release_sees_a_failure_that_an_order_before_it_left_unread() {
    for in_one_tick in [true, false] {
        let site = Site::new();
        let (plant, tablet) = (site.plant(), site.tablet());
        site.accept(&plant, &[revise("P")]);
        fetch(&tablet, &plant, &["P"]);
        record(&tablet, &[measure("P", "10.0"), measure("P", "99"), count("P")]);
        send(&tablet, &plant);
        site.accept(&plant, &[hold("P", "H-1")]);
        let plant = site.restart(plant);
        let (lift, release) = (site.order(&[lift("P", "H-1")]), site.order(&[release("P")]));
        let ticks = if in_one_tick { vec![vec![lift, release]] } else { vec![vec![lift], vec![release]] };
        let answers: Vec<_> = ticks.into_iter().flat_map(|orders| tick(&plant, orders)).collect();
        assert_eq!(gists(&answers), ["accepted", "open-finding"]);
        assert_sound(&plant);
    }
}

#[test]
fn an_order_that_its_trial_found_too_large_is_not_judged_again_while_others_wait() {
    let site = Site::new();
    let (plant, parts) = (site.plant(), Vec::from_iter((0..1_500).map(|number| format!("A{number}"))));
    site.accept(
        &plant,
        &Vec::from_iter(
            parts.iter().map(
                |part| serde_json::json!({"kind": "revise", "part": part, "revision": "A", "characteristics": []}),
            ),
        ),
    );
    site.accept(&plant, &Vec::from_iter(parts.windows(2).map(|pair| install(&pair[0], &pair[1]))));
    let mut all = input(vec![site.order(&Vec::from_iter(parts.iter().map(|part| release(part))))]);
    all.warmed.push(plant.as_plant().warm(&all).into());
    // A second judgement would now stop at the first step, and reject it.
    site.accept(&plant, &[hold("A0", "H")]);
    let answers = plant.as_plant().tick(all).unwrap().answers;
    assert!(matches!(&answers[0], Answer::Failed(error) if error.kind() == Code::TooLarge));
}
