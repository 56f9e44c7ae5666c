//! Errors and warnings, which name a file and a line.

use std::fmt::Display;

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
    /// The lines that plainly tell of a failure, ascending. A refused file stops none of their parts.
    pub failing: Vec<usize>,
}

impl Error {
    pub(crate) fn new(cause: impl Display) -> Self {
        Self { file: String::new(), line: None, cause: cause.to_string(), failing: Vec::new() }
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
    let more = match rows.len() {
        0 => return String::new(),
        1..=MAX_NAMED_ROWS => String::new(),
        count => format!(" and {} more", count - MAX_NAMED_ROWS),
    };
    let named = Vec::from_iter(rows.take(MAX_NAMED_ROWS)).join(", ");
    format!("these rows fail: {named}{more}. Their parts are not stopped until the file is loaded. ")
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
