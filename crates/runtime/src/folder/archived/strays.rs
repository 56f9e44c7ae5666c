//! Finding the lines of eras that no certificate leads to, and getting their history back.

use super::{Archived, Found, failed};
use crate::folder::{Report, suffix_file};
use crate::{Code, Error, Result};
use std::io::{Seek, Write};
use twinlaw_archive::{EraId, Manifest, Record};
use twinlaw_history::Hash;
use twinlaw_laws::RECALLS;

/// The last era of a line that no certificate leads to, and that has history which the certified lines lack.
pub struct StrayLine {
    pub tip: EraId,
    /// If not, it goes on from a certified era that nothing else follows, as each era does until it is attested.
    pub is_fork: bool,
    /// A line that is no fork has all its history. Two plants may write an era at once, and the next era then makes up for it.
    pub is_covered: bool,
}

impl std::fmt::Display for StrayLine {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (which, EraId { number, manifest }) = (if self.is_fork { "rival" } else { "later" }, self.tip);
        write!(
            f,
            "a {which} line of eras with no certificate, which ends at era {number} with the manifest {manifest}, has history \
             that the latest era lacks"
        )
    }
}

impl Archived {
    /// It lists every object, and reads one byte of each.
    pub fn stray_lines(&self, report: Report<'_>) -> Result<Vec<StrayLine>> {
        self.find_stray_lines(report).map_err(failed)
    }

    fn find_stray_lines(&self, report: Report<'_>) -> Found<Vec<StrayLine>> {
        let certified = self.records.iter().flatten().flat_map(Record::tips).map(|it| it.era);
        let certified = Vec::from_iter([EraId::from(&self.latest)].into_iter().chain(certified));
        let report = |done, total| report("listing objects", done, total);
        let (latest, mut lines) = (self.archive.line(&self.latest), Vec::new());
        // A line is taken for an unmerged fork unless the objects that would show otherwise can be read.
        let is_shown = |found| Found::Ok(twinlaw_archive::Error::unless_lost(found)? == Some(true));
        for tip in self.archive.stray_tips(self.latest.fleet(), &certified, report)? {
            let line = self.archive.line(&self.archive.manifest(tip.manifest)?);
            if !is_shown(latest.has_merged(&line))? {
                lines.push((!is_shown(line.has((&self.latest).into()))?, line));
            }
        }
        let mut strays = Vec::new();
        for (is_fork, line) in &lines {
            let mut is_covered = false;
            for (_, later) in lines.iter().filter(|(is_other_fork, _)| *is_fork && !is_other_fork) {
                is_covered = is_covered || is_shown(later.has_merged(line))?;
            }
            strays.push(StrayLine { tip: line.tip().into(), is_fork: *is_fork, is_covered });
        }
        Ok(strays)
    }

    /// Whether an export with these lanes must not go without that line. A running fleet nearly always has a line that is no fork, so such a line
    /// matters only if it adds a decree, or adds to the recalls or to one of those lanes.
    pub fn is_needed_for(&self, line: &StrayLine, lanes: &[&str]) -> Result<bool> {
        if line.is_fork {
            return Ok(true);
        }
        let tip = self.uncertified(line.tip.manifest)?;
        let (later, latest) = (self.archive.line(&tip), self.archive.line(&self.latest));
        for lane in lanes.iter().chain(&[RECALLS]) {
            if later.pages_of(lane).map_err(failed)? > latest.pages_of(lane).map_err(failed)? {
                return Ok(true);
            }
        }
        Ok(tip.standing().decrees.len() > self.latest.standing().decrees.len())
    }

    /// Nothing vouches for this manifest, so each pack that it leads to must be checked as a peer's is.
    pub(super) fn uncertified(&self, manifest: Hash) -> Result<Manifest> {
        let tip = self.archive.manifest(manifest).map_err(failed)?;
        match tip.fleet() == self.latest.fleet() {
            true => Ok(tip),
            false => Err(Error::new(Code::BadInput, format!("the manifest {manifest} is of another fleet"))),
        }
    }

    /// Fills an empty file for `twinlaw receive` with the eras of a line since it parted from the latest.
    pub fn rescue(&self, manifest: Hash, file: impl Write + Seek) -> Result<u64> {
        let tip = self.uncertified(manifest)?;
        let shared = self.archive.line(&self.latest).shared_with((&tip).into()).map_err(failed)?;
        if shared == tip.era() {
            return Err(Error::new(Code::BadInput, format!("the latest era already follows the manifest {manifest}")));
        }
        suffix_file::fill(file, "", |file| {
            let (line, mut suffix_bytes) = (self.archive.line(&tip), 0);
            for number in shared + 1..=tip.era() {
                for pack in self.archive.volume(&line.era(number).map_err(failed)?) {
                    let pack = pack.map_err(failed)?;
                    let framed = [&(pack.len() as u32).to_be_bytes()[..], &pack].concat();
                    file.write_all(&framed).map_err(twinlaw_store::Error::from)?;
                    suffix_bytes += framed.len() as u64;
                }
            }
            Ok(suffix_bytes)
        })
    }
}
