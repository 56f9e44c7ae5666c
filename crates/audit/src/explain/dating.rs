//! What plants learnt of a part after a time, and what nothing dates.

use super::narrator::Narrator;
use super::{LISTED_MAX, Report, time};
use crate::KnownAt;

impl KnownAt<'_> {
    pub fn report(&self) -> String {
        let (mut report, part, at) = (Report::default(), self.part, time(self.at.unix_ms()));
        let whole = |part| self.dossier.view(part, None).expect("it is one of the file's lanes");
        report.line(match &self.view {
            Some(view) => format!("As plants knew it at {at}, part {part:?} reads {}.", view.status()),
            None => format!("Nothing shows that a plant knew of part {part:?} at {at}."),
        });
        if self.dossier.claim.at_ms < self.at.unix_ms() {
            report.line(format_args!(
                "The export is from {}, and shows nothing after that.",
                time(self.dossier.claim.at_ms)
            ));
        }
        if self.later() + self.undated() > 0 {
            report.line(format_args!("With all that has come since, it reads {}.", whole(part).status()));
        }
        let mut lanes = Vec::from_iter(self.lanes.iter().filter(|(_, it)| it.later.len() + it.undated.len() > 0));
        lanes.sort_by_key(|(name, it)| (**name != part, it.undated.is_empty()));
        for (name, dating) in lanes.iter().take(LISTED_MAX) {
            let (view, of) =
                (whole(name), if **name == part { String::new() } else { format!(" of its component {name:?}") });
            let narrator = Narrator::new(&view);
            narrator.tell_all(
                &mut report,
                &format!("Undated entries{of}, which a plant may have had by then"),
                &dating.undated,
            );
            narrator.tell_all(&mut report, &format!("Learnt later{of}"), &dating.later);
        }
        if lanes.len() > LISTED_MAX {
            report.line(format_args!("\n{} more components have such entries.", lanes.len() - LISTED_MAX));
        }
        report.0
    }
}
