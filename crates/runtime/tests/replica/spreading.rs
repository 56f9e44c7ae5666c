//! Ticks do not build on tablets' runs that other plants may lack, and never decide against them either.

use crate::site::*;
use serde_json::json;
use std::ops::Range;
use std::sync::Arc;
use twinlaw_history::{Header, Item, Role, RunBuilder, entry::Entry, limits, seal_suffix};
use twinlaw_runtime::*;
use twinlaw_store::{LogPosition, Source, Verified};

fn tick_while(plant: &Replica, unsettled: &[&Range<LogPosition>], orders: &[&WaitingOrder]) -> Vec<Answer> {
    let unsettled = unsettled.iter().copied().cloned().collect();
    plant.as_plant().tick(TickInput { unsettled, ..input(orders.iter().copied().cloned().collect()) }).unwrap().answers
}

/// Two level plants, and a tablet with part A, which is ready for release.
fn releasable(site: &Site) -> (Node, Node, Node) {
    let (plant, far, tablet) = (site.plant(), site.plant(), site.tablet());
    site.accept(&plant, &[revise("A")]);
    fetch(&tablet, &plant, &["A"]);
    record(&tablet, &[measure("A", "1.5")]);
    send(&tablet, &plant);
    send(&plant, &far);
    (plant, far, tablet)
}

/// What `plant` wrote itself, and nothing that it holds of others.
pub fn own_ticks(plant: &Replica, to: &Replica) -> Arc<Verified> {
    let (writer, mut spool) = (plant.identity().id(), to.store().spool());
    let theirs = [(writer, to.store().snapshot().tips(writer))];
    plant.store().snapshot().missing(&theirs).for_each(|pack| spool.append_pack(&pack.unwrap().bytes).unwrap());
    verified(to, spool)
}

#[test]
fn a_tick_is_admitted_where_the_spreading_suffix_is_not() {
    let site = Site::new();
    let (plant, far, tablet) = releasable(&site);
    record(&tablet, &[measure("A", "1.6")]);
    let spreading = send(&tablet, &plant);
    assert_eq!(read(&plant, "A")["measurements"]["C1"]["count"], 2, "a read shows it at once");
    assert_eq!(gists(&tick_while(&plant, &[&spreading], &[&site.order(&[release("A")])])), ["accepted"]);
    admit(&far, own_ticks(&plant, &far));
    assert_eq!(read(&far, "A")["status"], "released");

    site.accept(&plant, &[hold("A", "H")]);
    assert_eq!(plant.sealed_heads("A").unwrap().positions().len(), 1, "once it has settled, ticks build on it");
    assert_sound(&plant);
}

#[test]
fn a_reader_settles_nothing_and_loads_no_long_lane_with_its_runs() {
    let site = Site::new();
    let (plant, far, tablet) = releasable(&site);
    (0..100).for_each(|_| drop(site.accept(&plant, &[revise("A")])));
    send(&plant, &far);
    let plant = site.restart(plant);
    // The reader is the first to fold the lane, and the second time it finds the scheduler's.
    let mut spreading = Vec::new();
    for count in [2, 3] {
        record(&tablet, &[measure("A", "1.6")]);
        spreading.push(send(&tablet, &plant));
        assert_eq!(read(&plant, "A")["measurements"]["C1"]["count"], count);
        let answers = tick_while(&plant, &Vec::from_iter(&spreading), &[&site.order(&[hold("A", "H")])]);
        assert_eq!(gists(&answers), ["accepted"]);
        admit(&far, own_ticks(&plant, &far));
    }
    assert_eq!(plant.changes(None, 9).unwrap().changes[0].status.name(), "held");
    while plant.tend_catalogue().unwrap() == Upkeep::More {}
    assert_eq!(plant.parts(&Filter::default(), None, 9).unwrap().parts[0].status.name(), "held");
    assert_eq!(plant.cached_lanes().0, 0);
}

#[test]
fn a_release_waits_for_a_spreading_failure_and_a_hold_only_for_that_release() {
    let site = Site::new();
    let (plant, far, tablet) = releasable(&site);
    record(&tablet, &[count("elsewhere")]);
    let unrelated = send(&tablet, &plant);
    record(&tablet, &[measure("A", "9")]);
    let failure = send(&tablet, &plant);

    let (release, hold, other) =
        (site.order(&[release("A")]), site.order(&[hold("A", "H")]), site.order(&[revise("B")]));
    let answers = tick_while(&plant, &[&failure, &unrelated], &[&release, &other, &hold]);
    assert_eq!(answers[0], Answer::Waiting { unsettled: vec![0], deferred: Vec::new() });
    assert_eq!(gists(&answers[1..]), ["accepted", "later"], "no order passes one about its part");
    assert_eq!(gists(&tick_while(&plant, &[&failure, &unrelated], &[&hold])), ["accepted"]);
    admit(&far, own_ticks(&plant, &far));
    site.accept(&plant, &[lift("A", "H")]);
    assert_eq!(gists(&tick(&plant, vec![release])), ["open-finding"]);
}

#[test]
fn a_release_waits_only_for_the_first_spreading_shift_with_a_failure() {
    let site = Site::new();
    let (plant, _, tablet) = releasable(&site);
    let shifts = ["1.5", "1.6", "9", "1.5", "8"].map(|value| {
        record(&tablet, &[measure("A", value)]);
        send(&tablet, &plant)
    });
    let answers = tick_while(&plant, &shifts.each_ref(), &[&site.order(&[release("A")])]);
    assert_eq!(answers, [Answer::Waiting { unsettled: vec![2], deferred: Vec::new() }]);
}

#[test]
fn a_tick_sends_back_an_unwarmed_order_on_a_long_lane_and_only_those_behind_it_wait() {
    let site = Site::new();
    let (plant, _, tablet) = releasable(&site);
    record(&tablet, &vec![measure("A", "1.5"); 20_000]);
    send(&tablet, &plant);
    let orders =
        [vec![release("A")], vec![hold("A", "H"), hold("C", "H")], vec![hold("B", "H")]].map(|it| site.order(&it));
    let unwarmed = || orders.iter().map(|order| order.for_tick(false)).collect();
    assert_eq!(gists(&tick(&plant, unwarmed())), ["cold", "later", "accepted"]);
    plant.as_plant().warm(&input(orders.to_vec()));
    assert_eq!(gists(&tick(&plant, unwarmed())), ["accepted"; 3]);
}

#[test]
fn an_assembly_waits_for_a_failure_in_its_component() {
    let site = Site::new();
    let (plant, _, tablet) = releasable(&site);
    let no_plan = json!({ "kind": "revise", "part": "top", "revision": "A", "characteristics": [] });
    site.accept(&plant, &[release("A"), install("A", "top"), no_plan]);
    record(&tablet, &[measure("A", "9")]);
    let (failure, order) = (send(&tablet, &plant), site.order(&[release("top")]));
    assert_eq!(gists(&tick_while(&plant, &[&failure], &[&order])), ["waiting"]);
    assert_eq!(gists(&tick(&plant, vec![order])), ["component-not-released"]);
}

#[test]
fn an_order_that_needs_a_spreading_run_waits_and_is_not_rejected() {
    let site = Site::new();
    let (plant, _, tablet) = releasable(&site);
    let before = read(&plant, "A")["basis"].clone();
    let finding = record(&tablet, &[measure("A", "9")])[0];
    let spreading = send(&tablet, &plant);
    let expecting =
        |basis| site.order(&[json!({ "kind": "hold", "part": "A", "ref": "H", "text": "", "expect": basis })]);
    let orders = [
        expecting(before),
        expecting(read(&plant, "A")["basis"].clone()),
        site.order(&[json!({ "kind": "dispose", "part": "A", "finding": finding, "verdict": "use-as-is" })]),
    ];
    orders.iter().for_each(|order| assert_eq!(gists(&tick_while(&plant, &[&spreading], &[order])), ["waiting"]));
    assert_eq!(gists(&tick(&plant, orders.into())), ["changed", "accepted", "accepted"]);
}

#[test]
fn a_run_is_unsettled_through_its_ancestors_until_a_plant_builds_on_it() {
    let site = Site::new();
    let (plant, far, tablet) = releasable(&site);
    record(&tablet, &[count("A")]);
    let ancestor = send(&tablet, &plant);
    record(&tablet, &[measure("A", "9")]);
    send(&tablet, &plant);
    let order = site.order(&[release("A")]);
    assert_eq!(gists(&tick_while(&plant, &[&ancestor], &[&order])), ["waiting"]);

    send(&tablet, &far);
    assert_eq!(gists(&tick(&far, vec![site.order(&[lift("A", "none")])])), ["no-such-hold"]);
    send(&far, &plant);
    let everything = LogPosition(0)..LogPosition(u64::MAX);
    assert_eq!(gists(&tick_while(&plant, &[&everything], &[&order])), ["open-finding"]);
}

#[test]
fn a_release_waits_for_a_failure_that_is_deferred() {
    let site = Site::new();
    let (plant, _, tablet) = releasable(&site);
    let mut shifts = ["1.6", "9"].map(|value| {
        record(&tablet, &[measure("A", value)]);
        vec![verified(&plant, tablet.as_tablet().seal(Vec::new()).unwrap().unwrap().suffix.spool().clone())]
    });
    assert!(matches!(plant.admit(&shifts[1]).unwrap().outcomes[0], Admit::Deferred(_)));
    let orders = vec![site.order(&[hold("A", "H"), lift("A", "H")]), site.order(&[release("A")])];
    let answers = plant
        .as_plant()
        .tick(TickInput { deferred: shifts[1].iter().cloned().collect(), ..input(orders.clone()) })
        .unwrap()
        .answers;
    assert_eq!(
        (&answers[1], gist(&answers[0])),
        (
            &Answer::Waiting { unsettled: Vec::new(), deferred: vec![twinlaw_exchange::name_of(&shifts[1][0])] },
            "accepted"
        )
    );
    assert_eq!(read(&plant, "A")["status"], "in-work", "no read shows a deferred run");

    // A suffix that goes without being admitted is no longer a reason to wait.
    let output = plant.as_plant().tick(TickInput { deferred: shifts[0].drain(..).collect(), ..input(orders) }).unwrap();
    assert_eq!(gist(&output.answers[1]), "accepted");
}

#[test]
fn a_release_waits_for_a_deferred_value_that_only_its_missing_cause_could_judge() {
    for (missing, verdict) in [("revision", "waiting"), ("target", "waiting"), ("count", "accepted")] {
        let site = Site::new();
        let (plant, _, tablet) = releasable(&site);
        let other = site.plant();
        send(&plant, &other);
        if missing == "revision" {
            site.accept(&other, &[revise("A")]);
        }
        fetch(&tablet, &other, &["A"]);
        let first = record(&tablet, &[if missing == "target" { measure("A", "1.5") } else { count("A") }]);
        tablet.as_tablet().seal(Vec::new()).unwrap();
        let fix = serde_json::json!({ "kind": "correct", "part": "A", "target": first[0], "value": "9", "text": "t" });
        record(&tablet, &[if missing == "target" { fix } else { measure("A", "1.9") }]);
        let shift = verified(&plant, tablet.as_tablet().seal(Vec::new()).unwrap().unwrap().suffix.spool().clone());

        let orders = vec![site.order(&[hold("A", "H"), lift("A", "H")]), site.order(&[release("A")])];
        let answers = plant
            .as_plant()
            .tick(TickInput { deferred: [shift].into_iter().collect(), ..input(orders) })
            .unwrap()
            .answers;
        assert_eq!(gists(&answers), ["accepted", verdict], "{missing}");
    }
}

#[test]
fn on_a_part_with_many_deferred_suffixes_only_a_hold_goes_ahead() {
    let site = Site::new();
    let (plant, _, tablet) = releasable(&site);
    let shift = |_| {
        record(&tablet, &[count("A")]);
        verified(&plant, tablet.as_tablet().seal(Vec::new()).unwrap().unwrap().suffix.spool().clone())
    };
    let shifts: Vec<_> = (0..18).map(shift).skip(1).collect();
    let answers = |deferred: &[_], orders| {
        let deferred = deferred.iter().cloned().collect();
        plant.as_plant().tick(TickInput { deferred, ..input(orders) }).unwrap().answers
    };
    let orders = vec![site.order(&[hold("A", "H")]), site.order(&[lift("A", "none")])];
    assert_eq!(gists(&answers(&shifts, orders.clone())), ["accepted", "waiting"]);
    assert_eq!(gists(&answers(&shifts[1..], orders)), ["accepted", "no-such-hold"]);
}

#[test]
fn many_settled_heads_get_one_join_and_joins_set_off_none() {
    let site = Site::new();
    let plants: Vec<_> = (0..12).map(|_| site.plant()).collect();
    let join = |plant: &Replica, unsettled| {
        plant
            .as_plant()
            .tick(TickInput { joins: vec!["A".into(), "none".into()], unsettled, ..TickInput::default() })
            .unwrap()
            .tick
    };
    let mut latest = Range::default();
    for _ in 0..9 {
        assert!(join(&plants[0], Vec::new()).is_none());
        let tablet = site.tablet();
        record(&tablet, &[count("A")]);
        latest = send(&tablet, &plants[0]);
    }
    assert!(join(&plants[0], vec![latest]).is_none(), "only eight heads are settled");
    plants[1..].iter().for_each(|plant| _ = send(&plants[0], plant));
    assert!(plants.iter().all(|plant| join(plant, Vec::new()).is_some_and(|tick| tick.entries == 1)));
    plants[1..].iter().for_each(|plant| _ = send(plant, &plants[0]));
    assert_eq!(plants[0].sealed_heads("A").unwrap().positions().len(), 12);
    assert!(join(&plants[0], Vec::new()).is_none());
}

#[test]
fn more_heads_than_a_run_can_name_stop_neither_runtime() {
    let site = Site::new();
    let (plant, tablet, crowd) = (site.plant(), site.tablet(), site.identity(Role::Tablet));
    let draft = twinlaw_laws::parse_patches(&lines(&[count("A")])).unwrap().remove(0);
    let patch = Entry::Patch(draft.patch(&Default::default(), Default::default()));
    let runs = (0..limits::RUN_PARENTS as u64 + 10).map(|nonce| {
        let header =
            Header { part: "A".into(), nonce: nonce.to_be_bytes(), parents: Default::default(), seen: Vec::new() };
        let mut run = RunBuilder::new(crowd.id(), &header);
        run.push(&patch);
        Item::Run(run.finish().unwrap())
    });
    let packs = seal_suffix(&crowd, None, runs, false).unwrap();
    for node in [&plant, &tablet] {
        admit(node, Arc::new(node.store().verify_packs(&packs, Source::Peer).unwrap()));
    }
    record(&tablet, &[count("A")]);
    send(&tablet, &site.plant());
    site.accept(&plant, &[hold("A", "H")]);
    assert_eq!(plant.sealed_heads("A").unwrap().positions().len(), 1);
    assert_sound(&plant);
}

#[test]
fn a_release_waits_for_a_deferred_value_that_saw_a_missing_revision_and_not_for_one_that_saw_a_recall() {
    for (has_clash, verdict) in [(true, "waiting"), (false, "accepted")] {
        let site = Site::new();
        let (plant, _, tablet) = releasable(&site);
        let other = site.plant();
        for kind in ["recall", "end-recall"] {
            site.accept(&plant, &[serde_json::json!({ "kind": kind, "gauge": "G", "text": "worn" })]);
        }
        fetch(&tablet, &plant, &["A", twinlaw_laws::RECALLS]);
        if has_clash {
            site.accept(&other, &[revise("A")]);
            fetch(&tablet, &other, &["A"]);
        }
        record(&tablet, &[count("A")]);
        tablet.as_tablet().seal(Vec::new()).unwrap();
        let mut value = measure("A", "1.9");
        value["gauge"] = "G".into();
        record(&tablet, &[value]);
        let shift = verified(&plant, tablet.as_tablet().seal(Vec::new()).unwrap().unwrap().suffix.spool().clone());
        let input = TickInput { deferred: [shift].into_iter().collect(), ..input(vec![site.order(&[release("A")])]) };
        assert_eq!(gists(&plant.as_plant().tick(input).unwrap().answers), [verdict]);
    }
}
