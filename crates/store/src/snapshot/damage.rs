//! Naming a damaged pack, and mending it.

use crate::index::{MAX_ITEM, MAX_NUMBER, Row, Topic};
use crate::log::{Dictionary, Header, Kind, Mend};
use crate::{Damage, Error, LogPosition, Result, Snapshot, Verified};
use bytes::Bytes;
use twinlaw_history::{SealNumber, Tip, WriterId};

/// The last ones before a damaged record, one of which it named.
const DICTIONARIES_TRIED: usize = 3;

impl Snapshot {
    /// Records that the record at `position` cannot be read, and returns the error that says so.
    pub(crate) fn damaged(&self, position: LogPosition) -> Error {
        let known = self.shared.damage.lock();
        if let Some(damage) = known.found.get(&position).copied().or_else(|| known.awaited_at(position)) {
            return Error::Damaged(damage);
        }
        drop(known);
        // A tablet may be offline for days, and have the only copy.
        let named = match if self.shared.is_tablet { Ok(None) } else { self.sealed_at(position) } {
            // The index cannot be rebuilt until this pack is mended.
            Err(Error::IndexDamaged) => self.seal_in_head(position).map(|pack| Some(Damage { position, pack })),
            named => named,
        };
        named.map_or_else(
            |error| error,
            |named| Error::Damaged(self.note(named.unwrap_or(Damage { position, pack: None }))),
        )
    }

    fn note(&self, damage: Damage) -> Damage {
        let mut known = self.shared.damage.lock();
        // The hole may have been examined since the read failed.
        if let Some(awaited) = known.awaited_at(damage.position).filter(|_| damage.pack.is_none()) {
            return awaited;
        }
        *known.found.entry(damage.position).or_insert_with(|| {
            tracing::error!("{damage}");
            damage
        })
    }

    /// Which seal is at a position, told without its bytes: the index has its number, and the next seal its id. If that
    /// one is damaged too, it gives the last of the damaged packs in a row. Each that is mended names the one before it.
    pub(crate) fn sealed_at(&self, position: LogPosition) -> Result<Option<Damage>> {
        for &writer in self.state.chains.keys() {
            let rows = self.rows(Topic::Seal, &writer.0, 1..=MAX_NUMBER, position)?;
            if let Some(row) = rows.first().filter(|row| row.position() == position) {
                return self.name_seal(writer, row).map(Some);
            }
        }
        Ok(None)
    }

    /// The same, given its row.
    pub(super) fn name_seal(&self, writer: WriterId, row: &Row) -> Result<Damage> {
        let (branch, mut position) = (usize::from(row.count()), row.position());
        let last = self.chain(writer).expect("its seal is held").branches[branch].tip;
        for number in row.number()..last.number.0 {
            let next = self.branch_positions(writer, branch, number + 1, number + 1)?[0];
            if let Some(id) = self.shared.packs.open(next)?.and_then(|next| next.head.seal()?.previous) {
                return Ok(Damage { position, pack: Some((writer, Tip { number: SealNumber(number), id })) });
            }
            position = next;
        }
        Ok(Damage { position, pack: Some((writer, last)) })
    }

    /// Which seal is at a position, told without the index, if the damage has spared the start of its pack.
    fn seal_in_head(&self, position: LogPosition) -> Result<Option<(WriterId, Tip)>> {
        Ok(self.shared.packs.open(position)?.and_then(|pack| pack.head.seal().map(|seal| (seal.writer, seal.tip()))))
    }

    /// Writes any of a suffix's packs that are held but damaged over their damaged records.
    pub(crate) fn mend(&self, suffix: &Verified) -> Result<()> {
        if self.shared.damage.lock().found.is_empty() {
            return Ok(());
        }
        let (mut mends, mut before) = (Vec::new(), Vec::new());
        let mut damage = self.shared.damage.lock();
        for (index, pack) in suffix.facts().packs.iter().enumerate() {
            let Some(seal) = pack.seal else { continue };
            let row = match self.seal_row(seal.writer, seal.tip) {
                Err(Error::IndexDamaged) => None,
                row => row?,
            };
            let named =
                || damage.found.values().find(|it| it.pack == Some((seal.writer, seal.tip))).map(|it| it.position);
            let position = row.map_or_else(named, |row| Some(row.position()).filter(|at| damage.is_lost(*at)));
            let Some(position) = position else { continue };
            let bytes = suffix.pack_bytes(index)?;
            let record = match row.map(|row| self.record_like(&row, bytes.clone())) {
                None | Some(Err(Error::IndexDamaged)) => self.record_like_head(position, bytes)?,
                Some(record) => record?,
            };
            match record {
                Some((kind, payload)) => mends.push(Mend { position: position.0, kind, payload: payload.into() }),
                // If the copy's frames were made anew it cannot take the same place, and the next start deals with the damage.
                None => {
                    damage.found.insert(position, Damage { position, pack: None });
                    continue;
                }
            }
            before.extend(seal.previous.map(|tip| (seal.writer, tip)));
        }
        if mends.is_empty() {
            return Ok(());
        }
        mends.sort_by_key(|mend| mend.position);
        self.shared.packs.log.mend(&mends)?;
        mends.iter().for_each(|mend| damage.note_mended(LogPosition(mend.position)));
        drop(damage);
        self.shared.packs.forget();
        before.into_iter().try_for_each(|(writer, tip)| self.note_if_damaged(writer, tip))
    }

    fn note_if_damaged(&self, writer: WriterId, tip: Tip) -> Result<()> {
        // With a damaged index, it is the rebuilding that meets the pack.
        if let Ok(Some(row)) = self.seal_row(writer, tip)
            && self.shared.packs.log.record(row.position().0)?.is_none()
        {
            self.note(Damage { position: row.position(), pack: Some((writer, tip)) });
        }
        Ok(())
    }

    /// A record for this pack, if the one at `position` has a sound header that says it is as long.
    fn record_like_head(&self, position: LogPosition, pack: Bytes) -> Result<Option<(Kind, Bytes)>> {
        let header = self.shared.packs.log.head(position.0)?.map(|(header, _)| header);
        Ok((header == Some(Header { kind: Kind::Data, payload_bytes: pack.len() })).then_some((Kind::Data, pack)))
    }

    /// A record for this pack that is as long as the one that a seal's row points to. Packs are forwarded as they are,
    /// and a suffix is abridged with the dictionary of the moment when it is prepared.
    fn record_like(&self, seal: &Row, pack: Bytes) -> Result<Option<(Kind, Bytes)>> {
        let fits = |kind, payload: &[u8]| {
            Header { kind, payload_bytes: payload.len() }.record_bytes() as u32 & MAX_ITEM == seal.item()
        };
        if fits(Kind::Data, &pack) {
            return Ok(Some((Kind::Data, pack)));
        }
        let positions = self.rows(Topic::Dictionary, &[], 0..=0, LogPosition(0))?.into_iter().map(|row| row.position());
        for position in positions.filter(|position| *position < seal.position()).rev().take(DICTIONARIES_TRIED) {
            let Some(bytes) = &*self.shared.packs.log.dictionary(position.0)? else { continue };
            let payload = Dictionary::new(position.0, bytes.clone()).abridge(&pack);
            if let Some(payload) = payload.filter(|payload| fits(Kind::Abridged, payload)) {
                return Ok(Some((Kind::Abridged, payload.into())));
            }
        }
        Ok(None)
    }
}
