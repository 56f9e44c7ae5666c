//! Asks a tablet whether a serial that may be a list names a real part.

use crate::client::{Client, Problem};
use crate::output::{items, words};
use anyhow::Result;
use serde_json::Value;
use std::collections::HashSet;
use std::io::{BufRead, BufReader};
use std::path::Path;
use twinlaw_files::Patches;

struct Tablet {
    node: Client,
    /// The parts that it follows by name. To follow everything says nothing of any one name.
    followed: HashSet<String>,
}

impl Tablet {
    fn connect(data: &Path) -> Result<Self> {
        let node = Client::connect(data)?;
        let followed = items(&node.get("/v1/worklist")?.json()?["parts"]).iter().map(words).collect();
        Ok(Self { node, followed })
    }

    fn knows(&self, part: &str) -> Result<bool> {
        if self.followed.contains(part) {
            return Ok(true);
        }
        let is_gone = |it: &Problem| it.code == "deferred" && it.detail.starts_with("this tablet has let go of");
        let shown = self.node.post_json("/v1/trail", &serde_json::json!({ "part": part }));
        if shown.is_err_and(|error| error.downcast_ref().is_some_and(is_gone)) {
            return Ok(true);
        }
        let trail = match self.node.read_held("/v1/trail", part) {
            Err(error) if error.downcast_ref().is_some_and(|it: &Problem| it.code == "no-such-part") => {
                return Ok(false);
            }
            answer => answer?,
        };
        for line in BufReader::new(trail.reader()).lines() {
            if serde_json::from_str::<Value>(&line?)?["kind"] != "note" {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// With no tablet to ask, no part is known.
pub fn check(patches: &Patches, data: Option<&Path>) -> Result<()> {
    let mut tablet = None;
    patches.check_serials(|part| match (&mut tablet, data) {
        (_, None) => Ok(false),
        (tablet @ None, Some(data)) => tablet.insert(Tablet::connect(data)?).knows(part),
        (Some(tablet), _) => tablet.knows(part),
    })
}
