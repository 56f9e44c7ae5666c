//! Ticks that are judged on ticks which are not yet durable.

use crate::site::*;
use serde_json::json;
use twinlaw_runtime::*;
use twinlaw_store::Appended;

fn append(plant: &Replica, order: WaitingOrder) -> (&'static str, Appended) {
    let (output, appended) = plant.as_plant().append_tick(input(vec![order])).unwrap();
    (gist(&output.answers[0]), appended)
}

/// With a short lane, and with one that readers take from the scheduler.
fn plants(site: &Site) -> [Node; 2] {
    [1, 1100].map(|orders| {
        let plant = site.plant();
        tick(&plant, Vec::from_iter((0..orders).map(|_| site.order(&[lift("A", "none")]))));
        plant
    })
}

#[test]
fn a_tick_builds_on_a_pending_one_and_no_read_shows_either() {
    let site = Site::new();
    for plant in plants(&site) {
        let before = read(&plant, "A");
        let stale = json!({ "kind": "hold", "part": "A", "ref": "E", "text": "", "expect": before["basis"] });
        let (trail, hash) = (plant.trail("A", &At::Latest).unwrap(), plant.history_hash().unwrap());
        let steps = [revise("A"), hold("A", "H"), stale, lift("A", "H")];
        let (gists, appended): (Vec<_>, Vec<_>) = steps.map(|it| append(&plant, site.order(&[it]))).into_iter().unzip();
        assert_eq!(gists, ["accepted", "accepted", "changed", "accepted"]);
        assert_eq!((read(&plant, "A"), plant.history_hash().unwrap()), (before.clone(), hash));
        assert!(plant.trail("A", &At::Latest).unwrap() == trail);
        plant.await_durable(&appended[3]).unwrap();
        assert_eq!(read(&plant, "A")["entries"], before["entries"].as_u64().unwrap() + 8);
        assert_sound(&plant);
    }
}

#[test]
fn a_new_plants_second_tick_may_follow_its_first_before_that_is_durable() {
    let site = Site::new();
    let plant = site.plant();
    let [_, (gist, appended)] = ["H", "I"].map(|name| append(&plant, site.order(&[hold("A", name)])));
    plant.await_durable(&appended).unwrap();
    assert_eq!(gist, "accepted");
    assert_sound(&plant);
}

#[test]
fn a_failed_sync_leaves_nothing_of_its_ticks_in_a_lane_or_in_the_chain() {
    let site = Site::new();
    for (plant, syncs) in plants(&site).into_iter().zip([0, 1]) {
        let orders = [keyed("k", &[hold("A", "H")]), keyed("k", &[hold("A", "H")]), site.order(&[hold("A", "I")])];
        let appended = orders.map(|order| append(&plant, order).1);
        plant.disk.fail_sync_after(syncs);
        assert!(appended.iter().rev().all(|appended| plant.await_durable(appended).is_err()));
        for (step, verdict) in
            [(hold("A", "J"), "accepted"), (lift("A", "H"), "no-such-hold"), (lift("A", "J"), "accepted")]
        {
            assert_eq!(gists(&tick(&plant, vec![site.order(&[step])])), [verdict]);
        }
        assert_eq!(plant.store().snapshot().tips(plant.identity().id()).len(), 1);
        assert_sound(&plant);
        assert_eq!(read(&plant, "A"), read(&site.restart(plant), "A"));
    }
}

#[test]
fn no_tick_is_acknowledged_or_shown_once_another_program_has_taken_the_log_away() {
    let site = Site::new();
    for plant in plants(&site) {
        let (before, (_, pending)) = (read(&plant, "A"), append(&plant, site.order(&[hold("A", "H")])));
        plant.disk.take_away(&plant.disk.locate("log", u64::MAX >> 16).0);
        assert!(plant.await_durable(&pending).unwrap_err().to_string().contains("removed or replaced"));
        assert!(plant.as_plant().tick(input(vec![site.order(&[hold("A", "I")])])).is_err());
        assert_eq!(read(&plant, "A"), before);
    }
}
