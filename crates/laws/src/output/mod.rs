//! The JSON that replay gives: readings, trails and graphs.

mod graph;
mod grounds;
mod json;
mod parsed;
mod reading;
mod stamps;
mod trail;
mod values;

pub use graph::graph;
pub use json::time_text;
pub use parsed::json_value;
pub use reading::reading;
pub use trail::{trail, trail_after, trail_lines};
