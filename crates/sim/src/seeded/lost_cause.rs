//! Faults that are aimed at the only copy of a cause. Those that are drawn one by one seldom meet in the right moment.

use super::Run;
use serde_json::json;
use twinlaw_runtime::Contents;

/// Long enough for a plant to take the others to be out of reach, and to build on what they lack.
const CUT_MS: u64 = 4_000;
/// Long enough to tempt the others to give up on a plant.
const LONG_AWAY_MS: u64 = 700_000;

impl Run {
    /// A plant loses its disk just as it answers an order, whose tick has got to its keepers ahead of a cause.
    pub(super) fn lose_cause(&mut self) -> Option<()> {
        let (plant, source) = (self.awake(self.plants.clone())?, self.awake(self.world.nodes())?);
        let others: Vec<_> = self.plants.iter().copied().filter(|it| ![plant, source].contains(it)).collect();
        if source == plant || others.is_empty() {
            return None;
        }
        let (part, timing) = (self.draw_part(), self.world.timing);
        let hold = json!({"kind": "hold", "part": part, "ref": "H", "text": "wait"});
        let heard_ms = self.rng.u64(..6 * (timing.latency_ms + timing.jitter_ms + timing.job_ms));
        tracing::info!("{plant} is to build on {source} in {part}");
        let away_ms = CUT_MS + self.draw_outage_ms();
        self.cut_off(source, &others, away_ms);
        if self.plants.contains(&source) {
            self.order_new(source, vec![hold.clone()]);
        } else {
            self.cut_off(plant, &others, CUT_MS);
            let patches = self.bulk(&part);
            self.record_new(source, patches, Vec::new());
            self.awake([source])?;
            self.sync(source, plant);
        }
        let delay_ms = heard_ms + if self.plants.contains(&source) { 0 } else { CUT_MS };
        let victims = if self.rng.bool() { vec![plant, source] } else { vec![plant] };
        self.later(delay_ms, move |run| {
            run.cut_off(source, &[plant], away_ms - CUT_MS);
            run.faults.marked.insert(plant, victims);
            run.order_new(plant, vec![hold]);
        });
        Some(())
    }

    /// A tablet reads one side of an order, and of another tablet's shift, at a plant that is cut off. That plant then
    /// loses its disk or stays away, and the tablet takes what it has to another.
    pub(super) fn lose_lane(&mut self) -> Option<()> {
        let (source, other) = (self.awake(self.plants.clone())?, self.pick(&self.plants.clone())?);
        let (reader, writer) = (self.awake(self.tablets.clone())?, self.awake(self.tablets.clone())?);
        if source == other {
            return None;
        }
        let [read, unread] = ["L", "U"].map(|prefix| format!("{prefix}{}", self.progress));
        let stays_ms = if self.one_in(8) { LONG_AWAY_MS } else { self.draw_outage_ms() };
        tracing::info!("{reader} is to read {read} at {source}, and to take it to {other}");
        self.cut_off(source, &self.plants.clone(), 3 * CUT_MS + stays_ms);
        self.follow_too(reader, [read.clone()])?;
        if self.rng.bool() {
            let hold = |part| json!({"kind": "hold", "part": part, "ref": "H", "text": "wait"});
            self.order_new(source, vec![hold(&read), hold(&unread)]);
        }
        if self.rng.bool() && self.awake([writer]).is_some() {
            let patches = vec![self.failure(&read), self.failure(&unread)];
            self.record_new(writer, patches, Vec::new());
            self.sync_if_awake(writer, source);
        }
        self.later(CUT_MS, move |run| run.sync_if_awake(reader, source));
        self.later(3 * CUT_MS, move |run| {
            let wiped: Vec<_> = [source, writer].into_iter().filter(|it| *it != reader && run.rng.bool()).collect();
            wiped.into_iter().for_each(|node| run.lose_disk(node));
            if run.rng.bool() && run.awake([reader]).is_some() {
                let patches = vec![run.failure(&read), run.failure(&format!("{read}b"))];
                run.record_new(reader, patches, Vec::new());
            }
            run.sync_if_awake(reader, other);
        });
        Some(())
    }

    /// A plant that is cut off writes a tick on two parts, and a file takes it to another without its cause on one of them.
    /// A tablet builds on the other part, and then the first plant loses its disk.
    pub(super) fn strand_a_tick(&mut self) -> Option<()> {
        let (source, other) = (self.awake(self.plants.clone())?, self.pick(&self.plants.clone())?);
        let reader = self.awake(self.tablets.clone()).filter(|_| source != other)?;
        let [read, unread] = ["S", "U"].map(|prefix| format!("{prefix}{}", self.progress));
        let hold = |part: &str| json!({"kind": "hold", "part": part, "ref": "H", "text": "wait"});
        tracing::info!("{reader} is to build on {read} at {source}, whose tick is to be stranded at {other}");
        self.follow_too(reader, [read.clone()])?;
        self.cut_off(source, &self.plants.clone(), 3 * CUT_MS);
        self.order_new(source, vec![hold(&unread)]);
        self.later(CUT_MS / 2, move |run| {
            let Some(Ok(before)) = run.awake([source]).map(|_| run.world.fetching(source, |it| it.frontier())) else {
                return;
            };
            run.order_new(source, vec![hold(&read), hold(&unread)]);
            run.later(CUT_MS, move |run| {
                run.write_file(source, &Contents::Beyond(before)).inspect(|file| run.import_at(other, file));
                run.sync_if_awake(reader, source);
            });
            run.later(2 * CUT_MS, move |run| {
                run.lose_disk(source);
                if run.awake([reader]).is_some() {
                    let patches = vec![run.failure(&read)];
                    run.record_new(reader, patches, Vec::new());
                }
            });
        });
        Some(())
    }
}
