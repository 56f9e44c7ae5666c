//! A cause that is named at a false height never comes, so what names it must be refused and not left to wait.

use crate::delivery::fleet;
use crate::split_fleet::{count, cycles, hold};
use twinlaw_history::entry::Entry;
use twinlaw_history::{Header, Height, Item, Position, Role, RunBuilder, seal_suffix};
use twinlaw_runtime::Code;
use twinlaw_runtime::Roles;

#[test]
fn a_false_height_is_refused_once_the_entry_is_here_wherever_it_lies() {
    for (role, is_late, entry) in [(Role::Plant, false, 2), (Role::Tablet, true, 2), (Role::Tablet, false, 1)] {
        let (mut world, [plant, other]) = fleet();
        let (tablet, liar) = (world.add_tablet("tablet", &[]), world.enrol("liar", role));
        (0..3).for_each(|_| count(&mut world, tablet, "A"));
        world.replica(tablet).as_tablet().seal(Vec::new()).unwrap();
        let log = world.replica(tablet).store().snapshot();
        let cause = log.load("A", &log.lane("A", Default::default()).unwrap()).unwrap().remove(0);
        let parent = Position { height: Height(1_000_000), ..cause.entries().nth(entry).unwrap().0 };
        let (identity, mut file) = (world.identity(liar), Vec::new());
        let mut run = RunBuilder::new(
            identity.id(),
            &Header { parents: [parent].into_iter().collect(), ..cause.header().clone() },
        );
        run.push(&if role == Role::Plant { Entry::Join } else { cause.decoded().next().unwrap().0 });
        seal_suffix(identity, None, [Item::Run(run.finish().unwrap())], false).unwrap()[0].append_to(&mut file);
        if !is_late {
            world.sync(tablet, plant).unwrap();
        }
        assert_eq!(world.import(plant, &file).unwrap_err().kind(), Code::Deferred);
        if is_late {
            world.run_for(10_000);
            assert_eq!(world.status(other).unwrap().exchange.deferred.len(), 1);
            assert_eq!(world.order(plant, &hold("B")).unwrap().copies, 2, "it holds up nothing meanwhile");
            world.sync(tablet, plant).unwrap();
        }
        world.run_for(10_000);
        assert!(world.status(plant).unwrap().exchange.refusals[0].reason.contains("false height"));
        for plant in [plant, other] {
            assert_eq!(world.replica(plant).store().shelf().list(), []);
            assert_eq!(cycles(&world, plant, "A"), "3");
        }
        assert_eq!(world.import(plant, &file).unwrap_err().kind(), Code::Refused);
    }
}
