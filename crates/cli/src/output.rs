//! Everything that a command prints. Users' text passes through [`safe`], so it cannot steer a terminal or fake a line.

use anyhow::{Context, Result};
use serde_json::Value;
use std::fmt::Write as _;
use std::io::{self, BufRead, IsTerminal, Read, Write};
use std::path::Path;

/// Text wider than this does not widen its column for the other rows.
const COLUMN_CHARS_MAX: usize = 40;
/// Enough of an id for a person to tell it from others.
pub const SHORT_ID_CHARS: usize = 12;

#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct PipeClosed;

/// Writes control characters, and those that reorder or break a line, as JSON does: `\u001b`.
pub fn safe(text: &str) -> String {
    text.chars().fold(String::with_capacity(text.len()), |mut out, c| {
        if c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}') {
            let _ = write!(out, "\\u{:04x}", c as u32);
        } else {
            out.push(c);
        }
        out
    })
}

fn write(bytes: &[u8]) -> Result<()> {
    let mut out = io::stdout().lock();
    out.write_all(bytes).and_then(|()| out.flush()).map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => PipeClosed.into(),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    })
}

/// Prints lines for a person.
pub fn lines<T: AsRef<str>>(lines: impl IntoIterator<Item = T>) -> Result<()> {
    write(lines.into_iter().map(|line| safe(line.as_ref()) + "\n").collect::<String>().as_bytes())
}

/// Prints a remark on standard error. If that is closed, nobody is left to tell.
pub fn tell(remark: &str) {
    let _ = writeln!(io::stderr(), "{}", safe(remark));
}

pub fn warn<T: AsRef<str>>(warnings: impl IntoIterator<Item = T>) {
    warnings.into_iter().for_each(|warning| tell(&format!("warning: {}", warning.as_ref())));
}

/// Prints text for a program: these exact bytes, unless they go to a terminal.
pub fn exact(text: &str) -> Result<()> {
    if io::stdout().is_terminal() { lines(text.lines()) } else { write(text.as_bytes()) }
}

/// Whether `path` is a device, a pipe or a link, which is written to and never replaced.
pub fn is_stream(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|existing| !existing.is_file())
}

pub fn is_standard_output(path: &Path) -> bool {
    ["-", "/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"].iter().any(|name| path.as_os_str() == *name)
}

fn print_all(content: impl Read) -> Result<u64> {
    let (mut content, mut size) = (io::BufReader::with_capacity(1 << 16, content), 0);
    while let piece @ [_, ..] = content.fill_buf()? {
        write(piece)?;
        let len = piece.len();
        content.consume(len);
        size += len as u64;
    }
    Ok(size)
}

/// Writes a file that appears whole and durable, or leaves what was there. Returns its size. `-` is standard output.
pub fn save(path: &Path, mut content: impl Read) -> Result<u64> {
    if is_standard_output(path) {
        return print_all(content);
    }
    let mut saving = || {
        // What a link leads to is replaced like any other file, unless it is one that this process has open.
        let linked = path.canonicalize().ok().filter(|_| !path.starts_with("/dev") && !path.starts_with("/proc"));
        let path = linked.as_deref().unwrap_or(path);
        if is_stream(path) {
            // Behind /dev/fd/3 may be a file that the shell has opened to append.
            return Ok(io::copy(&mut content, &mut std::fs::File::options().append(true).create(true).open(path)?)?);
        }
        let path = std::path::absolute(path)?;
        let folder = path.parent().unwrap_or(&path);
        let ordinary = std::os::unix::fs::PermissionsExt::from_mode(0o666);
        let mut draft = tempfile::Builder::new().permissions(ordinary).tempfile_in(folder)?;
        let size = io::copy(&mut content, &mut draft)?;
        draft.as_file().sync_all()?;
        draft.persist(&path)?;
        twinlaw_runtime::folder::sync_folder(folder)?;
        anyhow::Ok(size)
    };
    saving().with_context(|| format!("cannot write {}", path.display()))
}

/// A JSON value as words: strings bare, lists joined, objects as `name=value`.
pub fn words(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        Value::Bool(yes) => if *yes { "yes" } else { "no" }.into(),
        Value::Number(number) => number.to_string(),
        Value::Array(items) => items.iter().map(words).collect::<Vec<_>>().join(", "),
        Value::Object(_) => fields(value, &[]),
    }
}

/// An object's fields as `name=value`, but for the empty ones and those in `except`.
pub fn fields(object: &Value, except: &[&str]) -> String {
    let shown = object.as_object().into_iter().flatten().filter(|(name, _)| !except.contains(&name.as_str()));
    let field = |(name, value): (&String, &Value)| match (value, words(value)) {
        (_, text) if text.is_empty() => None,
        (Value::String(_), text) if text.contains([' ', '"']) => Some(format!("{name}={value}")),
        (Value::Array(_) | Value::Object(_), text) => Some(format!("{name}=[{text}]")),
        (_, text) => Some(format!("{name}={text}")),
    };
    shown.filter_map(field).collect::<Vec<_>>().join(" ")
}

pub fn short(id: &Value) -> String {
    words(id).chars().take(SHORT_ID_CHARS).collect()
}

/// The items of a JSON list; none for anything else.
pub fn items(list: &Value) -> &[Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}

/// "1 patch", "2 patches".
pub fn counted(count: u64, one: &str, many: &str) -> String {
    format!("{count} {}", if count == 1 { one } else { many })
}

pub fn size(bytes: u64) -> String {
    match bytes {
        0..10_000 => format!("{bytes} B"),
        10_000..10_000_000 => format!("{} kB", bytes / 1000),
        _ => format!("{} MB", bytes / 1_000_000),
    }
}

pub fn duration(ms: u64) -> String {
    match ms {
        0..2_000 => format!("{ms} ms"),
        2_000..120_000 => format!("{} s", ms / 1000),
        120_000..7_200_000 => format!("{} min", ms / 60_000),
        _ => format!("{} h", ms / 3_600_000),
    }
}

/// Lines up cells in columns.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> Vec<String> {
    let rows: Vec<_> = rows.into_iter().map(|row| row.map(|cell| safe(&cell))).collect();
    let width = |column: usize| {
        rows.iter().map(|row| row[column].chars().count()).filter(|chars| *chars <= COLUMN_CHARS_MAX).max()
    };
    let widths: [usize; N] = std::array::from_fn(|column| width(column).unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect()
}

/// A table of names and texts, without those whose text is empty.
pub fn facts<'a>(facts: impl IntoIterator<Item = (&'a str, String)>) -> Vec<String> {
    table(facts.into_iter().filter(|(_, text)| !text.is_empty()).map(|(name, text)| [name.into(), text]))
}

/// A title and indented lines, after a blank line; nothing if there are no lines.
pub fn section(title: &str, body: impl IntoIterator<Item = String>) -> Vec<String> {
    let body: Vec<_> = body.into_iter().map(|line| format!("  {line}")).collect();
    if body.is_empty() { body } else { [vec![String::new(), title.to_owned()], body].concat() }
}
