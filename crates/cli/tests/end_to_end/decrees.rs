//! The root's chain: revoking tablets and plants, and switching on a schema.

use crate::harness::{Node, Site, converge, eventually, hold, measure, order, revise};
use serde_json::json;

fn await_counting(plant: &Node, part: &str, count: u64) {
    let counting = || plant.reading(part)["measurements"]["bore"]["count"].as_u64().unwrap_or(0);
    eventually(&format!("{count} measurements counted"), || (counting() == count).then_some(()));
}

#[test]
fn what_a_revoked_tablet_sealed_later_still_flows_and_is_voided_once() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let graz = site.plant("graz", &[&lyon]);
    let (stolen, carrier, honest) = (site.tablet("bay-1", &[]), site.tablet("bay-2", &[]), site.tablet("bay-3", &[]));
    stolen.record(&[measure("P", "bore", "10.00")]);
    stolen.sync(&lyon).json();
    site.run("revoke fleet --name bay-1 --data lyon").ok();

    stolen.record(&[measure("P", "bore", "10.01")]);
    stolen.sync(&carrier).json();
    carrier.sync(&graz).json();
    stolen.record(&[measure("P", "bore", "10.02")]);
    site.run("send --data bay-1 --output late").ok();
    site.run("receive --data lyon late").ok();
    for plant in [&lyon, &graz] {
        let basis = stolen.reading("P")["basis"].take();
        let then = plant.get(&format!("/v1/reading?part=P&basis={}&wait_ms=30000", basis.as_str().unwrap()));
        assert_eq!(then.json(), stolen.reading("P"));
        await_counting(plant, "P", 1);
        assert_eq!(plant.reading("P")["measurements"]["bore"]["value"], "10.00");
    }
    // Tablets learn of it too, from plants and from each other.
    honest.sync(&carrier).json();
    for peer in [&lyon, &carrier, &honest] {
        stolen.sync(peer).is_problem(502, "unreachable", &["bay-1 is revoked"]);
    }
}

#[test]
fn a_revocation_is_sealed_with_no_node_and_trusts_what_the_frontier_names() {
    let site = Site::new();
    let (lyon, stolen) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    for (value, frontier) in [("10.00", "early"), ("10.01", "late")] {
        stolen.record(&[measure("P", "bore", value)]);
        stolen.sync(&lyon).json();
        site.run(&format!("frontier --data lyon --output {frontier}")).ok();
    }
    site.run("frontier --data bay-1 --output of-a-tablet").ok();
    site.run("revoke fleet --name bay-1 --output decree").fails(&["--frontier"]);
    site.run("revoke fleet --name bay-1 --output decree --frontier of-a-tablet").fails(&["at a plant"]);
    let id = &stolen.status()["writer"].as_str().unwrap()[..12].to_owned();
    site.run(&format!("revoke fleet --name bay-1 --id {id} --output decree --frontier early")).ok();
    site.run("receive --data lyon decree").ok();
    await_counting(&lyon, "P", 1);
    assert_eq!(lyon.reading("P")["measurements"]["bore"]["value"], "10.00");
    stolen.sync(&lyon).is_problem(502, "unreachable", &["bay-1 is revoked"]);
}

/// A plant does not wait for a revoked writer's packs, so after a revocation it may adopt by itself before the command comes.
fn adopt_the_second_shift(site: &Site, graz: &Node, is_revoked: bool) {
    let ran = site.run("adopt --data graz causes --name bay-1");
    match ran.code {
        Some(1) if is_revoked => ran.fails(&["holds no deferred suffix"]),
        _ => drop(ran.ok()),
    }
    let is_shown = || graz.get("/v1/trail?part=P").text().contains(r#""value":"10.1""#);
    eventually("the second shift is adopted", || (graz.status()["deferred"] == json!([]) && is_shown()).then_some(()));
}

#[test]
fn a_revoked_tablets_adopted_measurements_are_voided_whichever_came_first() {
    for is_adopted in [true, false] {
        let site = Site::new();
        let (graz, _carrier) = crate::roaming::chain_with_a_gap(&site);
        is_adopted.then(|| adopt_the_second_shift(&site, &graz, false));
        site.run("revoke fleet --name bay-1 --data graz --last-seal none").ok();
        (!is_adopted).then(|| adopt_the_second_shift(&site, &graz, true));
        await_counting(&graz, "P", 0);
    }
}

#[test]
fn what_was_deferred_or_adopted_before_a_revocation_stays_trusted() {
    let offline = [
        "frontier --data graz --output now",
        "revoke fleet --name bay-1 --frontier now --output decree",
        "receive --data graz decree",
    ];
    let online = ["revoke fleet --name bay-1 --data graz"];
    for (revoke, is_adopted) in [(&online[..], false), (&online, true), (&offline, false), (&offline, true)] {
        let site = Site::new();
        let (graz, _carrier) = crate::roaming::chain_with_a_gap(&site);
        is_adopted.then(|| adopt_the_second_shift(&site, &graz, false));
        revoke.iter().for_each(|line| drop(site.run(line).ok()));
        (!is_adopted).then(|| adopt_the_second_shift(&site, &graz, true));
        // Once a later revocation has had its effect, so has this one.
        let other = site.tablet("bay-3", &[]);
        other.record(&[measure("other", "bore", "10.0")]);
        other.sync(&graz).json();
        site.run("revoke fleet --name bay-3 --data graz --last-seal none").ok();
        await_counting(&graz, "other", 0);
        assert_eq!(graz.reading("P")["measurements"]["bore"]["count"], 2, "{revoke:?}, {is_adopted}");
    }
}

#[test]
fn an_old_copy_of_the_roots_folder_does_not_revoke_an_earlier_node_of_the_name() {
    let site = Site::new();
    let (lyon, _first) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    site.run("init copy --succeed fleet").ok();
    site.run("revoke fleet --name bay-1 --data lyon").ok();
    site.run("enrol fleet --role tablet --name bay-1 --data second").ok();
    let lost = site.serve("second", "");
    lost.record(&[measure("P", "bore", "10.00")]);
    lost.sync(&lyon).json();
    site.run("frontier --data lyon --output now").ok();
    let id = lost.status()["writer"].as_str().unwrap().to_owned();
    site.run("revoke copy --name bay-1 --data lyon").fails(&["--id", &id]);
    site.run("revoke copy --name bay-1 --frontier now --output decree").fails(&["newest folder", "--id"]);
    site.run(&format!("revoke copy --name bay-1 --data lyon --id {id}")).ok();
    lost.sync(&lyon).is_problem(502, "unreachable", &["bay-1 is revoked"]);
}

#[test]
fn a_second_revocation_can_trust_less_and_never_more() {
    let site = Site::new();
    let (lyon, stolen) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    site.run("init copy --succeed fleet").ok();
    let seals = ["10.00", "10.01", "10.02"].map(|value| {
        stolen.record(&[measure("P", "bore", value)]);
        stolen.sync(&lyon).json();
        stolen.status()["at_plant"]["id"].as_str().unwrap().to_owned()
    });
    site.run("frontier --data lyon --output now").ok();
    let through = |seal: usize, how: &str| site.run(&format!("revoke {how} --name bay-1 --last-seal {}", seals[seal]));
    through(1, "fleet --data lyon").ok();
    let copy = format!("copy --data lyon --id {}", stolen.status()["writer"].as_str().unwrap());
    site.run("revoke copy --data lyon --name bay-1").fails(&["newest folder"]);
    for how in ["fleet --data lyon", &copy, "fleet --frontier now --output decree"] {
        through(2, how).fails(&["revoked already", "through number 2"]);
    }
    assert_eq!(site.run(&format!("revoke {copy} --name bay-1 --json")).json()["last_seal"]["number"], 2);
    await_counting(&lyon, "P", 2);
    through(0, "fleet --data lyon").ok();
    await_counting(&lyon, "P", 1);
}

#[test]
fn a_tablets_trust_is_not_taken_from_a_node_that_may_lack_its_shifts() {
    let site = Site::new();
    let (lyon, _lost, own) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]), site.tablet("bay-2", &[]));
    let others = ["graz", "turin"].map(|name| site.plant(name, &[&lyon]));
    others[0].accept("k", revise("P"));
    converge(&[&lyon, &others[0], &others[1]]);
    site.run("follow --data bay-2 --all").ok();
    own.sync(&lyon).json();
    drop(others);
    eventually("lyon was out of touch", || (lyon.status()["out_of_touch_with"] != json!([])).then_some(()));
    for (node, why) in [("bay-2", "is a tablet"), ("lyon", "out of touch with graz, turin")] {
        site.run(&format!("revoke fleet --name bay-1 --data {node}")).fails(&[why, "--allow-stale"]);
        site.run(&format!("frontier --data {node} --output of-{node}")).ok();
        site.run(&format!("revoke fleet --name bay-1 --frontier of-{node} --output decree")).fails(&[why]);
    }
    site.run("revoke fleet --name bay-1 --data lyon --allow-stale").ok();
}

#[test]
fn no_revocation_rests_on_a_frontier_that_had_no_census() {
    let site = Site::new();
    let (lyon, _lost) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    lyon.accept("k", revise("P"));
    std::fs::write(site.path("of-the-api"), lyon.get("/v1/frontier").text()).unwrap();
    let revoke = "revoke fleet --name bay-1 --frontier of-the-api --output decree";
    site.run(revoke).fails(&["`twinlaw frontier`", "--allow-stale"]);
    site.run(&format!("{revoke} --allow-stale")).ok();
}

#[test]
fn a_plant_that_is_in_touch_takes_no_trust_away_until_it_holds_what_every_other_does() {
    let site = Site::new();
    let (lyon, lost) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    let [graz, turin, brno] = ["graz", "turin", "brno"].map(|name| site.plant(name, &[&lyon]));
    graz.accept("k", revise("P"));
    converge(&[&lyon, &graz, &turin, &brno]);
    eventually("all counted", || [&graz, &turin, &brno].iter().all(|it| it.status()["counts"] == true).then_some(()));
    drop((lyon, turin, brno));
    lost.record(&[measure("P", "bore", "10.00")]);
    lost.sync(&graz).json();
    drop(graz);
    let lyon = site.launch("lyon", "--start-alone", &[]);
    let _others =
        ["turin", "brno"].map(|name| site.launch(name, &format!("--start-alone --peer {}", lyon.address), &[]));
    let is_in_touch = |status: serde_json::Value| status["ready"] == true && status["out_of_touch_with"] == json!([]);
    eventually("lyon was in touch", || is_in_touch(lyon.status()).then_some(()));
    site.run("frontier --data lyon --output early").ok();
    for how in ["--data lyon", "--frontier early --output decree"] {
        site.run(&format!("revoke fleet --name bay-1 {how}")).fails(&["all that graz held", "--allow-stale"]);
    }

    let _graz = site.launch("graz", &format!("--peer {}", lyon.address), &[]);
    let is_heard = || lyon.get("/v1/census").json()["unheard"] == json!({});
    eventually("lyon heard graz", || is_heard().then_some(()));
    assert_eq!(site.run("revoke fleet --name bay-1 --data lyon --json").json()["last_seal"]["number"], 1);
}

#[test]
fn a_waiting_plant_revokes_the_plant_that_it_waits_for() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let graz = site.plant("graz", &[&lyon]);
    graz.accept("k", revise("P"));
    converge(&[&lyon, &graz]);
    drop((graz, lyon));
    let lyon = site.launch("lyon", "", &[]);
    eventually("lyon waited for graz", || lyon.status()["waiting_for"].as_str()?.contains("graz").then_some(()));
    let trusted = site.run("revoke fleet --name graz --data lyon --json").json();
    assert!(trusted["last_seal"]["number"].as_u64() >= Some(1), "{trusted}");
    eventually("lyon was ready", || (lyon.status()["ready"] == true).then_some(()));
    assert_eq!(lyon.reading("P")["status"], "in-work");
}

#[test]
fn a_plant_that_holds_its_own_revocation_passes_it_on_and_takes_no_more_orders() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let graz = site.plant("graz", &[&lyon]);
    // A plant lists only the writers that are in its history.
    graz.accept("first", revise("P"));
    converge(&[&lyon, &graz]);
    site.run("revoke fleet --name graz --data graz").ok();
    let refuses = |graz: &Node| {
        eventually("graz said why", || graz.status()["waiting_for"].as_str()?.contains("is revoked").then_some(()));
        graz.call("POST", "/v1/orders", order("k", hold("P", "H-1"))).is_problem(503, "catching-up", &["is revoked"]);
        graz.get(&format!("/v1/photo?id={}", "0".repeat(64))).is_problem(503, "catching-up", &["is revoked"]);
    };
    refuses(&graz);
    eventually("lyon heard of it", || lyon.get("/v1/writers").text().contains(r#""revoked":true"#).then_some(()));
    drop(graz);
    refuses(&site.launch("graz", "--start-alone", &[]));
}

#[test]
fn a_revoked_plants_later_receipts_are_held_and_no_plant_waits_for_it() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let rogue = site.plant("rogue", &[&lyon]);
    rogue.accept("k1", revise("trusted"));
    eventually("the rogue was lyon's keeper", || {
        let key = format!("k{}", lyon.status()["entries"]);
        (lyon.accept(&key, hold("kept", &key))["copies"] == 2).then_some(())
    });
    converge(&[&lyon, &rogue]);
    drop(rogue);
    site.run("revoke fleet --name rogue --data lyon").ok();

    // It takes an order only while no plant has told it that it is revoked.
    drop(lyon);
    let rogue = site.serve("rogue", "--start-alone");
    rogue.accept("late", revise("doubtful"));
    site.run("send --data rogue --output late").ok();
    let lyon = site.serve("lyon", "");
    site.run("receive --data lyon late").ok();
    lyon.await_status("doubtful", "held");
    assert_eq!(lyon.reading("trusted")["status"], "in-work");
    rogue.sync(&lyon).is_problem(502, "unreachable", &["revoked"]);
    eventually("the rogue has stopped", || (rogue.status()["ready"] == false).then_some(()));

    drop(lyon);
    let lyon = site.serve("lyon", "");
    assert_eq!(lyon.accept("alone", hold("kept", "alone"))["copies"], 1);
}

#[test]
fn a_successor_root_takes_over_and_what_the_first_decreed_stands() {
    let site = Site::new();
    let (lyon, first, second) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]), site.tablet("bay-2", &[]));
    site.run("revoke fleet --name bay-1 --data lyon").ok();
    site.run("init next --succeed fleet").ok();
    std::fs::remove_dir_all(site.path("fleet")).unwrap();
    site.run("enrol next --role plant --name graz --data graz").ok();
    let graz = site.serve("graz", &format!("--peer {}", lyon.address));
    site.run("revoke next --name bay-2 --data graz").ok();
    converge(&[&lyon, &graz]);
    // The first root has two seals and its successor has one, and a receipt shows that its plant knew of all.
    graz.accept("k", hold("P", "H-1"));
    assert!(graz.get("/v1/trail?part=P").text().contains(r#""root":3"#));
    for (tablet, plant) in [(&first, &graz), (&second, &lyon)] {
        tablet.sync(plant).is_problem(502, "unreachable", &["revoked"]);
        assert!(tablet.status()["problem"].as_str().unwrap().contains("is revoked"));
    }
}

#[test]
fn a_schema_that_plants_cannot_read_stops_their_releases_and_nothing_else() {
    let site = Site::new();
    let (lyon, island, tablet) = (site.plant("lyon", &[]), site.plant("island", &[]), site.tablet("bay-1", &[]));
    let release = json!({ "kind": "release", "part": "P" });
    lyon.accept("k1", revise("P"));
    site.run("follow --data bay-1 P").ok();
    tablet.sync(&lyon).json();
    tablet.record(&[measure("P", "bore", "10.0")]);
    tablet.sync(&lyon).json();
    island.sync(&lyon).json();
    site.run("schema fleet 7 --force --data lyon").ok();
    // A tablet with a work list carries the root's chain to a plant that has no link.
    for plant in [&lyon, &island] {
        tablet.sync(plant).json();
    }
    drop(island);
    let island = site.serve("island", "");
    for plant in [&lyon, &island] {
        plant.call("POST", "/v1/orders", order("k2", release.clone())).is_problem(503, "releases-stopped", &["schema"]);
        assert_eq!((&plant.status()["releases_stopped"], &plant.reading("P")["entries"]), (&json!(true), &json!(3)));
        plant.accept("k3", hold("P", "H-1"));
    }
}
