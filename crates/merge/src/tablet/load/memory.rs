//! What a tablet remembers of the files that it has loaded.
//!
//! It keeps a few memos for each load, however many rows that had. They are written with the load's patches and are kept
//! like those of idempotency keys. A memo never changes, and its name is a stored format.

use super::logs::TextId;
use crate::tablet::keys::Memo;
use crate::tablet::unsealed::Unsealed;
use sha2::{Digest, Sha256};
use twinlaw_history::entry::Time;
use twinlaw_history::{Hash, KeyId, Nonce};
use twinlaw_replica::Result;
use twinlaw_store::Snapshot;

/// How much of a line may have been written when its file was loaded.
const HALF_LINE_BYTES_MAX: usize = 4096;

/// One file through all its loads, as it grows or is corrected. It is named by its first load.
pub(super) type Log = Nonce;

/// The content of each memo.
#[derive(Debug, Clone, Copy)]
pub(super) struct Loaded {
    pub log: Log,
    pub at: Time,
    /// Each of its rows with no time of day was known to be harmless. The plans that showed it may be let go of.
    pub was_harmless: bool,
}

impl Loaded {
    pub fn to_memo(self) -> Memo {
        let content = [&self.log[..], &self.at.unix_ms().to_be_bytes(), &[self.was_harmless.into()], &[0; 15]].concat();
        Memo { content: Hash(content.try_into().expect("these are 32 bytes")), ..Memo::default() }
    }

    fn of_memo(Memo { content: Hash(content), .. }: Memo) -> Loaded {
        let eight = |from: usize| *content[from..].first_chunk().expect("8 of 32 bytes");
        Loaded {
            log: eight(0),
            at: Time::saturating_from_unix_ms(i64::from_be_bytes(eight(8))),
            was_harmless: content[16] == 1,
        }
    }
}

/// A name for some facts, each of a fixed length but the last.
pub(super) fn name(kind: &str, facts: &[&[u8]]) -> KeyId {
    let start = Sha256::new().chain_update(b"twinlaw load\0").chain_update(kind).chain_update([0]);
    KeyId(facts.iter().fold(start, |hash, fact| hash.chain_update(fact)).finalize().into())
}

/// The hashes of a text, and of the rows that it was read as.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Print {
    pub text: [u8; 32],
    pub rows: [u8; 32],
}

impl Print {
    pub fn text_id(&self) -> TextId {
        *self.text.first_chunk().expect("8 of 32 bytes")
    }

    pub fn name(&self, kind: &str, further: &[u8]) -> KeyId {
        name(kind, &[&self.text, &self.rows, further])
    }
}

/// The start of a file that is the whole text of a loaded one.
#[derive(Debug, Clone, Copy)]
pub(super) struct Start {
    pub last_line: usize,
    pub loaded: Loaded,
}

/// What the memos say of a file.
#[derive(Debug, Default)]
pub(super) struct Known {
    pub print: Print,
    /// The longest start that was loaded.
    pub text: Option<Start>,
    /// The longest that was also read as the same rows.
    pub rows: Option<Start>,
    /// The starts that are longer than that, from the shortest.
    pub longer: Vec<TextId>,
    /// The start in `rows` is the whole file.
    pub is_whole: bool,
    /// And it has not been written since.
    pub is_unwritten: bool,
    /// The memos that a load of it leaves.
    pub names: Vec<KeyId>,
}

#[derive(Clone, Copy)]
pub(super) struct Memory<'a> {
    pub unsealed: &'a Unsealed,
    pub snapshot: &'a Snapshot,
}

impl Memory<'_> {
    pub fn get(&self, name: KeyId) -> Result<Option<Loaded>> {
        Ok(Memo::find(name, self.unsealed, self.snapshot)?.map(Loaded::of_memo))
    }

    pub fn name_of_load(nonce: &Nonce) -> KeyId {
        name("load", &[nonce])
    }

    /// None if another tablet made the load, or a life of this one that a restore has taken.
    pub fn load(&self, nonce: &Nonce) -> Result<Option<Loaded>> {
        self.get(Self::name_of_load(nonce))
    }

    /// Looks up each start of a text. `rows` has the line and the bytes of each thing that was read from it, by line.
    pub fn look_up(&self, text: &str, rows: &[(usize, Vec<u8>)], written_at_ns: Option<i64>) -> Result<Known> {
        // A spreadsheet saves an empty row as its separators.
        let says_anything = |line: &str| line.contains(|c: char| !c.is_whitespace() && c != ',' && c != ';');
        let mut lines = (1..).zip(text.split_inclusive('\n')).filter(|(_, line)| says_anything(line)).peekable();
        let (mut of_text, mut of_rows, mut rows) = (Sha256::new(), Sha256::new(), rows.iter().peekable());
        let (mut known, mut above) = (Known::default(), None::<KeyId>);
        while let Some((number, whole_line)) = lines.next() {
            let line = whole_line.trim_end_matches('\n');
            if let Some(above) = above.filter(|_| line == whole_line) {
                known.names.push(above);
            }
            if above.map(|above| self.get(above)).transpose()?.flatten().is_some() {
                let start = self.half_written(&of_text, line)?.map(|loaded| Start { last_line: number, loaded });
                known.text = start.or(known.text);
            }
            of_text.update(line);
            of_text.update("\n");
            let last_line = if lines.peek().is_some() { number } else { usize::MAX };
            while let Some((_, row)) = rows.next_if(|(line, _)| *line <= last_line) {
                of_rows.update(row);
            }
            known.print.text = of_text.clone().finalize().into();
            if let Some(loaded) = self.get(name("text", &[&known.print.text]))? {
                let print = Print { rows: of_rows.clone().finalize().into(), ..known.print };
                known.text = Some(Start { last_line, loaded });
                known.rows =
                    self.get(print.name("rows", &[]))?.map(|loaded| Start { last_line, loaded }).or(known.rows);
            }
            known.longer.push(known.print.text_id());
            if known.rows.is_some_and(|start| start.last_line == last_line) {
                known.longer.clear();
            }
            above = Some(name("above an unended line", &[&known.print.text]));
        }
        known.print.rows = of_rows.finalize().into();
        let written = written_at_ns.map(|at_ns| known.print.name("written", &at_ns.to_be_bytes()));
        known.is_whole = known.rows.is_some_and(|start| start.last_line == usize::MAX);
        known.is_unwritten = written.map(|name| self.get(name)).transpose()?.flatten().is_some();
        known.names.extend([name("text", &[&known.print.text]), known.print.name("rows", &[])]);
        known.names.extend(written);
        Ok(known)
    }

    /// The load of a text that had the lines in `above`, and then ended inside `line`.
    fn half_written(&self, above: &Sha256, line: &str) -> Result<Option<Loaded>> {
        let (mut hash, mut found) = (above.clone(), None);
        for byte in line.bytes().take(HALF_LINE_BYTES_MAX) {
            hash.update([byte]);
            found = self.get(name("text", &[&hash.clone().chain_update("\n").finalize()]))?.or(found);
        }
        Ok(found)
    }
}
