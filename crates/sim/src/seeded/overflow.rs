//! Work in amounts that pass the caps on batches and lists, so that what does not fit must come in a later round.

use super::Run;
use crate::NodeId;
use serde_json::json;
use twinlaw_history::{Domain, PhotoId};
use twinlaw_runtime::Roles;

/// Just past the caps that small things can reach.
const AMOUNTS: [usize; 5] = [9, 33, 70, 130, 260];

impl Run {
    pub(super) fn overflow(&mut self) -> Option<()> {
        let (tablet, plant) = (self.awake(self.tablets.clone())?, self.awake(self.plants.clone())?);
        self.shape.overflows = self.shape.overflows.checked_sub(1)?;
        let amount = self.pick(&AMOUNTS)?;
        match self.rng.u8(..4) {
            0 => (0..amount).try_for_each(|_| self.seal_a_shift(tablet))?,
            1 => self.record_on_many_parts(tablet, amount)?,
            2 => self.record_photos(tablet, amount),
            _ => (0..amount).for_each(|_| {
                let step = json!({"kind": "hold", "part": self.draw_part(), "ref": "H", "text": "wait"});
                self.order_new(plant, vec![step]);
            }),
        }
        Some(())
    }

    fn seal_a_shift(&mut self, tablet: NodeId) -> Option<()> {
        let patch = json!({"kind": "count", "part": self.draw_part(), "counter": "t0", "delta": 1});
        self.record_new(tablet, vec![patch], Vec::new());
        self.awake([tablet])?;
        let sealed = self.world.directly(tablet, |world| world.replica(tablet).as_tablet().seal(Vec::new()));
        self.look_at(tablet);
        sealed.inspect_err(|error| self.check.check_error(tablet, error, &[])).ok()?;
        self.awake([tablet]).map(drop)
    }

    /// Some tablet then follows them all, or all but the first, so that its slice begins inside the pack.
    fn record_on_many_parts(&mut self, tablet: NodeId, amount: usize) -> Option<()> {
        let parts = Vec::from_iter((0..amount).map(|index| format!("M{index}")));
        let patches = parts.iter().map(|part| self.failure(part)).collect();
        self.record_new(tablet, patches, Vec::new());
        let reader = self.awake(self.tablets.clone())?;
        self.follow_too(reader, parts.into_iter().skip(self.progress % 2))
    }

    fn record_photos(&mut self, tablet: NodeId, amount: usize) {
        let photograph = |_| {
            let (bytes, base64) = self.noise(8);
            let attachment = json!({"name": "view.jpg", "type": "image/jpeg", "base64": base64});
            let patch = json!({"kind": "note", "part": self.draw_part(), "text": "see", "attachment": attachment});
            (patch, PhotoId(Domain::Photo.hash(&bytes)))
        };
        let (patches, photos) = (0..amount).map(photograph).unzip();
        self.record_new(tablet, patches, photos);
    }
}
