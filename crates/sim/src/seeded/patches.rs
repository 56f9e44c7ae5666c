//! Recording patches of every kind, in calls from one patch to well past the size that plants push.

use super::Run;
use crate::NodeId;
use crate::check::stated::OF_RESULTS;
use crate::check::{Saved, demand};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::{Value, json};
use twinlaw_history::{Domain, EntryId, PhotoId};
use twinlaw_runtime::Code;

pub(super) const PHOTOGRAPH: super::shape::Action = ("photograph", Run::photograph);

/// One call, kept so that it can be made again with the same key.
#[derive(Clone)]
pub(super) struct Batch {
    pub tablet: NodeId,
    /// Its key, if it is sent with one.
    number: usize,
    patches: Vec<Value>,
    photos: Vec<PhotoId>,
    /// The ids that it was given, if it has been acknowledged.
    pub ids: Option<Vec<EntryId>>,
    /// Only calls that are sent without their key share runs.
    pub has_key: bool,
    /// The tablet has lost a disk since, or never had the key.
    pub is_forgotten: bool,
}

fn part_of(patch: &Value) -> &str {
    patch["part"].as_str().expect("every patch has a part")
}

impl Run {
    /// Text that does not compress, of about this size.
    pub(super) fn noise(&mut self, size_bytes: usize) -> (Vec<u8>, String) {
        let mut bytes = vec![0; size_bytes];
        self.rng.fill(&mut bytes);
        let text = STANDARD.encode(&bytes);
        (bytes, text)
    }

    pub(super) fn failure(&mut self, part: &str) -> Value {
        match self.rng.bool() {
            true => {
                json!({"kind": "flag", "part": part, "code": "crack", "text": "seen", "ref": format!("F{}", self.rng.u64(..))})
            }
            false => {
                json!({"kind": "measure", "part": part, "characteristic": "C1", "value": "9.5", "verdict": "fail"})
            }
        }
    }

    pub(super) fn bulk(&mut self, part: &str) -> Vec<Value> {
        let notes = if self.one_in(8) { 24 } else { self.rng.usize(3..8) };
        (0..notes).map(|_| json!({"kind": "note", "part": part, "text": self.noise(4_000).1})).collect()
    }

    fn note_with_photo(&mut self, part: &str, size_bytes: usize, photos: &mut Vec<PhotoId>) -> Value {
        let (bytes, base64) = self.noise(size_bytes);
        photos.push(PhotoId(Domain::Photo.hash(&bytes)));
        let attachment = json!({"name": "view.jpg", "type": "image/jpeg", "base64": base64});
        json!({"kind": "note", "part": part, "text": "see the photo", "attachment": attachment})
    }

    /// A tablet takes a few photos, and mostly syncs at once.
    fn photograph(&mut self) -> Option<()> {
        let (tablet, plant) = (self.awake(self.tablets.clone())?, self.pick(&self.plants.clone())?);
        let (part, mut photos) = (self.draw_part(), Vec::new());
        let patches = (0..self.rng.usize(1..4)).map(|_| self.note_with_photo(&part, 3_000, &mut photos)).collect();
        self.record_new(tablet, patches, photos);
        if !self.one_in(4) && self.world.is_running(tablet) {
            self.sync(tablet, plant);
        }
        Some(())
    }

    fn draw_patch(&mut self, tablet: NodeId, photos: &mut Vec<PhotoId>) -> Value {
        let (part, tag) = (self.draw_part(), format!("t{}", self.rng.u8(..2)));
        match self.rng.u8(..16) {
            _ if self.one_in(self.shape.failure_odds) => return self.failure(&part),
            0 => return json!({"kind": "tag", "part": part, "tag": tag}),
            1 => return json!({"kind": "untag", "part": part, "tag": tag}),
            2..6 => return json!({"kind": "count", "part": part, "counter": tag, "delta": self.rng.i32(-5..100)}),
            6 => {
                let size_bytes = if self.one_in(4) { 20_000 } else { self.rng.usize(1..3) };
                return self.note_with_photo(&part, size_bytes, photos);
            }
            7 => {
                let saved = self.check.saved_at(tablet).iter().flat_map(|saved| &saved.patches);
                let own: Vec<_> = saved.filter(|patch| self.work.measurements.contains(patch)).take(8).collect();
                if let Some((part, target)) = self.rng.choice(own) {
                    let mut patch = json!({"kind": "correct", "part": part, "target": target, "text": "misread"});
                    if self.rng.bool() {
                        patch["value"] = json!("1.25");
                    }
                    return patch;
                }
            }
            _ => {}
        }
        self.measurement(&part)
    }

    fn measurement(&mut self, part: &str) -> Value {
        let (characteristic, gauge) = (format!("C{}", self.rng.u8(1..3)), format!("G{}", self.rng.u8(..3)));
        let value = format!("1.{:02}", self.rng.u8(..100));
        json!({"kind": "measure", "part": part, "characteristic": characteristic, "value": value, "gauge": gauge, "lower": "0"})
    }

    pub(super) fn record(&mut self) -> Option<()> {
        self.awake(self.tablets.clone()).map(|tablet| self.record_at(tablet))
    }

    pub(super) fn record_at(&mut self, tablet: NodeId) {
        if !self.world.is_running(tablet) || self.world.is_paused(tablet) {
            return;
        }
        let mut photos = Vec::new();
        let count = if self.one_in(12) { self.rng.usize(10..40) } else { self.rng.usize(1..4) };
        let mut patches: Vec<_> = (0..count).map(|_| self.draw_patch(tablet, &mut photos)).collect();
        if self.one_in(8) {
            let part = self.draw_part();
            patches.append(&mut self.bulk(&part));
        }
        if self.one_in(40) {
            patches.append(&mut self.sheet());
        }
        self.record_new(tablet, patches, photos);
    }

    /// Enough measurements that their pack gets a stencil.
    fn sheet(&mut self) -> Vec<Value> {
        let part = self.draw_part();
        self.check.tally.add("calls with a sheet of measurements", 1);
        (0..self.rng.usize(64..90)).map(|_| self.measurement(&part)).collect()
    }

    pub(super) fn record_new(&mut self, tablet: NodeId, patches: Vec<Value>, photos: Vec<PhotoId>) {
        let has_key = !self.one_in(3);
        self.record_call(tablet, patches, photos, has_key);
    }

    /// A call with no key is never made again.
    pub(super) fn record_call(&mut self, tablet: NodeId, mut patches: Vec<Value>, photos: Vec<PhotoId>, has_key: bool) {
        let number = self.check.number_call(patches.iter().map(part_of));
        for (place, patch) in patches.iter_mut().enumerate() {
            patch["by"] = json!(number.to_string());
            if patch["kind"] == "count" {
                patch["source"] = json!(format!("{number}#{place}"));
            }
        }
        self.work.calls.push(Batch { tablet, number, patches, photos, ids: None, has_key, is_forgotten: !has_key });
        self.send_batch(self.work.calls.len() - 1);
    }

    /// A client that got an error, or lost its answer, sends the same call again.
    pub(super) fn record_again(&mut self) -> Option<()> {
        let unanswered = self.work.calls.iter().rposition(|batch| batch.ids.is_none() && !batch.is_forgotten);
        // A tablet can know a call that it has forgotten only once it has fetched the call's patches back.
        let is_back = |batch: &Batch| {
            batch.has_key && batch.ids.as_ref().is_some_and(|ids| self.check.has_logged(batch.tablet, ids))
        };
        let known = |is_forgotten: bool| {
            let calls = self.work.calls.iter().enumerate().filter(move |(_, it)| it.is_forgotten == is_forgotten);
            Vec::from_iter(calls.filter(|(_, it)| !it.is_forgotten || is_back(it)).map(|(index, _)| index))
        };
        let (remembered, back) = (known(false), known(true));
        let index = unanswered.or_else(|| self.pick(&back)).or_else(|| self.pick(&remembered))?;
        self.check.tally.add("calls made again after a lost disk", back.contains(&index).into());
        self.awake([self.work.calls[index].tablet]).map(|_| self.send_batch(index))
    }

    /// A call that failed may be on the disk until the next write, and so on the clone's for good.
    pub(super) fn on_tablet_cloned(&mut self, original: NodeId) {
        let failed = self.work.calls.iter().filter(|it| it.tablet == original && it.has_key && it.ids.is_none());
        failed.for_each(|batch| self.check.allow_copy_of_call(batch.number));
        self.on_log_cloned(original);
    }

    /// A client sends a keyed call again to a disk that may never have had it: a restored one, or a clone's.
    pub(super) fn record_at_another_disk(&mut self) -> Option<()> {
        let id = |tablet: NodeId| self.world.identity(tablet).id();
        // That disk may lack the target of a correction.
        let calls =
            self.work.calls.iter().filter(|it| it.has_key && it.patches.iter().all(|it| it["kind"] != "correct"));
        let pairs = calls.flat_map(|batch| self.tablets.iter().map(move |tablet| (batch, *tablet)));
        let is_other =
            |(it, tablet): &(&Batch, NodeId)| id(it.tablet) == id(*tablet) && (it.is_forgotten || it.tablet != *tablet);
        let (batch, tablet) = self.rng.choice(Vec::from_iter(pairs.filter(is_other)))?;
        self.record_copy(batch.clone(), tablet)
    }

    /// A failure is saved before and after a restore. An order disposes of another, and the next tries to release the part.
    pub(super) fn release_past_a_copied_failure(&mut self) -> Option<()> {
        let (tablet, plant) = (self.awake(self.tablets.clone())?, self.awake(self.plants.clone())?);
        let (put_back, part) = (self.take_image(tablet), "copied");
        let failure = self.failure(part);
        self.record_new(tablet, vec![failure], Vec::new());
        let batch = self.work.calls.last().filter(|it| it.has_key)?.clone();
        self.converge();
        put_back(self);
        self.finish_agenda();
        self.record_copy(batch, tablet)?;
        let other = json!({"kind": "flag", "part": part, "code": "dent", "text": "seen", "ref": "other"});
        self.record_new(tablet, vec![other], Vec::new());
        self.converge();
        let dispose = json!({"kind": "dispose", "part": part, "finding": "other", "verdict": "use-as-is"});
        self.order_as_is(plant, json!({"steps": [dispose]}));
        self.converge();
        self.order_release(plant, part);
        self.check.tally.add("releases tried against a copied failure", 1);
        Some(())
    }

    pub(super) fn record_copy(&mut self, batch: Batch, tablet: NodeId) -> Option<()> {
        let batch = Batch { tablet, ids: None, is_forgotten: false, ..batch };
        self.awake([tablet])?;
        self.check.allow_copy_of_call(batch.number);
        self.work.calls.push(batch);
        self.send_batch(self.work.calls.len() - 1);
        Some(())
    }

    fn send_batch(&mut self, index: usize) {
        let Batch { tablet, number, patches, photos, ids, has_key, .. } = self.work.calls[index].clone();
        let (key, has_copies) = (number.to_string(), self.check.may_have_copies(number));
        let lines: String = patches.iter().map(|patch| format!("{patch}\n")).collect();
        let answer = self.world.record_with_key(tablet, &lines, has_key.then_some(&*key));
        tracing::info!("{tablet} records call {key} of {} bytes: {:?}", lines.len(), answer.as_ref().map(|it| &it.ids));
        let mut gone = patches.iter().filter(|patch| self.check.has_let_go_of(tablet, part_of(patch))).peekable();
        let (has_gone, changes_gone) =
            (gone.peek().is_some(), gone.any(|it| it["kind"] == "correct" || it["kind"] == "untag"));
        let recorded = match (answer, ids) {
            (Err(error), None) if changes_gone && error.kind() == Code::Deferred => {
                self.work.calls[index].is_forgotten = true;
                return self.check.tally.add("budgets: corrections and untags refused", 1);
            }
            (Ok(again), _) if has_gone && patches.len() > 4 && again.repeated && again.ids.is_empty() => {
                return self.check.tally.add("budgets: repeats answered with no ids", 1);
            }
            // It knows of a copy from another disk, and has not fetched all of that.
            (Err(error), _) if has_copies => return self.check.check_error(tablet, &error, &[Code::BasisNotHeld]),
            (Err(error), _) => return self.check.check_error(tablet, &error, &[]),
            (Ok(again), Some(ids)) => {
                return demand!("P8", again.ids == ids || has_copies, "call {key} got other ids");
            }
            (Ok(recorded), None) => recorded,
        };
        let earlier = self.work.calls.iter().filter(|it| it.number == number).flat_map(|it| it.ids.iter().flatten());
        let given = Vec::from_iter(earlier.copied().filter(|id| self.check.has_logged(tablet, &[*id])));
        let with_photos = patches.iter().zip(&recorded.ids).filter(|(patch, _)| patch["attachment"].is_object());
        let photos = photos.into_iter().zip(with_photos).filter(|(_, (_, id))| !given.contains(id));
        let mut saved = Saved { patches: Vec::new(), photos: photos.map(|(photo, _)| photo).collect() };
        for (at, (patch, id)) in patches.iter().zip(recorded.ids.iter().copied()).enumerate() {
            let part = part_of(patch).to_owned();
            if patch["kind"] == "flag" || patch["verdict"] == "fail" {
                let place = patches[..at].iter().filter(|it| part_of(it) == part).count();
                self.check.add_failure(id, &part, (number, place), patch["ref"].as_str().map(str::to_owned));
            }
            patch["gauge"].as_str().inspect(|gauge| self.check.recalls.add_measurement(id, gauge));
            // A result's checker knows only the corrections that come with it.
            let is_of_a_result = patch["characteristic"].as_str().is_some_and(|name| name.starts_with(OF_RESULTS));
            self.work.measurements.extend((patch["kind"] == "measure" && !is_of_a_result).then(|| (part.clone(), id)));
            // It may have answered with the ids that another disk gave, which are then that disk's to deliver.
            saved.patches.extend((!given.contains(&id)).then_some((part, id)));
        }
        self.check.on_saved(tablet, saved);
        self.work.calls[index].ids = Some(recorded.ids);
        self.look_at(tablet);
        self.maybe_strike(tablet);
    }
}
