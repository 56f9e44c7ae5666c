//! Telling a plant which pack holds a cause that it lacks.

use crate::message::{Message, Offer, OfferKind};
use crate::{Class, LinkId, Node};
use std::collections::BTreeMap;
use twinlaw_store::Missing;

/// Causes that are being looked up for one link. A question past this is dropped, and its sender asks again.
const NEEDS_MAX: usize = 256;

/// How many causes are being looked up for each link that has any.
#[derive(Debug, Default)]
pub(crate) struct Needs(BTreeMap<LinkId, usize>);

impl Needs {
    /// A peer holds a suffix from here that it cannot admit.
    pub fn on_need(&mut self, node: &mut Node, id: LinkId, missing: Missing) {
        if !node.links()[&id].mesh || self.0.get(&id) == Some(&NEEDS_MAX) {
            return;
        }
        *self.0.entry(id).or_default() += 1;
        node.read(
            Class::Urgent,
            move |host| host.store().snapshot().holder(&missing),
            move |Needs(counts), node, found| {
                let left = counts.remove(&id).expect("the lookup was counted") - 1;
                counts.extend((left > 0).then_some((id, left)));
                if let Ok(Some((writer, tip))) = found {
                    node.send(id, &Message::Offers(vec![Offer { writer, tip, kind: OfferKind::Hurry }]));
                }
            },
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::level::FIRST_TIP;
    use crate::wiring::bench::Bench;
    use twinlaw_history::{Role, WriterId};

    #[test]
    fn only_a_plant_has_causes_looked_up_and_only_so_many_at_once() {
        let mut bench = Bench::new(Role::Plant);
        let [plant, tablet] = [Role::Plant, Role::Tablet].map(|role| bench.link(role));
        for (link, lookups) in [(plant, NEEDS_MAX), (tablet, 0), (plant, NEEDS_MAX)] {
            for _ in 0..2 * NEEDS_MAX {
                let missing = Missing::Seal { writer: WriterId::default(), tip: FIRST_TIP };
                bench.with(|needs: &mut Needs, node| needs.on_need(node, link, missing));
            }
            assert_eq!(bench.run_jobs(), lookups);
        }
    }
}
