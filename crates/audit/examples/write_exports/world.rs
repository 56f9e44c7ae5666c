//! A small fleet in memory, with fixed keys and a clock that moves a minute at each step.

use serde_json::Value;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use twinlaw_audit::Sighting;
use twinlaw_history::entry::{Entry, Plan, Time};
use twinlaw_history::*;
use twinlaw_laws::{
    Draft, Heard, Judgement, Lanes, Laws, Order, RECALLS, Since, Sitting, State, judge_by, mark_as_keyed,
    mark_as_loaded, meet_recalls, parse_patches, seen_for,
};

pub const NORTH: &str = "plant-north";
pub const SOUTH: &str = "plant-south";
pub const ANA: &str = "tablet-1";
pub const BO: &str = "tablet-2";

#[derive(Clone)]
pub struct Node {
    pub identity: Identity,
    pub tip: Option<Tip>,
    pub nonce: Nonce,
    /// How many backups lie between it and its first folder.
    pub generation: u16,
    pub lanes: BTreeMap<String, Lane>,
}

#[derive(Clone)]
pub struct World {
    /// What its plants judge by, and its exports are read by. It starts as 1, which the first vectors were made under.
    pub laws: Laws,
    pub nodes: BTreeMap<&'static str, Node>,
    pub now_ms: i64,
    pub plans: BTreeMap<PlanId, Arc<Plan>>,
    pub photos: Vec<Vec<u8>>,
    pub proofs: BTreeMap<EntryId, Proof>,
    pub seals: BTreeMap<SealId, Seal>,
    pub sightings: Vec<Sighting>,
    pub root_packs: Vec<Pack>,
}

impl World {
    pub fn new() -> World {
        let root = Identity::found(SecretKey::from_seed([1; 32]));
        let (plans, photos, proofs, seals, sightings, root_packs) = Default::default();
        let nodes = BTreeMap::from([(
            "root",
            Node { identity: root, tip: None, nonce: [0; 8], generation: 0, lanes: [].into() },
        )]);
        let mut world = World {
            laws: Laws::One,
            nodes,
            now_ms: 1_798_761_600_000,
            plans,
            photos,
            proofs,
            seals,
            sightings,
            root_packs,
        };
        for (name, role) in [(NORTH, Role::Plant), (SOUTH, Role::Plant), (ANA, Role::Tablet), (BO, Role::Tablet)] {
            world.enrol("root", name, role);
        }
        world
    }

    pub fn enrol(&mut self, root: &str, name: &'static str, role: Role) {
        let seed = self.nodes.len() as u8 + 1;
        let identity = self.identity(root).enrol_with_secret(SecretKey::from_seed([seed; 32]), name, role).unwrap();
        self.nodes.insert(name, Node { identity, tip: None, nonce: [seed; 8], generation: 0, lanes: [].into() });
    }

    pub fn identity(&self, name: &str) -> &Identity {
        &self.nodes[name].identity
    }

    pub fn node(&mut self, name: &str) -> &mut Node {
        self.nodes.get_mut(name).unwrap()
    }

    pub fn lane(&self, node: &str, part: &str) -> Lane {
        self.nodes[node].lanes.get(part).cloned().unwrap_or_default()
    }

    pub fn state(&self, lane: &Lane) -> State {
        twinlaw_laws::replay(lane, &|id: &PlanId| self.plans.get(id).cloned()).unwrap().under(self.laws)
    }

    fn tick(&mut self) -> Time {
        self.now_ms += 60_000;
        Time::saturating_from_unix_ms(self.now_ms)
    }

    /// Seals one pack, whatever the writer's role allows, and returns its last item's proof.
    pub fn seal(&mut self, name: &str, items: Vec<Item>, more: bool) -> Option<Proof> {
        let node = self.nodes.get_mut(name).unwrap();
        let pack = seal_suffix(&node.identity, node.tip, items, more).unwrap().remove(0);
        let seal = pack.seal().unwrap();
        node.tip = Some(seal.tip());
        self.seals.insert(seal.id(), seal.clone());
        let mut proof = None;
        for (item, index) in pack.items().unwrap().into_iter().zip(0..) {
            proof = pack.head().proof(&pack.frame(pack.head().frame_of(index).unwrap()).unwrap(), index);
            if let Item::Run(run) = item {
                self.proofs.insert(run.last().id, proof.clone().unwrap());
                node.lanes.entry(run.part().to_owned()).or_default().add(Arc::new(run));
            }
        }
        if node.identity.role() == Role::Root {
            self.root_packs.push(pack);
        }
        proof
    }

    /// A run of patches on the node's heads, not yet sealed. The patches need no `part`.
    pub fn run(&mut self, name: &str, part: &str, patches: &[Value]) -> Run {
        self.run_of_call(name, part, patches, None)
    }

    /// The same, with the nonce of a key if the call has one.
    pub fn run_of_call(&mut self, name: &str, part: &str, patches: &[Value], key: Option<Nonce>) -> Run {
        self.marked_run(name, part, patches, key, mark_as_keyed)
    }

    /// The same for a file, whose text gives the nonce.
    pub fn run_of_load(&mut self, name: &str, part: &str, patches: &[Value], nonce: Nonce, is_shared: bool) -> Run {
        self.marked_run(name, part, patches, Some(nonce), |drafts, nonce, generation, now| {
            mark_as_loaded(drafts, nonce, is_shared, generation, now);
        })
    }

    /// The same for timed rows, with a row mark for each patch.
    pub fn run_of_rows(&mut self, name: &str, part: &str, patches: &[Value], nonce: Nonce, marks: &[u64]) -> Run {
        self.marked_run(name, part, patches, Some(nonce), |drafts, nonce, generation, now| {
            mark_as_loaded(drafts, nonce, false, generation, now);
            drafts.iter_mut().zip(marks).for_each(|(draft, mark)| draft.set_row_mark(*mark));
        })
    }

    fn marked_run(
        &mut self,
        name: &str,
        part: &str,
        patches: &[Value],
        key: Option<Nonce>,
        mark: impl Fn(&mut [Draft], Nonce, u16, Time),
    ) -> Run {
        let (lane, now, node) = (self.lane(name, part), self.tick(), &self.nodes[name]);
        let state = self.state(&lane);
        let line = |patch: &Value| {
            let mut patch = patch.clone();
            patch["part"] = part.into();
            format!("{patch}\n")
        };
        let mut drafts = parse_patches(String::from_iter(patches.iter().map(line)).as_bytes()).unwrap();
        if self.laws >= Laws::Three {
            meet_recalls(&mut drafts, &self.state(&self.lane(name, RECALLS)), &Heard::all_at(Time::default()), now);
        }
        key.into_iter().for_each(|nonce| mark(&mut drafts, nonce, node.generation, now));
        let seen = seen_for(&state, &drafts);
        let header = Header { part: part.into(), nonce: key.unwrap_or(node.nonce), parents: lane.heads(), seen };
        let schema = drafts.iter().find(|it| it.stamp().is_some()).map_or(self.laws.schema_of_patches(), Draft::schema);
        let mut run = RunBuilder::in_schema(schema, node.identity.id(), &header);
        for draft in drafts {
            self.photos.extend(draft.photo.iter().map(|(_, bytes)| bytes.clone()));
            run.push(&draft.entry(&state, now));
        }
        run.finish().unwrap()
    }

    /// Returns the last patch's id.
    pub fn record(&mut self, name: &str, part: &str, patches: &[Value]) -> String {
        let run = self.run(name, part, patches);
        let id = run.last().id.to_string();
        self.seal(name, vec![Item::Run(run)], false);
        id
    }

    pub fn judge(&mut self, name: &str, key: &str, steps: &[Value]) -> Judgement {
        let order = serde_json::json!({ "key": key, "by": "quality-4", "steps": steps });
        self.decide(name, &Order::parse(order.to_string().as_bytes()).unwrap())
    }

    pub fn decide(&mut self, name: &str, order: &Order) -> Judgement {
        self.plans.extend(order.plans().map(|(id, plan)| (*id, plan.clone())));
        let sitting = Sitting {
            fleet: self.identity("root").fleet(),
            at: self.tick(),
            token: "api",
            root: self.nodes["root"].tip.map(|tip| tip.number),
        };
        judge_by(self.laws, order, &sitting, &mut Holder(self, name)).unwrap()
    }

    pub fn commit(&mut self, name: &str, judgement: Judgement) {
        let Node { identity, nonce, .. } = &self.nodes[name];
        let runs = judgement.writes.into_iter().map(|write| write.into_run(identity.id(), *nonce).unwrap());
        self.seal(name, runs.map(Item::Run).collect(), false);
    }

    /// An order that the story needs to be accepted.
    pub fn order(&mut self, name: &str, key: &str, steps: &[Value]) {
        let judgement = self.judge(name, key, steps);
        assert_eq!(judgement.answer.rejection, None, "{key}");
        self.commit(name, judgement);
    }

    pub fn join(&mut self, name: &str, part: &str) {
        let Node { identity, nonce, .. } = &self.nodes[name];
        let header = Header { part: part.into(), nonce: *nonce, parents: self.lane(name, part).heads(), seen: vec![] };
        let mut join = RunBuilder::new(identity.id(), &header);
        join.push(&Entry::Join);
        self.seal(name, vec![Item::Run(join.finish().unwrap())], false);
    }

    /// `to` takes all the lanes of `from`, and witnesses its chain if that is a tablet's.
    pub fn pass(&mut self, from: &str, to: &str) {
        let Node { identity, tip, lanes, .. } = self.nodes[from].clone();
        for held in lanes.values().flat_map(Lane::runs) {
            self.node(to).lanes.entry(held.run.part().to_owned()).or_default().add(held.run.clone());
        }
        if let Some(tip) = tip.filter(|_| identity.role() == Role::Tablet) {
            let witness = Witness::Suffix { writer: identity.id(), tip, at_ms: self.tick().unix_ms() };
            let proof = self.seal(to, vec![Item::Witness(witness.clone())], false).unwrap();
            let links = Some(self.seals[&tip.id].clone()).filter(|seal| seal.previous.is_some());
            self.sightings.push(Sighting { witness, proof, links: links.into_iter().collect() });
        }
    }

    pub fn revoke(&mut self, name: &str, last: Option<Tip>) {
        self.seal("root", vec![Item::Decree(Decree::Revoke { writer: self.identity(name).id(), last })], false);
    }
}

/// What one node of the world holds.
struct Holder<'a>(&'a World, &'a str);

impl Lanes for Holder<'_> {
    type Error = Infallible;

    fn lane(&mut self, part: &str) -> Result<(State, Basis), Infallible> {
        let lane = self.0.lane(self.1, part);
        Ok((self.0.state(&lane), lane.heads()))
    }

    fn since(&mut self, part: &str, basis: &Basis) -> Result<Since, Infallible> {
        let lane = self.0.lane(self.1, part);
        Ok(twinlaw_laws::since(&lane, &lane.heads(), basis))
    }
}
