//! Plants that run twice.

use crate::regressions::under_many_timers;

#[test]
fn empty_clones_that_have_met_each_other_still_find_the_plants_that_have_their_disks() {
    for is_named in [true, false] {
        under_many_timers(|mut world| {
            let north = world.add_plant("north", &[]);
            let south = world.add_plant("south", &[north]);
            world.run_until_quiet();
            let [north_clone, south_clone] = [north, south].map(|plant| world.clone_node(plant));
            world.cut(north_clone, south_clone);
            for (clone, twin, other, others_clone) in
                [(north_clone, north, south, south_clone), (south_clone, south, north, north_clone)]
            {
                world.set_peers(clone, &[twin, others_clone, if is_named { other } else { twin }]);
                world.cut(clone, other);
                world.wipe(clone);
                world.start(clone).unwrap();
            }
            world.run_for(10_000);
            world.heal_between(north_clone, south_clone);
            world.run_for(20_000);
            assert!(!world.replica(north_clone).is_ready() && !world.replica(south_clone).is_ready());

            world.heal();
            world.run_for(20_000);
            assert!(world.replica(north_clone).is_ready() && world.replica(south_clone).is_ready(), "{is_named}");
        });
    }
}
