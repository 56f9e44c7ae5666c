//! A machine's log that grows, and is loaded whole each time. Each row is a call of its own to the checkers, which so
//! demand that no disk saves it twice and that it is never lost.

use super::Run;
use crate::NodeId;
use crate::check::{Saved, demand};
use serde_json::json;
use twinlaw_runtime::{Code, Mode};

#[derive(Default)]
pub(super) struct Log {
    part: String,
    text: String,
    /// Each row's number as a call.
    rows: Vec<usize>,
    /// How many of them a load at its own tablet has answered for.
    answered: usize,
    /// Its tablet has lost a disk, so rows of a text that it does not know may come back at any time.
    is_forgotten: bool,
}

impl Run {
    pub(super) fn load_log(&mut self) -> Option<()> {
        self.awake(self.tablets.clone()).and_then(|tablet| self.load_log_at(tablet))
    }

    fn load_log_at(&mut self, tablet: NodeId) -> Option<()> {
        let (part, new_rows) = (self.draw_part(), self.rng.usize(..3));
        let log = self.work.logs.entry(tablet).or_insert_with(|| Log { part, ..Log::default() });
        for _ in 0..new_rows {
            let number = self.check.number_call([&*log.part].into_iter());
            let row = json!({
                "kind": "measure", "part": log.part, "characteristic": format!("log of {tablet}"), "verdict": "pass",
                "by": number.to_string(), "at": "2020-03-02T07:00:01Z",
            });
            log.text += &format!("{row}\n");
            log.rows.push(number);
        }
        let (text, rows, is_forgotten) = (log.text.clone(), log.rows.len(), log.is_forgotten);
        let part = Some(log.part.clone()).filter(|_| rows > 0)?;
        let mut answer = self.world.load(tablet, "log.jsonl", &text, Mode::Plain);
        if let Some(refusal) = answer.as_ref().err().filter(|error| error.kind() == Code::MayBeRecorded) {
            demand!("loads", is_forgotten, "{tablet} refuses a log that has only grown: {refusal}");
            self.check.tally.add("logs refused after a lost disk", 1);
            answer = self.world.load(tablet, "log.jsonl", &text, Mode::OnlyNew);
        }
        let loaded = answer.inspect_err(|error| self.check.check_error(tablet, error, &[])).ok()?;
        self.work.logs.get_mut(&tablet)?.answered = rows;
        let saved = loaded.recorded.ids.len();
        tracing::info!("{tablet} loads a log of {rows} rows: {loaded:?}");
        demand!(
            "loads",
            saved >= new_rows && saved + loaded.left_out == rows,
            "{tablet} left out a new row of its log"
        );
        let patches = loaded.recorded.ids.into_iter().map(|id| (part.clone(), id)).collect();
        self.check.on_saved(tablet, Saved { patches, photos: Vec::new() });
        self.look_at(tablet);
        self.maybe_strike(tablet);
        if self.rng.usize(..3) == 0 {
            self.load_elsewhere(tablet);
        }
        let delay_ms = self.rng.u64(..20_000);
        self.later(delay_ms, move |run| _ = run.count_rows(tablet));
        Some(())
    }

    /// Another tablet loads this version of the log, whichever rows it has heard of.
    fn load_elsewhere(&mut self, owner: NodeId) -> Option<()> {
        let other = self.awake(self.tablets.clone()).filter(|other| *other != owner)?;
        let Log { part, text, rows, .. } = &self.work.logs[&owner];
        rows.iter().for_each(|row| self.check.allow_copy_of_call(*row));
        let answer = self.world.load(other, "log.jsonl", text, Mode::OnlyNew);
        let loaded = answer.inspect_err(|error| self.check.check_error(other, error, &[])).ok()?;
        let patches = loaded.recorded.ids.into_iter().map(|id| (part.clone(), id)).collect();
        self.check.on_saved(other, Saved { patches, photos: Vec::new() });
        self.look_at(other);
        Some(())
    }

    fn count_rows(&mut self, owner: NodeId) -> Option<()> {
        let (plant, Log { part, rows, .. }) = (self.awake(self.plants.clone())?, &self.work.logs[&owner]);
        let count = self.world.read(plant, part).ok()?["measurements"][format!("log of {owner}")]["count"].as_u64()?;
        demand!("loads", count <= rows.len() as u64, "{count} values count from {owner}'s log of {} rows", rows.len());
        Some(())
    }

    /// The rows of a load that failed may be on the disk until the next write, and so on a clone's for good.
    pub(super) fn on_log_cloned(&mut self, original: NodeId) {
        let Some(log) = self.work.logs.get(&original) else { return };
        log.rows[log.answered..].iter().for_each(|row| self.check.allow_copy_of_call(*row));
    }

    /// Each row counts once, however many disks have saved it.
    pub(super) fn count_all_rows(&mut self) {
        Vec::from_iter(self.work.logs.keys().copied()).into_iter().for_each(|owner| _ = self.count_rows(owner));
    }

    /// The tablet's next disk may lack any of its log's rows, and save them again.
    pub(super) fn forget_log(&mut self, tablet: NodeId) {
        let Some(log) = self.work.logs.get_mut(&tablet) else { return };
        log.rows.iter().for_each(|row| self.check.allow_copy_of_call(*row));
        log.is_forgotten = true;
        let delay_ms = self.rng.u64(..20_000);
        self.later(delay_ms, move |run| _ = run.awake([tablet]).and_then(|tablet| run.load_log_at(tablet)));
    }
}
