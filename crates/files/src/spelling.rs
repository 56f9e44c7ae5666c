//! The laws compare units letter by letter, and files spell them in many ways.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use crate::earlier::Patch;
use crate::sheet::json;
use crate::words::usual_spelling;
use crate::{Histories, Patches};

impl Patches {
    /// Spells each unit of a converted file as its part's plan does, as in `°` for `deg`. The keys stay as they are.
    pub fn spell_units_as_planned<H: Histories>(&mut self, histories: &H) -> Result<(), H::Error> {
        if !self.is_converted {
            return Ok(());
        }
        let (mut plans, mut out) = (HashMap::new(), String::new());
        for line in self.json_lines.split_inclusive('\n') {
            let patch = line.contains("\"unit\":").then(|| Patch::parse(line)).flatten();
            let Some((patch, own)) = patch.as_ref().and_then(|it| Some((it, it.unit()?))) else {
                out += line;
                continue;
            };
            let units = match plans.entry(patch.part.clone()) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(planned_units(&histories.reading(&patch.part)?)),
            };
            let planned = patch.characteristic().and_then(|name| units.get(name)).map(String::as_str);
            let unit = planned.filter(|planned| usual_spelling(planned) == usual_spelling(own)).unwrap_or(own);
            out += &line.replace(&format!("\"unit\":{}", json(&own)), &format!("\"unit\":{}", json(&unit)));
        }
        self.json_lines = out;
        Ok(())
    }
}

/// By characteristic.
fn planned_units(reading: &serde_json::Value) -> HashMap<String, String> {
    let revisions = reading["revisions"].as_array().into_iter().flatten();
    let lines = revisions.filter_map(|revision| revision["characteristics"].as_array()).flatten();
    lines.filter_map(|line| Some((line["characteristic"].as_str()?.into(), line["unit"].as_str()?.into()))).collect()
}
