//! Whether a file is one that a part's patches were loaded from.

use super::entries::quote;
use super::{Report, counted};
use crate::View;
use sha2::{Digest, Sha256};
use twinlaw_history::Hash;
use twinlaw_laws::Original;

impl View<'_> {
    /// Whether a tablet signed this very file's hash for the part, and a report that says which loads have it.
    pub fn check_original(&self, file: &[u8]) -> (bool, String) {
        let (sha256, mut report) = (Hash(Sha256::digest(file).into()), Report::default());
        let (own, others): (Vec<_>, Vec<_>) =
            twinlaw_laws::originals(&self.lane).into_iter().partition(|it| it.sha256 == sha256);
        let verb = if own.is_empty() { "is not" } else { "is" };
        report.line(format_args!("The file with SHA-256 {sha256} {verb} an original of part {:?}.", self.part));
        report.list("Its loads", own.len() as u64, own.iter().map(|it| self.tell_load(it)));
        if own.is_empty() {
            let told = others.iter().map(|it| format!("{}\nSHA-256 {}", self.tell_load(it), it.sha256));
            report.list("The part's loads", others.len() as u64, told);
        }
        (!own.is_empty(), report.0)
    }

    fn tell_load(&self, load: &Original) -> String {
        let (name, writer) = (quote(&load.name), self.dossier.name_of(load.writer).escape_debug());
        let options = if load.options.is_empty() { "no option".to_owned() } else { quote(&load.options) };
        let patches = counted(load.patches, "patch", "patches");
        format!("{name}, loaded on {writer} at {} with {options}, saved {patches} (entry {:.12})", load.at, load.note)
    }
}
