//! A tablet that has filled its own disk frees it again.

use super::*;

#[test]
fn it_frees_a_disk_that_one_long_shift_has_filled_whatever_its_budget_is() {
    const DISK_BYTES: u64 = 5 << 20;
    for (budget_bytes, restarts) in [(BUDGET_BYTES, false), (BUDGET_BYTES, true), (256 << 20, false)] {
        let (mut world, plants, tablet) = fleet(1);
        world.config(tablet).disk_budget_bytes = Some(budget_bytes);
        world.disk(tablet).set_capacity(Some(DISK_BYTES));
        world.restart(tablet);
        let followed = Vec::from_iter((0..12).map(|number| format!("P{number}")));
        world.set_work_list(tablet, WorkList::Parts(followed.into_iter().collect())).unwrap();
        let mut calls = 0;
        while world.record(tablet, &shift(calls)).is_ok() {
            calls += 1;
            world.run_for(1_000);
        }
        if restarts {
            world.restart(tablet);
        }
        for _ in 0..4 {
            // It delivers, though it may have no room for the answer to its list.
            let _ = world.sync(tablet, plants[0]);
            world.run_for(5_000);
        }
        assert_eq!(world.replica(plants[2]).entries(), 8 * calls);
        assert!(calls > 100 && world.replica(tablet).used_bytes().unwrap() < BUDGET_BYTES, "{budget_bytes}");
        work(&mut world, tablet, plants[0], calls..calls + 20);
        assert_eq!(world.read(tablet, "P3").unwrap(), world.read(plants[2], "P3").unwrap());
        assert!(world.status(plants[2]).unwrap().forks.is_empty());
    }
}
