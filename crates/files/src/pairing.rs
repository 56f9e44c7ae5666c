//! Pairs each row of a file with the row that it was when the file was last loaded.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

use crate::earlier::Patch;

/// The name of a file that came on standard input.
const PIPED: &str = "stdin";

/// One line of a file, as far as it is about one part.
#[derive(Default)]
pub(crate) struct Row<'a> {
    pub own: Vec<Patch>,
    /// What the part has from the line where this one stands or stood, in any file.
    pub held: Vec<&'a Patch>,
    pub has_moved: bool,
}

pub(crate) fn has_the_name(held: &Patch, name: &str) -> bool {
    held.place().is_some_and(|it| [name, PIPED].contains(&it.file) || name == PIPED)
}

impl<'a> Row<'a> {
    pub fn has_values(&self) -> bool {
        self.own.iter().any(|patch| patch.kind() == "measure")
    }

    /// Those of `held` that this row gave. A line of several values is another line if any of them has changed.
    pub fn kept(&self) -> Vec<&'a Patch> {
        let is_kept = |held: &Patch| self.own.iter().any(|own| own.may_be(held) || !self.has_values() && own.is(held));
        let (kept, others): (Vec<&Patch>, Vec<&Patch>) = self.held.iter().partition(|held| is_kept(held));
        let has_changed = |own: &Patch| {
            own.kind() == "measure"
                && !kept.iter().any(|held| own.may_be(held))
                && others.iter().any(|held| own.is_of_the_same_sample(held))
        };
        if self.own.iter().any(has_changed) { Vec::new() } else { kept }
    }

    pub fn is_at_the_moment_of(&self, held: &Patch) -> bool {
        self.own.iter().any(|own| own.may_be(held) && own.is_at_the_moment_of(held))
    }
}

/// The rows of one part in the file `name`. Each stands on its old line, or else takes one that no other row has.
pub(crate) fn rows<'a>(own: &[Patch], held: &'a [Patch], name: &str) -> Vec<Row<'a>> {
    let mut rows = BTreeMap::<_, Row>::new();
    own.iter().for_each(|patch| rows.entry(patch.place().map(|it| it.line)).or_default().own.push(patch.clone()));
    let (mut lines, mut by_gist) = (HashMap::<_, Vec<&Patch>>::new(), HashMap::<_, VecDeque<&Patch>>::new());
    for (patch, place) in held.iter().filter_map(|patch| Some((patch, patch.place()?))) {
        rows.get_mut(&Some(place.line)).into_iter().for_each(|row| row.held.push(patch));
        lines.entry(patch.source.as_deref()).or_default().push(patch);
        // A patch with no `at` has the time at which it was recorded.
        let may_be_undated = place.time.is_none() && (patch.kind() != "measure" || own[0].instant().is_none());
        if may_be_undated && patch.instant().is_some() && has_the_name(patch, name) {
            by_gist.entry((patch.gist(), None)).or_default().push_back(patch);
        }
        if patch.instant().is_some() || has_the_name(patch, name) || own[0].adds_a_gauge_to(patch) {
            by_gist.entry((patch.gist(), patch.instant())).or_default().push_back(patch);
        }
    }
    let mut taken: HashSet<*const Patch> = rows.values().flat_map(Row::kept).map(std::ptr::from_ref).collect();
    for row in rows.values_mut().filter(|row| row.kept().is_empty()) {
        let first = row.own.iter().find(|it| it.kind() == "measure").unwrap_or(&row.own[0]);
        let gist = own[own.partition_point(|it| it.line < first.line)].gist();
        let moved = [first.instant(), None].into_iter().find_map(|instant| {
            let alike = by_gist.get_mut(&(gist, instant))?;
            while alike.front().is_some_and(|it| taken.contains(&std::ptr::from_ref(*it))) {
                alike.pop_front();
            }
            let free = alike.iter().filter(|it| !taken.contains(&std::ptr::from_ref(**it)));
            let mut likely =
                free.filter(|it| has_the_name(it, name) || first.is_at_the_moment_of(it) || first.adds_a_gauge_to(it));
            likely.find_map(|it| {
                let held = lines[&it.source.as_deref()].clone();
                let numbered = |own: &Patch| held.iter().find_map(|it| own.numbered_as(it)).unwrap_or(own.clone());
                let own = row.own.iter().map(numbered).collect();
                Some(Row { own, held, has_moved: true }).filter(|row| !row.kept().is_empty())
            })
        });
        if let Some(moved) = moved {
            taken.extend(moved.kept().into_iter().map(std::ptr::from_ref));
            *row = moved;
        }
    }
    rows.into_values().collect()
}
