//! The laws, from outside: an example of each rule, and properties of seeded random histories.

mod assemblies;
mod calls;
mod corrections;
mod doubts;
mod fields;
mod findings;
mod graphs;
mod input;
mod merging;
mod model;
mod orders;
mod output;
mod properties;
mod recalls;
mod receipts;
mod releases;
mod results;
mod rows;
mod sight;
mod stamps;

use serde_json::{Value, json};
use twinlaw_history::entry::Reason;
use twinlaw_history::{EntryId, WriterId};
use twinlaw_laws::testing::Site;
use twinlaw_laws::{Answer, Laws, Status};

/// The part that an example is about, unless it names another.
const P: &str = "P";

fn site(id: u8) -> Site {
    Site::new(WriterId([id; 32]))
}

/// Another writer that holds what `site` does.
fn peer(site: &Site, id: u8) -> Site {
    let mut peer = site.clone();
    peer.writer = WriterId([id; 32]);
    peer
}

/// A site that holds what `site` does, and has not been upgraded.
fn by_laws_1(site: &Site) -> Site {
    by_laws(Laws::One, site)
}

fn by_laws(laws: Laws, site: &Site) -> Site {
    let mut old = Site::new(site.writer);
    old.laws = laws;
    old.learn(site);
    old
}

fn about_p(mut value: Value) -> Value {
    value.as_object_mut().unwrap().entry("part").or_insert(P.into());
    value
}

fn order_json(key: &str, steps: impl IntoIterator<Item = Value>) -> String {
    json!({"key": key, "by": "quality", "steps": steps.into_iter().map(about_p).collect::<Vec<_>>()}).to_string()
}

/// C1 must be from 1 to `upper` mm.
fn revise(upper: &str) -> Value {
    let line = json!({"characteristic": "C1", "lower": "1", "upper": upper, "unit": "mm"});
    json!({"kind": "revise", "revision": upper, "characteristics": [line]})
}

fn measure(value: &str) -> Value {
    json!({"kind": "measure", "characteristic": "C1", "value": value})
}

fn release() -> Value {
    json!({"kind": "release"})
}

fn hold(reference: &str) -> Value {
    json!({"kind": "hold", "ref": reference, "text": "wait"})
}

fn dispose(finding: impl ToString, verdict: &str) -> Value {
    json!({"kind": "dispose", "finding": finding.to_string(), "verdict": verdict})
}

fn with(mut value: Value, key: &str, field: impl Into<Value>) -> Value {
    value[key] = field.into();
    value
}

/// Shorthand for examples, in which one site may write both patches and orders.
trait Work {
    fn patch(&mut self, patch: Value) -> EntryId;

    /// Submits an order with a new key.
    fn submit(&mut self, steps: impl IntoIterator<Item = Value>) -> Answer;

    #[track_caller]
    fn accept(&mut self, step: Value) {
        assert_eq!(self.submit([step]).rejection, None);
    }

    /// Returns what blocked it.
    #[track_caller]
    fn reject(&mut self, step: Value, reason: Reason) -> Vec<String> {
        let answer = self.submit([step]);
        assert_eq!(answer.reason(), Some(reason));
        answer.blocked_by()
    }

    /// Revises, measures and releases a part, and returns the measurement.
    fn make(&mut self, part: &str) -> EntryId {
        self.accept(with(revise("2"), "part", part));
        let id = self.patch(with(with(measure("1.5"), "gauge", "G"), "part", part));
        self.accept(with(release(), "part", part));
        id
    }

    fn open_findings(&self) -> Vec<EntryId>;
}

impl Work for Site {
    fn patch(&mut self, patch: Value) -> EntryId {
        self.record(&about_p(patch).to_string())[0]
    }

    fn submit(&mut self, steps: impl IntoIterator<Item = Value>) -> Answer {
        self.order(&order_json(&format!("{:.4}-{}", self.writer, self.log.len()), steps))
    }

    fn open_findings(&self) -> Vec<EntryId> {
        let reading = self.reading(P);
        reading["open_findings"]
            .as_array()
            .unwrap()
            .iter()
            .map(|finding| finding["id"].as_str().unwrap().parse().unwrap())
            .collect()
    }
}

/// A site with a revision of P.
fn revised() -> Site {
    let mut site = site(1);
    site.accept(revise("2"));
    site
}

/// The same, whose patches state no ties and no numbers.
fn revised_with_earlier_patches() -> Site {
    let mut site = revised();
    site.has_earlier_patches = true;
    site
}

/// A site with P released.
fn released() -> Site {
    let mut site = site(1);
    site.make(P);
    assert_eq!(site.status(P), Status::Released);
    site
}
