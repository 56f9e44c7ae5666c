//! The chains and enrolments of all writers, in a file beside the checkpoint.
//!
//! With thousands of tablets they take megabytes, and few of them change from one checkpoint to the next. So a checkpoint
//! names such a file and has only what differs from it. A new file is written once those differences have cost as much.

use crate::by_writer::ByWriter;
use crate::enrolments::Enrolments;
use crate::state::State;
use crate::{Disk, Error, Result, read_file, replace_file};
use twinlaw_archive::Chain;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Enrolment, WriterId};

pub const PREFIX: &str = "index.writers.";

/// As they are stored, by ascending writer.
pub(super) type Listed = (Vec<(WriterId, Chain)>, Vec<Enrolment>);

#[derive(Clone, Default)]
pub(crate) struct Writers {
    /// None if there is no file, and so nothing in these.
    pub number: Option<u64>,
    pub chains: ByWriter<Chain>,
    pub enrolments: Enrolments,
}

/// Those of `new` that `old` lacks, or has with a value that is not `same`. No writer is ever removed.
fn changed<'a, V: Clone>(
    old: &'a ByWriter<V>,
    new: &'a ByWriter<V>,
    same: impl Fn(&V, &V) -> bool,
) -> impl Iterator<Item = (&'a WriterId, &'a V)> {
    let mut old = old.iter().peekable();
    // The two maps share what has not changed, so most values need not be read.
    let is_same = move |ours: &V, theirs: &V| std::ptr::eq(ours, theirs) || same(ours, theirs);
    new.iter()
        .filter(move |(writer, value)| old.next_if(|old| old.0 == *writer).is_none_or(|old| !is_same(old.1, value)))
}

impl Writers {
    pub fn name(&self) -> Option<String> {
        self.number.map(|number| format!("{PREFIX}{number}"))
    }

    /// Its name is durable when this returns.
    pub fn write(disk: &dyn Disk, number: u64, state: &State) -> Result<Writers> {
        replace_file(disk, &format!("{PREFIX}{number}"), &Writers::default().lacks_of(state).to_cbor())?;
        Ok(Writers { number: Some(number), chains: state.chains.clone(), enrolments: state.enrolments.clone() })
    }

    pub fn read(disk: &dyn Disk, number: Option<u64>) -> Result<Writers> {
        let empty = Writers { number, ..Writers::default() };
        let Some(name) = empty.name() else { return Ok(empty) };
        let bytes = match read_file(disk, &name) {
            Err(Error::DamagedFile(_)) => None,
            bytes => bytes?,
        };
        Ok(empty.with(bytes.and_then(|bytes| Listed::from_cbor(&bytes).ok()).ok_or(Error::IndexDamaged)?))
    }

    pub(super) fn with(mut self, (chains, enrolments): Listed) -> Writers {
        chains.into_iter().for_each(|(writer, chain)| self.chains.insert(writer, chain));
        enrolments.into_iter().for_each(|enrolment| self.enrolments.insert(enrolment));
        self
    }

    /// What a later state has that these do not.
    pub(super) fn lacks_of(&self, state: &State) -> Listed {
        let chains = changed(&self.chains, &state.chains, Chain::eq).map(|(writer, chain)| (*writer, chain.clone()));
        let enrolments = changed(self.enrolments.all(), state.enrolments.all(), |_, _| true).map(|(_, it)| it.clone());
        (chains.collect(), enrolments.collect())
    }
}
