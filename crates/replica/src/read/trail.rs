//! A trail that is made a line at a time, since a long one is hundreds of megabytes.

use twinlaw_history::{Lane, Position};

type Lines<'a> = Box<dyn Iterator<Item = Vec<u8>> + Send + 'a>;

self_cell::self_cell!(
    struct LinesOfLane {
        owner: Lane,
        #[not_covariant]
        dependent: Lines,
    }
);

/// A trail's lines, each with its line feed. It holds no lock, and later entries do not change it.
pub struct Trail {
    lines: LinesOfLane,
    after: Option<Position>,
}

impl Trail {
    pub(super) fn new(lane: Lane, after: Option<Position>) -> Trail {
        Trail { lines: LinesOfLane::new(lane, |lane| Box::new(twinlaw_laws::trail_after(lane, after))), after }
    }

    /// The size of each of its lines, taken or not. It makes them again to find out.
    pub fn line_sizes(&self) -> impl Iterator<Item = usize> {
        twinlaw_laws::trail_after(self.lines.borrow_owner(), self.after).map(|line| line.len())
    }
}

impl Iterator for Trail {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        self.lines.with_dependent_mut(|_, lines| lines.next())
    }
}
