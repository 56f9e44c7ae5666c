//! What a tablet's feed owes a subscriber when the tablet no longer knows which parts have turned since the cursor.
//!
//! The feed then starts again, and so names each part that the log has. But the subscriber may also take a part for current
//! that has since been let go of. If any was, the feed passes by name through all such parts too.

use super::Reader;
use crate::Result;
use twinlaw_store::Cursor;

/// Stands before each field that this adds to a cursor's turn.
const FIELD: char = '-';

pub(super) enum Retelling {
    None,
    /// The feed has started again, and has yet to reach the log's end.
    OfLog,
    /// The same, and the parts that were let go of are due from this name on.
    OfGone(String),
}

impl std::fmt::Display for Retelling {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Retelling::None => Ok(()),
            Retelling::OfLog => write!(f, "{FIELD}"),
            Retelling::OfGone(from) => write!(f, "{FIELD}{FIELD}{}", hex::encode(from)),
        }
    }
}

impl Retelling {
    /// A turn, and what follows it.
    pub fn parse(text: &str) -> Option<(u64, Retelling)> {
        let (turn, retelling) = match Vec::from_iter(text.split(FIELD))[..] {
            [turn] => (turn, Retelling::None),
            [turn, ""] => (turn, Retelling::OfLog),
            [turn, "", from] => (turn, Retelling::OfGone(String::from_utf8(hex::decode(from).ok()?).ok()?)),
            _ => return None,
        };
        Some((u64::from_str_radix(turn, 16).ok()?, retelling))
    }

    /// What is owed now, if this was owed when the cursor was given.
    pub fn now(self, has_forgotten: bool, has_let_go: bool) -> Retelling {
        match self {
            Retelling::None if !has_forgotten => Retelling::None,
            _ if has_let_go => Retelling::OfGone(String::new()),
            Retelling::None => Retelling::OfLog,
            under_way => under_way,
        }
    }

    /// What is owed after a page.
    pub fn after(self, is_at_end: bool) -> Retelling {
        if is_at_end && matches!(self, Retelling::OfLog) { Retelling::None } else { self }
    }
}

impl Reader<'_> {
    pub(super) fn has_let_go_since(&self, cursor: Cursor) -> bool {
        self.snapshot.succeeded_at().is_some_and(|floor| cursor.position() <= floor)
    }

    /// The next page of the parts that were let go of, of which some may be back. None if damage has taken their names.
    pub(super) fn retell_gone(&self, owed: &mut Retelling, limit: usize) -> Result<Option<Vec<String>>> {
        let Retelling::OfGone(from) = owed else { return Ok(Some(Vec::new())) };
        let names = self.replica.offline().map_or(Ok(Some(Vec::new())), |it| it.names_let_go(self, from, limit + 1));
        let Some(mut names) = names? else { return Ok(None) };
        *owed = if names.len() > limit { Retelling::OfGone(names.remove(limit)) } else { Retelling::OfLog };
        Ok(Some(names))
    }
}
