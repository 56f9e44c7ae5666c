//! Errors and warnings, which name a file and a line.

use std::fmt::Display;

use crate::Skimmed;

const MAX_WARNINGS: usize = 50;
const MAX_NAMED_ROWS: usize = 20;
const MAX_QUOTED_CHARS: usize = 80;

/// Why a file was refused.
#[derive(Debug, Clone, thiserror::Error)]
#[error("{}{}: {cause}", failing_rows(.file, .failing), place(.file, *.line))]
pub struct Error {
    pub file: String,
    /// Counted from 1. `None` if the cause is the file as a whole.
    pub line: Option<usize>,
    pub cause: String,
    /// The lines that plainly tell of a failure, ascending.
    pub failing: Vec<usize>,
    /// What a tablet needs in order to stop the parts that fail.
    pub skimmed: Option<Box<Skimmed>>,
}

impl Error {
    pub(crate) fn new(cause: impl Display) -> Self {
        Self { file: String::new(), line: None, cause: cause.to_string(), failing: Vec::new(), skimmed: None }
    }

    pub(crate) fn at(line: usize, cause: impl Display) -> Self {
        Self { line: Some(line), ..Self::new(cause) }
    }

    /// Names the file, unless the error already comes from another one.
    pub(crate) fn in_file(mut self, name: &str) -> Self {
        if self.file.is_empty() {
            self.file = name.to_owned();
        }
        self
    }
}

fn failing_rows(file: &str, lines: &[usize]) -> String {
    name_failing_rows(lines.iter().map(|line| format!("{file}:{line}")))
}

/// What a refusal starts with, if any rows fail.
pub fn name_failing_rows(rows: impl ExactSizeIterator<Item = String>) -> String {
    listed(rows).map(|rows| format!("these rows fail: {rows}. ")).unwrap_or_default()
}

/// The first of some names, and how many more there are. None if there are none.
pub fn listed(names: impl ExactSizeIterator<Item = String>) -> Option<String> {
    let more = match names.len() {
        0 => return None,
        1..=MAX_NAMED_ROWS => String::new(),
        count => format!(" and {} more", count - MAX_NAMED_ROWS),
    };
    Some(Vec::from_iter(names.take(MAX_NAMED_ROWS)).join(", ") + &more)
}

fn place(file: &str, line: Option<usize>) -> String {
    line.map_or_else(|| file.to_owned(), |line| format!("{file} line {line}"))
}

/// A file's text as it may stand in a message: short, and with control characters escaped.
pub(crate) fn quoted(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARS) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}

/// The end of a refusal that `--ignore` settles.
pub(crate) fn or_ignore(name: &str) -> String {
    format!("if it does not matter, give --ignore {}", quoted(name.trim()).trim_end_matches('.'))
}

#[derive(Default)]
pub(crate) struct Warnings {
    kept: Vec<(usize, String)>,
    dropped: usize,
}

impl Warnings {
    pub fn at(&mut self, line: usize, text: impl Display) {
        if self.kept.len() < MAX_WARNINGS {
            self.kept.push((line, text.to_string()));
        } else {
            self.dropped += 1;
        }
    }

    pub fn finish(self, file: &str) -> Vec<String> {
        let kept = self.kept.into_iter().map(|(line, text)| format!("{}: {text}", place(file, Some(line))));
        kept.chain((self.dropped > 0).then(|| format!("{file}: {} more warnings", self.dropped))).collect()
    }
}
