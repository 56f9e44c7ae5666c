use crate::{
    Answer, Archive, Draft, Heard, Lanes, Laws, Order, RECALLS, Since, Sitting, State, Status, judge_by, mark_as_keyed,
    mark_as_loaded, meet_recalls, parse_patches, reading, seen_for, since,
};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use twinlaw_history::entry::{Entry, Plan, Time};
use twinlaw_history::{
    Basis, EntryId, FleetId, Header, Lane, Nonce, PhotoId, PlanId, Run, RunBuilder, WriterId, limits,
};

/// A plant or a tablet with no seals, disk or network. A clone is a backup of it.
#[derive(Debug, Clone, Default)]
pub struct Site {
    pub fleet: FleetId,
    pub writer: WriterId,
    pub nonce: Nonce,
    /// How many backups lie between it and its writer's first folder.
    pub generation: u16,
    /// How far its clock is ahead.
    pub ahead_ms: i64,
    /// Its orders have the blind mark.
    pub is_blind: bool,
    /// When it heard of orders. With none, it heard of each at once.
    pub heard: Option<Heard>,
    /// What it reads and judges by. It must be set before the site holds anything.
    pub laws: Laws,
    /// It writes patches as the release with laws 3 did, whatever it reads by.
    pub has_earlier_patches: bool,
    /// The row mark of each patch that it writes.
    pub row_mark: u64,
    /// Every run that it holds, in a causal order. An order's runs are next to each other.
    pub log: Vec<Arc<Run>>,
    pub plans: BTreeMap<PlanId, Arc<Plan>>,
    pub photos: BTreeMap<PhotoId, Vec<u8>>,
    lanes: BTreeMap<String, (Arc<Lane>, State)>,
}

impl Site {
    pub fn new(writer: WriterId) -> Self {
        Site { writer, ..Site::default() }
    }

    /// Adds a run whose causes it holds. A run that it has already changes nothing.
    pub fn admit(&mut self, run: Arc<Run>) {
        let (lane, state) = self
            .lanes
            .entry(run.part().to_owned())
            .or_insert_with(|| (Arc::default(), State::default().under(self.laws)));
        let runs = lane.runs().len();
        let held = Arc::make_mut(lane).add(run.clone());
        state.fold(&run, held..run.count(), &|id: &PlanId| self.plans.get(id).cloned()).expect("plans come first");
        if lane.runs().len() > runs {
            self.log.push(run);
        }
    }

    /// Admits all that `other` holds.
    pub fn learn(&mut self, other: &Site) {
        self.plans.extend(other.plans.clone());
        self.photos.extend(other.photos.clone());
        other.log.iter().for_each(|run| self.admit(run.clone()));
    }

    /// Writes patches as a tablet does, one run for each stretch of lines about one part, and returns their ids.
    pub fn record(&mut self, json_lines: &str) -> Vec<EntryId> {
        self.record_call(json_lines, None)
    }

    /// The same, in runs with the nonce of a key if there is one. Unlike a tablet, it does not look for the key first.
    pub fn record_call(&mut self, json_lines: &str, key: Option<Nonce>) -> Vec<EntryId> {
        let (generation, now) = (self.generation, self.now());
        self.write(json_lines, key, |drafts, nonce| mark_as_keyed(drafts, nonce, generation, now))
    }

    /// The same for a file, whose text gives the nonce.
    pub fn load(&mut self, json_lines: &str, nonce: Nonce, is_shared: bool) -> Vec<EntryId> {
        let (generation, now) = (self.generation, self.now());
        self.write(json_lines, Some(nonce), |drafts, nonce| mark_as_loaded(drafts, nonce, is_shared, generation, now))
    }

    fn write(&mut self, json_lines: &str, key: Option<Nonce>, mark: impl Fn(&mut [Draft], Nonce)) -> Vec<EntryId> {
        let laws = if self.has_earlier_patches { self.laws.min(Laws::Three) } else { self.laws };
        let (mut drafts, mut ids) = (parse_patches(json_lines.as_bytes()).expect("well-formed patches"), Vec::new());
        let heard = self.heard.clone().unwrap_or_else(|| Heard::all_at(Time::default()));
        meet_recalls(&mut drafts, &self.state(RECALLS), &heard, self.now());
        drafts.iter_mut().for_each(|draft| draft.heard.clone_from(&self.heard));
        drafts.iter_mut().for_each(|draft| draft.set_row_mark(self.row_mark));
        key.into_iter().for_each(|nonce| mark(&mut drafts, nonce));
        self.photos.extend(drafts.iter().filter_map(|draft| draft.photo.clone()));
        let mut rest = &drafts[..];
        while let Some(first) = rest.first() {
            let (part, state) = (&first.part, self.state(&first.part).under(laws));
            let seen = seen_for(&state, rest.iter().take_while(|draft| draft.part == *part));
            let goes_on = |draft: &&Draft| draft.part == *part && !draft.reads_state() && draft.fits(&state, &seen);
            let drafts;
            (drafts, rest) =
                rest.split_at(1 + rest[1..].iter().take(limits::RUN_ENTRIES - 1).take_while(goes_on).count());
            let mut run = RunBuilder::in_schema(
                drafts.iter().find(|it| it.stamp().is_some()).map_or(laws.schema_of_patches(), Draft::schema),
                self.writer,
                &Header { seen, nonce: key.unwrap_or(self.nonce), ..self.header(part) },
            );
            ids.extend(drafts.iter().map(|draft| run.push(&draft.entry(&state, self.now())).id));
            drop(state);
            self.admit(Arc::new(run.finish().expect("a run within the limits")));
        }
        ids
    }

    /// Judges an order as a plant does, and commits it. Unlike a plant, it does not look for the key first.
    pub fn order(&mut self, json: &str) -> Answer {
        self.decide(&Order::parse(json.as_bytes()).expect("a well-formed order"))
    }

    /// [`Site::order`], for an order that need not have come as JSON.
    pub fn decide(&mut self, order: &Order) -> Answer {
        let sitting = Sitting { fleet: self.fleet, at: self.now(), token: "test", root: None };
        let judgement = judge_by(self.laws, order, &sitting, &mut &*self).expect("any expected basis is held");
        self.plans.extend(order.plans().map(|(id, plan)| (*id, plan.clone())));
        for mut write in judgement.writes {
            write.is_blind = self.is_blind;
            self.admit(Arc::new(write.into_run(self.writer, self.nonce).expect("a run within the limits")));
        }
        judgement.answer
    }

    pub fn join(&mut self, part: &str) {
        let mut run = RunBuilder::new(self.writer, &self.header(part));
        run.push(&Entry::Join);
        self.admit(Arc::new(run.finish().expect("a run within the limits")));
    }

    pub fn parts(&self) -> impl Iterator<Item = &str> {
        self.lanes.keys().map(String::as_str)
    }

    pub fn state(&self, part: &str) -> State {
        self.lanes.get(part).map(|(_, state)| state.clone()).unwrap_or_default()
    }

    pub fn heads(&self, part: &str) -> Basis {
        self.lanes.get(part).map(|(lane, _)| lane.heads()).unwrap_or_default()
    }

    pub fn status(&self, part: &str) -> Status {
        self.state(part).status()
    }

    pub fn reading_bytes(&self, part: &str) -> Vec<u8> {
        reading(&self.state(part), part, &self.heads(part))
    }

    pub fn reading(&self, part: &str) -> serde_json::Value {
        crate::json_value(&self.reading_bytes(part)).expect("a reading is JSON")
    }

    fn header(&self, part: &str) -> Header {
        Header { part: part.to_owned(), nonce: self.nonce, parents: self.heads(part), seen: Vec::new() }
    }

    pub fn now(&self) -> Time {
        Time::saturating_from_unix_ms(1_800_000_000_000 + self.ahead_ms + self.log.len() as i64 * 250)
    }
}

impl Lanes for &Site {
    type Error = Infallible;

    fn lane(&mut self, part: &str) -> Result<(State, Basis), Infallible> {
        Ok((self.state(part), self.heads(part)))
    }

    fn since(&mut self, part: &str, basis: &Basis) -> Result<Since, Infallible> {
        Ok(since(&Archive::lane(*self, part).unwrap_or_default(), &self.heads(part), basis))
    }
}

impl Archive for Site {
    fn fleet(&self) -> FleetId {
        self.fleet
    }

    fn lane(&self, part: &str) -> Option<Arc<Lane>> {
        self.lanes.get(part).map(|(lane, _)| lane.clone())
    }

    fn plan(&self, id: &PlanId) -> Option<Arc<Plan>> {
        self.plans.get(id).cloned()
    }
}
