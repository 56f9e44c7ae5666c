//! The JSON that users send: patches as JSON Lines, and orders.

mod failure;
mod heard;
mod loading;
mod object;
mod order;
mod patch;
mod plan;
mod seen;
mod stamp;
mod ties;
mod timing;
mod verdict;
mod warning;

pub(crate) use heard::second;
pub use heard::{Heard, News, TurningPoint};
pub use loading::Bearing;
pub use order::Order;
pub use patch::{Draft, instant, parse_patches};
pub use seen::{mark_as_keyed, mark_as_loaded, seen_for};
pub use stamp::{PEOPLE, SigningRequest, as_text, check_role, check_sound, from_text, stamp_json};
pub use timing::meet_recalls;
pub use verdict::{Concern, Verdict, Verdicts};
pub use warning::Warning;

/// Why input was refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{place}: {cause}")]
pub struct BadInput {
    pub place: Place,
    pub cause: String,
    /// It is past a stated limit, rather than malformed.
    pub too_large: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Place {
    /// Counted from 1, with blank lines.
    Line(usize),
    /// An index into an order's `steps`.
    Step(usize),
    Order,
    /// A call for stamps to sign.
    Request,
}

impl std::fmt::Display for Place {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Place::Line(line) => write!(f, "line {line}"),
            Place::Step(index) => write!(f, "steps[{index}]"),
            Place::Order => f.write_str("order"),
            Place::Request => f.write_str("the body"),
        }
    }
}

/// A [`BadInput`] whose place the caller knows.
#[derive(Debug)]
struct Fault {
    cause: String,
    too_large: bool,
}

impl Fault {
    fn too_large(cause: String) -> Self {
        Fault { cause, too_large: true }
    }

    fn within(self, what: impl std::fmt::Display) -> Self {
        Fault { cause: format!("{what}: {}", self.cause), ..self }
    }

    fn at(self, place: Place) -> BadInput {
        BadInput { place, cause: self.cause, too_large: self.too_large }
    }
}

impl<T: Into<String>> From<T> for Fault {
    fn from(cause: T) -> Self {
        Fault { cause: cause.into(), too_large: false }
    }
}

fn without_byte_order_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes)
}
