//! Parts whose release needs a stamp. People stamp them at tablets and at plants, and their keys are withdrawn at any time.

use super::Run;
use super::shape::{Action, among};
use crate::NodeId;
use crate::check::stamps::{Person, ROLE};
use serde_json::{Value, json};
use twinlaw_history::SecretKey;
use twinlaw_history::entry::{Credential, REGISTRAR, Time, Warrant};

pub(super) const STAMP: Action = ("work: stamp a part", Run::begin_a_stamped_part);
pub(super) const WITHDRAW: Action = ("work: withdraw a key", Run::withdraw_any_key);

/// How many things are done to one part.
const TURNS: usize = 10;

/// Clocks jump by centuries here, so a warrant never runs out.
fn warrant(key: &SecretKey, role: &str) -> Warrant {
    let [from, until] = [i64::MIN, i64::MAX].map(Time::saturating_from_unix_ms);
    Warrant { key: key.public(), person: "Ana".to_owned(), roles: vec![role.to_owned()], from, until }
}

impl Run {
    /// Half are new, and half of those have a registrar.
    fn draw_person(&mut self) -> Person {
        if let Some(known) = self.rng.choice(&self.work.people).cloned().filter(|_| self.rng.bool()) {
            return known;
        }
        let [key, registrar] = [(); 2].map(|()| SecretKey::from_seed(std::array::from_fn(|_| self.rng.u8(..))));
        let credential = match self.rng.bool() {
            true => Credential::from_root(self.world.root(), warrant(&key, ROLE)),
            false => Credential::from_root(self.world.root(), warrant(&registrar, REGISTRAR))
                .and_then(|it| it.grant(&registrar, warrant(&key, ROLE))),
        };
        let person = Person { key, credential: credential.expect("a warrant within the limits") };
        self.work.people.push(person.clone());
        person
    }

    fn begin_a_stamped_part(&mut self) -> Option<()> {
        let (plant, tablet) = (self.awake(self.plants.clone())?, self.awake(self.tablets.clone())?);
        self.world.replica(plant).store().snapshot().is_finalised().then_some(())?;
        let (part, person) = (format!("S{}", self.progress), self.draw_person());
        let needs = json!({"release": [ROLE], "dispose": ["mrb"], "revise": ["engineer"]});
        let revise = json!({"kind": "revise", "part": part, "revision": "1", "characteristics": [], "needs": needs});
        self.order_new(plant, vec![revise]);
        self.follow_too(tablet, [part.clone()]);
        let (pause_ms, mut delay_ms) = (among(&mut self.rng, &[200, 1_000, 3_000]), 0);
        for _ in 0..TURNS {
            let (part, person) = (part.clone(), person.clone());
            delay_ms += if self.one_in(4) { 0 } else { self.rng.u64(..pause_ms) };
            self.later(delay_ms, move |run| _ = run.work_on_a_stamped_part(&part, tablet, &person));
        }
        Some(())
    }

    fn work_on_a_stamped_part(&mut self, part: &str, tablet: NodeId, person: &Person) -> Option<()> {
        let (plant, release) = (self.awake(self.plants.clone())?, json!({"kind": "release", "part": part}));
        let steps = match self.rng.u8(..16) {
            0..5 => {
                self.awake([tablet])?;
                let value =
                    json!({"kind": "measure", "part": part, "characteristic": "C1", "value": "1", "verdict": "pass"});
                let patch = if self.one_in(3) { Some(value) } else { self.stamp(tablet, part, person) };
                // A node refuses a stamp that has grown old, so the call is never made again.
                patch.into_iter().for_each(|patch| self.record_call(tablet, vec![patch], Vec::new(), false));
                return (!self.one_in(4)).then(|| self.sync_if_awake(tablet, plant));
            }
            5 | 6 => vec![self.stamp(plant, part, person)?],
            7 | 8 => vec![self.stamp(plant, part, person)?, release],
            9 => return self.withdraw_a_key_of(person),
            10 => {
                let (hold, other) = (self.world.read(plant, part).ok()?["holds"][0]["id"].clone(), self.draw_person());
                vec![self.stamp(plant, part, &other)?, json!({"kind": "lift", "part": part, "hold": hold.as_str()?})]
            }
            _ => vec![release],
        };
        self.order_new(plant, steps);
        Some(())
    }

    fn stamp(&mut self, node: NodeId, part: &str, person: &Person) -> Option<Value> {
        self.check.stamp(&self.world, node, part, person)
    }

    /// It is the person's own key, or the registrar's.
    fn withdraw_a_key_of(&mut self, person: &Person) -> Option<()> {
        let keys = Vec::from_iter(person.credential.warrants().map(Warrant::key_text));
        let (plant, key) = (self.awake(self.plants.clone())?, self.pick(&keys)?);
        self.order_new(plant, vec![json!({"kind": "recall", "stamp": key, "text": "badge stolen"})]);
        Some(())
    }

    fn withdraw_any_key(&mut self) -> Option<()> {
        let person = self.rng.choice(&self.work.people)?.clone();
        self.withdraw_a_key_of(&person)
    }

    /// By now the stamps of a fleet with archives are mostly only there.
    pub(super) fn withdraw_in_a_calm_fleet(&mut self) {
        if self.withdraw_any_key().is_some() {
            self.converge();
        }
    }
}
