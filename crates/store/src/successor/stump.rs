//! What a tablet's log says of the start of its own chain, once it has let go of those packs.

use crate::log::{End, Log, parse_name};
use crate::manifest::Extent;
use crate::state::State;
use crate::store::LOG_NAME;
use crate::{Disk, LogPosition, Result, Snapshot, read_file, replace_file};
use twinlaw_archive::Chain;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Enrolment, SealNumber, Tip, WriterId, cbor_struct};

/// It has a copy of the log's floor, for when the manifest is lost.
pub(super) const FILE: &str = "stump";

/// It is the value of the log's floor. Only its tips count as held, since no other seal of it is known.
pub(crate) struct Stump {
    pub writer: WriterId,
    pub chain: Chain,
    /// The chain's first pack had it, and no damage to the log may keep the tablet from sealing.
    pub enrolment: Option<Enrolment>,
}

cbor_struct!(Stump { writer, chain, enrolment });

impl Stump {
    /// A plant's floor has a hash for its value, which is shorter than any stump.
    pub fn of(log: &Log) -> Option<Stump> {
        Stump::from_cbor(&log.extent().floor_value).ok()
    }

    /// Makes the copy, if the log has a stump and the folder lacks that.
    pub fn keep_copy(log: &Log) -> Result<()> {
        let copy = Stump::of(log).map(|_| Extent { closed: Vec::new(), last_start: None, ..log.extent() }.to_cbor());
        let lacked = copy.filter(|copy| read_file(&*log.disk, FILE).ok().flatten().as_ref() != Some(copy));
        lacked.map_or(Ok(()), |copy| replace_file(&*log.disk, FILE, &copy))
    }

    /// What that copy says of the log, if a file of the log starts at its floor.
    pub fn copied_extent(disk: &dyn Disk) -> Option<Extent> {
        let extent = Extent::from_cbor(&read_file(disk, FILE).ok()??).ok()?;
        let mut starts = disk.list().ok()?.into_iter().filter_map(|file| parse_name(LOG_NAME, &file).ok()?);
        starts.any(|(start, _)| start == extent.floor.position).then_some(extent)
    }

    /// What a replay of the whole log starts from.
    pub fn state(&self, floor: End) -> State {
        let mut state = State { flushed: (floor.position, 0), ..State::default() };
        state.committed(floor);
        self.enrolment.iter().for_each(|own| state.enrolments.insert(own.clone()));
        if !self.chain.branches.is_empty() {
            state.chains.insert(self.writer, self.chain.clone());
        }
        state
    }
}

impl Snapshot {
    /// Where a tablet's log begins, if it is the [successor](crate::Successor) of another.
    pub fn succeeded_at(&self) -> Option<LogPosition> {
        self.shared.stump.as_ref().map(|(floor, _)| LogPosition(floor.position))
    }

    /// The last seal of a branch whose pack this tablet has let go of.
    pub(crate) fn stump_tip(&self, writer: WriterId, branch: usize) -> Option<Tip> {
        let (_, stump) = self.shared.stump.as_ref().filter(|(_, stump)| stump.writer == writer)?;
        Some(stump.chain.branches.get(branch)?.tip)
    }

    /// The number of the last such seal on the way to one of the chain's tips.
    pub fn let_go_through(&self, writer: WriterId, tip: Tip) -> Option<SealNumber> {
        let chain = self.chain(writer)?;
        let (mut branch, mut last) = (chain.branch_ending_at(tip)?, tip.number);
        while self.stump_tip(writer, branch).is_none() {
            last = SealNumber(chain.branches[branch].first.0 - 1);
            branch = chain.branches[branch].parent? as usize;
        }
        Some(last.min(self.stump_tip(writer, branch)?.number))
    }
}
