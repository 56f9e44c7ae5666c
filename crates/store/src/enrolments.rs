//! The enrolments that are held.
//!
//! A fleet has thousands of tablets and a few dozen plants, and most walks want only the plants. So those are also listed apart.
//! A writer's id covers its role, and no enrolment is removed, so that list only grows.

use crate::by_writer::ByWriter;
use rpds::RedBlackTreeSetSync;
use twinlaw_history::{Enrolment, Role, WriterId};

#[derive(Clone, Default)]
pub(crate) struct Enrolments {
    all: ByWriter<Enrolment>,
    plants: RedBlackTreeSetSync<WriterId>,
}

impl Enrolments {
    pub fn all(&self) -> &ByWriter<Enrolment> {
        &self.all
    }

    pub fn get(&self, writer: &WriterId) -> Option<&Enrolment> {
        self.all.get(writer)
    }

    /// By ascending id.
    pub fn plants(&self) -> impl Iterator<Item = &Enrolment> {
        self.plants.iter().map(|plant| self.all.get(plant).expect("each listed plant is enrolled"))
    }

    pub fn insert(&mut self, enrolment: Enrolment) {
        if enrolment.role() == Role::Plant {
            self.plants.insert_mut(enrolment.id());
        }
        self.all.insert(enrolment.id(), enrolment);
    }

    pub fn mark_busy(&mut self, writer: WriterId) {
        self.all.mark_busy(writer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_history::{Identity, SecretKey};

    #[test]
    fn the_plants_are_those_of_all_enrolments_in_the_same_order() {
        let (root, mut held) = (Identity::found(SecretKey::from_seed([0; 32])), Enrolments::default());
        for number in (1..=30).chain(1..=30) {
            let role = if number % 3 == 0 { Role::Plant } else { Role::Tablet };
            let key = SecretKey::from_seed([number; 32]).public();
            held.insert(root.enrol(key, &format!("node-{number}"), role).unwrap());
        }
        let plants = held.all().values().filter(|it| it.role() == Role::Plant);
        assert!(held.plants().map(Enrolment::id).eq(plants.map(Enrolment::id)));
        assert_eq!(held.plants().count(), 10);
    }
}
