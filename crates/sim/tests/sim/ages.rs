//! A dated value is held against when an order was given, however late its tablet hears of that.

use serde_json::{Value, json};
use twinlaw_exchange::WorkList;
use twinlaw_history::entry::Time;
use twinlaw_laws::time_text;
use twinlaw_runtime::Archiving;
use twinlaw_sim::{NodeId, World};

const MINUTE_MS: u64 = 60_000;

struct Shop {
    world: World,
    plant: NodeId,
    tablet: NodeId,
    orders: usize,
}

impl Shop {
    /// P has been measured, and released under a limit of 10.
    fn new(list: WorkList) -> Shop {
        let mut world = World::new(1);
        let (plant, tablet) = (world.add_plant("plant", &[]), world.add_tablet("tablet", &[]));
        world.set_work_list(tablet, list).unwrap();
        let mut shop = Shop { world, plant, tablet, orders: 0 };
        shop.revise("10");
        let at = shop.date();
        shop.load("9", &at);
        assert!(shop.order(json!({"kind": "release", "part": "P"})));
        shop
    }

    fn order(&mut self, step: Value) -> bool {
        self.orders += 1;
        let order = json!({"key": self.orders.to_string(), "by": "quality", "steps": [step]});
        self.world.order(self.plant, &order.to_string()).unwrap().decision.answer.is_accepted()
    }

    fn revise(&mut self, upper: &str) {
        let lines = [json!({"characteristic": "C", "upper": upper})];
        assert!(self.order(json!({"kind": "revise", "part": "P", "revision": upper, "characteristics": lines})));
    }

    /// The date that a machine gives a value, with a minute to spare on either side.
    fn date(&mut self) -> String {
        self.world.run_for(MINUTE_MS);
        let at = time_text(Time::saturating_from_unix_ms(self.world.wall_ms(self.tablet)));
        self.world.run_for(MINUTE_MS);
        at
    }

    /// The tablet syncs, loads a value, and delivers it. Returns its id.
    fn load(&mut self, value: &str, at: &str) -> String {
        let patch =
            json!({"kind": "measure", "part": "P", "characteristic": "C", "value": value, "gauge": "G", "at": at});
        self.world.sync(self.tablet, self.plant).unwrap();
        let id = self.world.record(self.tablet, &patch.to_string()).unwrap().ids[0];
        self.world.sync(self.tablet, self.plant).unwrap();
        self.world.run_until_quiet();
        id.to_string()
    }

    /// The plant restarts with archives and a small budget.
    fn archive(&mut self) {
        self.world.give_archive(self.plant, &[0, 1], Archiving { budget_bytes: 1 << 20, ..Archiving::default() });
        self.world.options(self.plant).store.has_heads = false;
        self.world.restart(self.plant);
        self.world.run_for(MINUTE_MS);
    }

    /// The plant holds other parts until it has dropped all that it has now.
    fn drop_all(&mut self) {
        let (log, mut rng) =
            (|shop: &Shop| shop.world.replica(shop.plant).store().snapshot(), fastrand::Rng::with_seed(1));
        let end = log(self).position();
        while log(self).floor_position() < end {
            assert!(self.orders < 2_000, "nothing is dropped");
            let text = String::from_iter(std::iter::repeat_with(|| rng.alphanumeric()).take(3_000));
            self.order(json!({"kind": "hold", "part": format!("F{}", self.orders), "ref": "H", "text": text}));
            self.world.run_for(200);
        }
    }

    fn status(&self) -> Value {
        self.world.read(self.plant, "P").unwrap()["status"].clone()
    }
}

fn only_p() -> WorkList {
    WorkList::Parts(["P".to_owned()].into())
}

/// The status after a value that was taken before some order, and that after one that was taken after it. The plant's clock is
/// an hour slow, so its receipts would clear both.
fn statuses(list: &WorkList, value: &str, prepare: fn(&mut Shop) -> Vec<Value>) -> [Value; 2] {
    [0, 1].map(|which| {
        let mut shop = Shop::new(list.clone());
        let steps = prepare(&mut shop);
        shop.world.run_for(61 * MINUTE_MS);
        shop.world.jump_clock(shop.plant, -60 * MINUTE_MS as i64);
        let before = shop.date();
        assert!(steps.into_iter().all(|step| shop.order(step)));
        let dates = [before, shop.date()];
        shop.load(value, &dates[which]);
        shop.status()
    })
}

#[test]
fn a_value_follows_the_orders_that_were_given_before_it_and_no_others() {
    for list in [only_p(), WorkList::All] {
        let wider = |_: &mut Shop| {
            let lines = [json!({"characteristic": "C", "upper": "12"})];
            vec![json!({"kind": "revise", "part": "P", "revision": "B", "characteristics": lines})]
        };
        assert_eq!(statuses(&list, "11", wider), ["escape", "in-work"]);
        let void = |_: &mut Shop| vec![json!({"kind": "void", "part": "P", "gauge": "G", "text": "dropped"})];
        assert_eq!(statuses(&list, "9", void), ["escape", "released"]);
        let recall = |_: &mut Shop| {
            ["recall", "end-recall"].map(|kind| json!({"kind": kind, "gauge": "G", "text": "worn"})).into()
        };
        assert_eq!(statuses(&list, "9", recall), ["escape", "released"]);
        let rework = |shop: &mut Shop| {
            shop.revise("9.5");
            let at = shop.date();
            vec![json!({"kind": "dispose", "part": "P", "finding": shop.load("9.7", &at), "verdict": "rework"})]
        };
        assert_eq!(statuses(&list, "9", rework), ["nonconforming", "in-work"]);
    }
}

#[test]
fn an_escape_that_a_plants_restart_has_put_in_doubt_is_a_contest_until_it_is_resolved() {
    for (taken, status) in [("after", "in-work"), ("before", "escape")] {
        let mut shop = Shop::new(only_p());
        shop.revise("12");
        let at = shop.date();
        shop.world.restart(shop.plant);
        shop.world.run_until_quiet();
        shop.load("11", &at);
        assert_eq!(shop.status(), "contested");
        assert!(!shop.order(json!({"kind": "release", "part": "P"})));
        assert!(shop.order(json!({"kind": "resolve", "part": "P", "taken": taken, "text": "asked"})));
        assert_eq!(shop.status(), status);
    }
}

#[test]
fn a_tablet_that_had_an_order_from_another_tablet_asks_the_next_plant_for_its_age() {
    let mut shop = Shop::new(only_p());
    let carrier = shop.world.add_tablet("carrier", &[]);
    shop.world.set_work_list(carrier, WorkList::All).unwrap();
    shop.revise("12");
    let at = shop.date();
    shop.world.sync(carrier, shop.plant).unwrap();
    shop.world.sync(shop.tablet, carrier).unwrap();
    assert_eq!(shop.world.read(shop.tablet, "P").unwrap()["status"], "in-work");
    shop.load("11", &at);
    assert_eq!(shop.status(), "in-work");
}

#[test]
fn an_age_outlasts_a_restart_of_the_tablet_and_a_plant_knows_the_time_since_its_own() {
    for restarts_plant in [false, true] {
        let mut shop = Shop::new(only_p());
        shop.revise("12");
        if restarts_plant {
            shop.world.restart(shop.plant);
        }
        let at = shop.date();
        shop.world.sync(shop.tablet, shop.plant).unwrap();
        [shop.tablet, shop.plant].into_iter().for_each(|node| shop.world.restart(node));
        shop.world.run_until_quiet();
        shop.load("11", &at);
        assert_eq!(shop.status(), "in-work");
    }
}

#[test]
fn a_plant_that_was_cut_off_knows_only_that_an_order_came_during_the_split() {
    // The value is from before the split, from the split, or from after it. The other plant's receipt would clear each.
    for (which, status) in ["escape", "contested", "in-work"].into_iter().enumerate() {
        let mut shop = Shop::new(only_p());
        let (near, far) = (shop.plant, shop.world.add_plant("far", &[shop.plant]));
        shop.world.run_for(61 * MINUTE_MS);
        shop.world.jump_clock(far, -60 * MINUTE_MS as i64);
        let before = shop.date();
        shop.world.cut(near, far);
        shop.plant = far;
        shop.revise("12");
        shop.plant = near;
        let during = shop.date();
        shop.world.heal();
        let dates = [before, during, shop.date()];
        shop.load("11", &dates[which]);
        assert_eq!(shop.status(), status);
    }
}

#[test]
fn a_restored_plant_does_not_date_its_own_order_from_when_it_got_that_back() {
    let mut shop = Shop::new(only_p());
    let carrier = shop.world.add_tablet("carrier", &[]);
    shop.world.set_work_list(carrier, WorkList::All).unwrap();
    let backup = shop.world.backup(shop.plant);
    shop.revise("12");
    shop.world.sync(carrier, shop.plant).unwrap();
    let at = shop.date();
    shop.world.restore(shop.plant, &backup);
    shop.world.restart(shop.plant);
    shop.world.run_for(MINUTE_MS);
    shop.world.sync(carrier, shop.plant).unwrap();
    shop.load("11", &at);
    assert_eq!(shop.status(), "contested");
}

#[test]
fn a_dropped_order_keeps_its_age_though_a_later_one_was_dropped_with_it() {
    for (which, status) in ["escape", "in-work"].into_iter().enumerate() {
        let mut shop = Shop::new(only_p());
        shop.archive();
        let before = shop.date();
        shop.revise("12");
        let dates = [before, shop.date()];
        assert!(shop.order(json!({"kind": "void", "part": "P", "gauge": "other", "text": "dropped"})));
        shop.drop_all();
        shop.load("11", &dates[which]);
        assert_eq!(shop.status(), status);
    }
}

#[test]
fn an_order_that_was_dropped_before_a_plants_start_is_at_least_as_old_as_that() {
    for (which, status) in ["contested", "in-work"].into_iter().enumerate() {
        let mut shop = Shop::new(only_p());
        shop.archive();
        shop.revise("12");
        shop.drop_all();
        let before = shop.date();
        shop.world.restart(shop.plant);
        let dates = [before, shop.date()];
        shop.load("11", &dates[which]);
        assert_eq!(shop.status(), status);
    }
}

#[test]
fn a_recall_spares_no_value_that_a_tablet_dated_after_a_sync_showed_its_clock_to_be_slow() {
    for (slow_ms, is_spared) in [(30 * MINUTE_MS, false), (0, true)] {
        let mut shop = Shop::new(WorkList::Parts(["P".to_owned()].into()));
        shop.world.jump_clock(shop.tablet, -(slow_ms as i64));
        shop.world.record(shop.tablet, &json!({"kind": "note", "part": "P", "text": "clean"}).to_string()).unwrap();
        shop.world.sync(shop.tablet, shop.plant).unwrap();
        shop.world.restart(shop.tablet);
        let value = json!({"kind": "measure", "part": "Q", "characteristic": "C", "value": "9", "gauge": "G"});
        shop.world.record(shop.tablet, &value.to_string()).unwrap();
        shop.world.run_for(MINUTE_MS);
        let since = time_text(Time::saturating_from_unix_ms(shop.world.wall_ms(shop.tablet)));
        shop.world.run_for(MINUTE_MS);
        shop.world.sync(shop.tablet, shop.plant).unwrap();
        assert!(shop.order(json!({"kind": "recall", "gauge": "G", "since": since, "text": "dropped"})));
        shop.world.run_for(MINUTE_MS);
        assert_eq!(shop.world.read(shop.plant, "Q").unwrap()["measurements"]["C"].is_object(), is_spared);
    }
}

#[test]
fn a_recall_adds_the_lag_that_a_sync_showed_to_the_dates_that_the_tablet_gave_before_it() {
    for (since_minutes, is_spared) in [(-10, false), (10, true)] {
        let mut shop = Shop::new(WorkList::Parts(["P".to_owned()].into()));
        let since =
            time_text(Time::saturating_from_unix_ms(shop.world.wall_ms(shop.plant) + since_minutes * MINUTE_MS as i64));
        shop.world.jump_clock(shop.tablet, -60 * MINUTE_MS as i64);
        let value = json!({"kind": "measure", "part": "Q", "characteristic": "C", "value": "9", "gauge": "G"});
        shop.world.record(shop.tablet, &value.to_string()).unwrap();
        shop.world.run_for(20 * MINUTE_MS);
        shop.world.sync(shop.tablet, shop.plant).unwrap();
        shop.world.restart(shop.plant);
        shop.world.run_for(MINUTE_MS);
        assert!(shop.order(json!({"kind": "recall", "gauge": "G", "since": since, "text": "dropped"})));
        shop.world.run_for(MINUTE_MS);
        assert_eq!(shop.world.read(shop.plant, "Q").unwrap()["measurements"]["C"].is_object(), is_spared);
    }
}

impl Shop {
    fn measure_by_the_gauge(&mut self, part: &str) {
        let value = json!({"kind": "measure", "part": part, "characteristic": "C", "value": "9", "gauge": "G"});
        self.world.record(self.tablet, &value.to_string()).unwrap();
    }

    fn recall_the_last_ten_minutes(&mut self) {
        let since = time_text(Time::saturating_from_unix_ms(self.world.wall_ms(self.plant) - 10 * MINUTE_MS as i64));
        assert!(self.order(json!({"kind": "recall", "gauge": "G", "since": since, "text": "dropped"})));
    }

    fn spares(&mut self, part: &str) -> bool {
        self.world.run_for(MINUTE_MS);
        self.world.read(self.plant, part).unwrap()["measurements"]["C"].is_object()
    }
}

#[test]
fn carriers_pass_a_slow_tablets_lag_on_whatever_their_own_clocks_show() {
    for (hours, of_carriers) in [(-1, [0, 0]), (-1, [-1, 3]), (-1, [-5, -1]), (0, [-5, 3])] {
        let mut shop = Shop::new(WorkList::Parts(["P".to_owned()].into()));
        shop.world.jump_clock(shop.tablet, hours * 60 * MINUTE_MS as i64);
        shop.measure_by_the_gauge("old");
        shop.world.run_for(20 * MINUTE_MS);
        shop.measure_by_the_gauge("new");
        let mut holder = shop.tablet;
        for (name, hours) in ["one", "two"].into_iter().zip(of_carriers) {
            let carrier = shop.world.add_tablet(name, &[]);
            shop.world.jump_clock(carrier, hours * 60 * MINUTE_MS as i64);
            shop.world.sync(std::mem::replace(&mut holder, carrier), carrier).unwrap();
            shop.world.restart(carrier);
        }
        shop.world.sync(holder, shop.plant).unwrap();
        shop.recall_the_last_ten_minutes();
        assert_eq!(["old", "new"].map(|part| shop.spares(part)), [true, false], "{hours} {of_carriers:?}");
    }
}

/// A tablet that is an hour slow has a standing link to a carrier whose jobs are late, and records Q. `deliver` takes that to
/// the first of two plants, to which the carrier may be linked too. Gives the seeds on which a recall then spares Q.
fn seeds_that_spare(is_linked: bool, deliver: impl Fn(&mut World, [NodeId; 3])) -> Vec<u64> {
    let spares = |seed: &u64| {
        let mut world = World::new(*seed);
        let plant = world.add_plant("plant", &[]);
        world.add_plant("other", &[plant]);
        let carrier = world.add_tablet("carrier", is_linked.then_some(plant).as_slice());
        let list = if seed.is_multiple_of(2) { WorkList::All } else { only_p() };
        world.set_work_list(carrier, list).unwrap();
        let tablet = world.add_tablet("tablet", &[carrier]);
        world.jump_clock(tablet, -60 * MINUTE_MS as i64);
        world.run_for(5_000);
        world.slow_down(carrier, 200);
        let mut shop = Shop { world, plant, tablet, orders: 0 };
        shop.measure_by_the_gauge("Q");
        deliver(&mut shop.world, [tablet, carrier, plant]);
        assert!(has_q(&shop.world, plant), "seed {seed}");
        shop.recall_the_last_ten_minutes();
        shop.spares("Q")
    };
    (0..40).filter(spares).collect()
}

fn has_q(world: &World, node: NodeId) -> bool {
    world.read(node, "Q").is_ok_and(|it| it["measurements"]["C"].is_object())
}

#[test]
fn a_carrier_passes_a_lag_on_with_the_work_whenever_its_sync_begins() {
    let spared = seeds_that_spare(false, |world, [_, carrier, plant]| {
        for _ in 0..100 {
            if !has_q(world, plant) {
                world.sync(carrier, plant).unwrap();
            }
        }
    });
    assert_eq!(spared, [0; 0]);
}

#[test]
fn a_carrier_passes_a_lag_on_over_a_link_that_opened_before_the_work_had_come() {
    let spared = seeds_that_spare(true, |world, [tablet, carrier, plant]| {
        // The tablet's time comes after 2 s, and the pack a round trip later.
        world.set_distance(tablet, carrier, 2_000);
        world.run_for(3_000);
        world.drop_connections(carrier, plant);
        assert!(world.run_until(MINUTE_MS, |world| has_q(world, plant)));
    });
    assert_eq!(spared, [0; 0]);
}

#[test]
fn a_carrier_that_loses_power_has_the_lag_of_all_the_work_that_it_still_has() {
    let spared = seeds_that_spare(false, |world, [tablet, carrier, plant]| {
        let writer = world.identity(tablet).id();
        assert!(world.run_until(MINUTE_MS, |world| {
            let store = world.replica(carrier).store();
            !store.snapshot().tips(writer).is_empty() || !store.shelf().list().is_empty()
        }));
        world.kill(tablet);
        world.restart(carrier);
        world.sync(carrier, plant).unwrap();
    });
    assert_eq!(spared, [0; 0]);
}

#[test]
fn a_tablet_that_tells_its_time_without_rest_still_gets_its_work_in() {
    let spared = seeds_that_spare(true, |world, [tablet, _, plant]| {
        for _ in 0..2_000 {
            if !has_q(world, plant) {
                crate::split_fleet::count(world, tablet, "A");
                world.run_for(20);
            }
        }
    });
    assert_eq!(spared, [0; 0]);
}

/// An open bug. A carrier tells every lag of a writer at each sync, until a second plant has that writer's shift.
#[test]
#[should_panic(expected = "a sync with nothing missing is small")]
fn a_carrier_does_not_tell_a_plant_the_same_lags_at_each_sync() {
    let mut world = World::new(1);
    let plant = world.add_plant("plant", &[]);
    let [writer, carrier] = ["writer", "carrier"].map(|name| world.add_tablet(name, &[]));
    for _ in 0..40 {
        world.jump_clock(writer, -600_000);
        crate::split_fleet::count(&mut world, writer, "A");
        world.sync(writer, carrier).unwrap();
    }
    let idle = [(); 3].map(|()| world.sync(carrier, plant).unwrap())[2].clone();
    assert_eq!(idle.sent + idle.received, 0);
    // P7 allows 500 B, and 400 B for the chain that it carries.
    assert!(idle.bytes_sent + idle.bytes_received <= 900, "a sync with nothing missing is small: {idle:?}");
}

#[test]
fn a_lag_that_shows_after_a_recall_voids_only_what_no_plant_had_witnessed_in_time() {
    let mut shop = Shop::new(WorkList::Parts(["P".to_owned()].into()));
    shop.world.jump_clock(shop.tablet, -60 * MINUTE_MS as i64);
    shop.measure_by_the_gauge("new");
    // This carrier's clock is put right on the way, so it cannot tell the lag.
    let carrier = shop.world.add_tablet("carrier", &[]);
    shop.world.jump_clock(carrier, -60 * MINUTE_MS as i64);
    shop.world.sync(shop.tablet, carrier).unwrap();
    shop.world.jump_clock(carrier, 60 * MINUTE_MS as i64);
    shop.world.sync(carrier, shop.plant).unwrap();
    shop.recall_the_last_ten_minutes();
    shop.world.run_for(MINUTE_MS);
    shop.world.sync(shop.tablet, shop.plant).unwrap();
    assert!(!shop.spares("new"));

    let mut shop = Shop::new(WorkList::Parts(["P".to_owned()].into()));
    shop.measure_by_the_gauge("old");
    shop.world.sync(shop.tablet, shop.plant).unwrap();
    shop.world.run_for(65 * MINUTE_MS);
    shop.world.jump_clock(shop.tablet, -60 * MINUTE_MS as i64);
    shop.measure_by_the_gauge("new");
    shop.recall_the_last_ten_minutes();
    shop.world.sync(shop.tablet, shop.plant).unwrap();
    assert_eq!(["old", "new"].map(|part| shop.spares(part)), [true, false]);
}

#[test]
fn a_plant_forgets_a_lag_that_was_its_own_clocks_lead() {
    let mut shop = Shop::new(WorkList::Parts(["P".to_owned()].into()));
    for (part, days) in [("Q", 30), ("R", -30)] {
        shop.world.jump_clock(shop.plant, days * 24 * 60 * MINUTE_MS as i64);
        shop.measure_by_the_gauge(part);
        shop.world.sync(shop.tablet, shop.plant).unwrap();
        shop.world.restart(shop.plant);
        shop.world.run_for(20 * MINUTE_MS);
    }
    shop.recall_the_last_ten_minutes();
    assert!(shop.spares("Q"));
}
