//! Three plants, one of them cut off, for the tests of missing causes.

use twinlaw_runtime::{Adoption, Code};
use twinlaw_sim::{NodeId, World};

/// Enough to find that a pack is gone for good, and far longer than any timer.
pub const ADOPTED_MS: u64 = 25_000;
pub const LONG_MS: u64 = 900_000;

pub fn hold(part: &str) -> String {
    format!(r#"{{"key":"{part}","by":"quality","steps":[{{"kind":"hold","part":"{part}","ref":"H","text":"check"}}]}}"#)
}

pub fn count(world: &mut World, tablet: NodeId, part: &str) {
    world.record(tablet, &format!(r#"{{"kind":"count","part":"{part}","counter":"cycles","delta":1}}"#)).unwrap();
}

pub fn cycles(world: &World, node: NodeId, part: &str) -> String {
    world.read(node, part).map_or(String::new(), |it| it["counters"]["cycles"].as_str().unwrap_or("").to_owned())
}

pub fn lose_disk(world: &mut World, node: NodeId) {
    world.wipe(node);
    world.start(node).unwrap();
}

/// An operator says that what this writer lost is gone for good. Returns the entries that the plant adopts.
pub fn give_up(world: &mut World, plant: NodeId, name: &str) -> u64 {
    world.adopt(plant, Adoption { lanes: None, name: Some(name.to_owned()) }).unwrap().entries
}

pub struct Fleet {
    pub world: World,
    pub north: NodeId,
    pub south: NodeId,
    pub west: NodeId,
    pub tablet: NodeId,
}

/// Three plants that know each other, of which north is then cut off.
pub fn split_fleet() -> Fleet {
    split(World::new(1))
}

/// The same, in a world that has no nodes yet.
pub fn split(mut world: World) -> Fleet {
    // At one site, an order is answered though its keeper has only shelved it.
    let mut add_plant = |name, peers: &[NodeId]| {
        let plant = world.enrol(name, twinlaw_history::Role::Plant);
        world.config(plant).site = Some("works".to_owned());
        world.set_peers(plant, peers);
        world.start(plant).unwrap();
        plant
    };
    let north = add_plant("north", &[]);
    let (south, west) = (add_plant("south", &[north]), add_plant("west", &[north]));
    world.set_peers(north, &[south]);
    world.run_until_quiet();
    for (plant, part) in [(north, "N"), (south, "S"), (west, "W")] {
        world.order(plant, &hold(part)).unwrap();
    }
    world.run_until_quiet();
    world.cut(north, south);
    world.cut(north, west);
    // Long enough for the links to end, so that nothing is on its way when the cut heals.
    world.run_for(10_000);
    let tablet = world.add_tablet("tablet", &[]);
    world.follow(tablet, &["A", "B"]).unwrap();
    Fleet { world, north, south, west, tablet }
}

/// The tablet has a shift on two parts, one of which builds on a hold that only north has.
pub fn with_orphans() -> Fleet {
    let mut fleet = split_fleet();
    let Fleet { ref mut world, north, tablet, .. } = fleet;
    assert_eq!(world.order(north, &hold("A")).unwrap().copies, 1);
    world.sync(tablet, north).unwrap();
    count(world, tablet, "A");
    count(world, tablet, "B");
    fleet
}

impl Fleet {
    pub fn hand_over(&mut self, tablet: NodeId, plant: NodeId) {
        assert_eq!(self.world.sync(tablet, plant).unwrap_err().kind(), Code::Deferred);
    }

    pub fn destroy_north(&mut self) {
        lose_disk(&mut self.world, self.north);
        self.world.heal();
    }

    pub fn adopted(&mut self) -> u64 {
        [self.north, self.south, self.west].map(|plant| self.world.status(plant).unwrap().exchange.adopted).iter().sum()
    }

    pub fn assert_settled(&mut self, cycles_of_a: &str) {
        for plant in [self.north, self.south, self.west] {
            assert_eq!(cycles(&self.world, plant, "A"), cycles_of_a);
            assert_eq!(self.world.read(plant, "A"), self.world.read(self.south, "A"));
            assert_eq!(self.world.status(plant).unwrap().exchange.deferred.len(), 0);
            assert!(self.world.replica(plant).verify(&mut |_| {}).unwrap().is_sound());
        }
    }

    pub fn assert_shift_is_read(&mut self) {
        self.assert_settled("1");
        assert_eq!(self.world.read(self.west, "A").unwrap()["status"], "held");
        assert_eq!(cycles(&self.world, self.west, "B"), "1");
        assert_eq!(self.world.replica(self.south).store().shelf().list(), []);
    }
}
