//! A new patch on a part that was let go of comes after all that went, though it cannot build on that.

use super::*;

fn measure(value: &str) -> String {
    json!({"kind": "measure", "part": "old", "characteristic": "C", "value": value, "upper": "9"}).to_string()
}

#[test]
fn each_new_patch_counts_and_the_latest_value_shows_however_often_the_part_goes() {
    let (mut world, plants, tablet) = fleet(40);
    let count = COUNT.replace('}', r#","at":"2020-01-01T00:00:00Z"}"#);
    let tag = |kind| json!({"kind": kind, "part": "old", "tag": "quarantine"}).to_string();
    let (notes, value) = ([COUNT; 4].join("\n").replace("\"c\"", "\"other\""), |it: &serde_json::Value| {
        it["measurements"]["C"]["value"].clone()
    });
    world
        .record(
            tablet,
            &[count.clone(), notes.clone(), notes.clone(), tag("tag"), tag("untag"), measure("1")].join("\n"),
        )
        .unwrap();
    for (round, patches) in [(2, vec![tag("tag"), notes]), (3, vec![])] {
        work(&mut world, tablet, plants[0], round * 30..(round + 1) * 30);
        assert!(world.replica(tablet).store().snapshot().holds_lane("old").is_no());
        world
            .record(tablet, &[vec![count.clone()], patches, vec![measure(&round.to_string())]].concat().join("\n"))
            .unwrap();
        world.sync(tablet, plants[0]).unwrap();
        let reading = world.read(plants[0], "old").unwrap();
        assert_eq!(reading["tags"], json!(["quarantine"]));
        assert_eq!([&reading["counters"]["c"], &value(&reading)], [&json!(round.to_string()); 2]);
    }
    let colleague = world.add_tablet("colleague", &[]);
    for (node, new) in [(colleague, "4"), (tablet, "5")] {
        bring_back_old(&mut world, node, plants[0]);
        // One writes on the lane's brief, and the other on the lane that it has read.
        (node == colleague).then(|| world.restart(node));
        world.record(node, &measure(new)).and_then(|_| world.sync(node, plants[0])).unwrap();
        assert_eq!(value(&world.read(plants[0], "old").unwrap()), new);
    }
}

fn assert_comes_to_rest(world: &mut World, tablet: NodeId) {
    let tips = [0, 1].map(|_| {
        world.run_for(60_000);
        world.replica(tablet).store().snapshot().tips(world.identity(tablet).id())
    });
    assert!(world.replica(tablet).has_let_go_of("P0").unwrap());
    assert_eq!(tips[0], tips[1], "it goes on sealing empty shifts");
}

#[test]
fn a_tablet_whose_budget_is_under_eight_empty_shifts_comes_to_rest() {
    let (mut world, plants, tablet) = fleet(41);
    world.config(tablet).disk_budget_bytes = Some(1_024);
    world.set_peers(tablet, &plants[..1]);
    world.restart(tablet);
    work(&mut world, tablet, plants[0], 0..2);
    assert_comes_to_rest(&mut world, tablet);
}

#[test]
fn a_tablet_does_not_copy_its_log_again_and_again_for_the_sake_of_many_tiny_photos() {
    let (mut world, plants, tablet) = fleet(42);
    world.config(tablet).disk_budget_bytes = Some(16 << 10);
    world.set_peers(tablet, &plants[..1]);
    world.restart(tablet);
    world.follow(tablet, &["kept"]).unwrap();
    let note = |number| {
        let attachment = json!({"name": "view.jpg", "type": "image/jpeg", "base64": format!("{number:08}")});
        format!("{}\n", json!({"kind": "note", "part": "kept", "text": "see", "attachment": attachment}))
    };
    world.record(tablet, &String::from_iter((0..260).map(note))).unwrap();
    work(&mut world, tablet, plants[0], 0..3);
    assert_comes_to_rest(&mut world, tablet);
}
