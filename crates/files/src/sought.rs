//! Sees to it that a recall finds a part by each lot, heat or the like that its file gives it.
//!
//! A patch has one text for a name, and a row with no result gives no patch. Whatever is left over gets a note of its own.

use foldhash::HashMap;

use crate::time::When;

/// A field's name and text.
pub(crate) type Mark = (&'static str, std::rc::Rc<str>);

/// Its line and its time.
type Row = (usize, Option<When>);

/// For each part and mark that no patch has, the first row that states it.
#[derive(Default)]
pub(crate) struct Sought(HashMap<(usize, Mark), Option<Row>>);

impl Sought {
    pub fn add(&mut self, part: usize, mark: &Mark, is_on_a_patch: bool, row: Row) {
        let first = self.0.entry((part, mark.clone())).or_insert(Some(row));
        *first = first.filter(|_| !is_on_a_patch);
    }

    /// Each with its line and its part, in the file's order.
    pub fn left_over(self) -> Vec<((usize, usize, Mark), Option<When>)> {
        let all =
            self.0.into_iter().filter_map(|((part, mark), row)| row.map(|(line, when)| ((line, part, mark), when)));
        let mut all = Vec::from_iter(all);
        all.sort_by(|a, b| a.0.cmp(&b.0));
        all
    }
}
