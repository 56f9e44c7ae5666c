//! The names of all parts that a tablet has ever let go of. The set is exact, and lies in the log as memos.
//!
//! It is cut into sorted *pages*. A name is stored as what it adds to the one before, and each page is compressed. So
//! consecutive serial numbers take a fraction of a byte each, besides their [prints].

use super::prints::{self, Print};
use crate::tablet::load::Subjects;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use twinlaw_history::cbor::{Codec, Reader};
use twinlaw_laws::{Round, Stated};
use twinlaw_store::{Error, LogPosition, Result, Snapshot, Writer};

/// Before the first name of a page, it is the key of that page.
pub(super) const KEY: &[u8] = b"the parts that were let go of, from ";
/// The key of the memo with those first names. No name is such a byte.
const FIRSTS_KEY: &[u8] = b"the parts that were let go of, from \xff";
/// The key of the memo with the greatest round in any lane that went.
const ROUND_KEY: &[u8] = b"the parts that were let go of, from \xfe";
/// A page starts with this. One of an earlier release starts with its Zstandard frame, and has no subjects.
const PAGE_VERSION: u8 = 2;
const PAGE_NAMES: usize = 2_048;
/// So many names are gathered before they are put into their pages.
const WAITING_NAMES_MAX: usize = 32_768;
/// So many followed parts are remembered to be whole.
const WHOLE_NAMES_MAX: usize = 16_384;

/// Whether a part had rows that this tablet loaded from files.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Loads {
    None,
    /// Those with a time of day have row marks, so the laws count a copy of one once.
    Marked,
    /// It had patches that an earlier release saved, which left no sure sign of a file.
    Unmarked,
}

/// What is kept of one part.
#[derive(Clone)]
pub(crate) struct Trace {
    pub loads: Loads,
    pub subjects: Subjects,
    prints: Vec<Print>,
}

type Page = Vec<(String, Trace)>;

fn damaged() -> Error {
    Error::DamagedFile("the log's list of the parts that were let go of".to_owned())
}

fn encode(page: &[(String, Trace)]) -> Result<Bytes> {
    let (mut raw, mut before, mut numbers) = (Vec::new(), &b""[..], BTreeMap::new());
    for (name, Trace { loads, subjects, prints }) in page {
        let shared = before.iter().zip(name.as_bytes()).take_while(|(a, b)| a == b).count();
        raw.extend((shared as u64 * 3 + *loads as u64, Bytes::copy_from_slice(&name.as_bytes()[shared..])).to_cbor());
        raw.extend(Bytes::copy_from_slice(prints.as_flattened()).to_cbor());
        // Subjects are numbered, and written out only the first time.
        let new = numbers.len() as u64;
        let number = *numbers.entry(subjects).or_insert(new);
        raw.extend(number.to_cbor());
        raw.extend(if number == new { subjects.to_cbor() } else { Vec::new() });
        before = name.as_bytes();
    }
    Ok([&[PAGE_VERSION][..], &zstd::bulk::compress(&raw, 0)?].concat().into())
}

fn decode(bytes: &[u8]) -> Option<Page> {
    let frame = bytes.strip_prefix(&[PAGE_VERSION]);
    let (raw, mut name, mut page) = (zstd::decode_all(frame.unwrap_or(bytes)).ok()?, Vec::new(), Page::new());
    let (mut r, mut all_subjects) = (Reader::new(&raw), Vec::new());
    while !r.rest().is_empty() {
        let (head, rest) = <(u64, Bytes)>::decode(&mut r).ok()?;
        name.truncate(head as usize / 3);
        name.extend(rest);
        let loads = [Loads::None, Loads::Marked, Loads::Unmarked][head as usize % 3];
        let (prints, mut subjects) = (r.bytes().ok()?.as_chunks().0.into(), Subjects::UNKNOWN);
        if frame.is_some() {
            let number = r.uint().ok()? as usize;
            if number == all_subjects.len() {
                all_subjects.push(Subjects::decode(&mut r).ok()?);
            }
            subjects = all_subjects.get(number)?.clone();
        }
        page.push((str::from_utf8(&name).ok()?.to_owned(), Trace { loads, subjects, prints }));
    }
    Some(page)
}

fn stored_page(log: &Snapshot, first: &str) -> Result<Option<Bytes>> {
    if first.is_empty() && log.memo(FIRSTS_KEY)?.is_none() {
        return Ok(None);
    }
    log.memo(&[KEY, first.as_bytes()].concat())
}

fn firsts(log: &Snapshot) -> Result<Vec<String>> {
    // If damage has taken the memo, there is one page, which is lost.
    let lost = log.succeeded_at().map(|_| String::new());
    log.memo(FIRSTS_KEY)?.map_or(Ok(Vec::from_iter(lost)), |bytes| Vec::from_cbor(&bytes).map_err(|_| damaged()))
}

/// The first `limit` of the names that are not before `from`. None if damage has taken some of those.
pub(super) fn names_from(log: &Snapshot, from: &str, limit: usize) -> Result<Option<Vec<String>>> {
    let (firsts, mut names) = (firsts(log)?, Vec::new());
    for first in &firsts[firsts.partition_point(|first| **first <= *from).saturating_sub(1)..] {
        let Some(page) = stored_page(log, first)?.and_then(|bytes| decode(&bytes)) else { return Ok(None) };
        let room = limit - names.len();
        names.extend(page.into_iter().map(|(name, _)| name).filter(|name| **name >= *from).take(room));
        if names.len() == limit {
            break;
        }
    }
    Ok(Some(names))
}

pub(super) fn greatest_round(log: &Snapshot) -> Result<Round> {
    log.memo(ROUND_KEY)?.map_or(Ok(0), |bytes| u64::from_cbor(&bytes).map_err(|_| damaged())).map(Stated)
}

/// Looks names up. It keeps the page that it read last, since calls name their parts in order.
#[derive(Default)]
pub(super) struct Names(Mutex<Option<Read>>);

struct Read {
    floor: LogPosition,
    firsts: Vec<String>,
    page: Option<(usize, Page)>,
    /// Some followed parts, each with a position from which the log has all that it ever had of that.
    whole: foldhash::HashMap<String, LogPosition>,
}

impl Names {
    /// True once a look-up has found that this log has no such set, as most have not.
    pub fn is_known_empty(&self, log: &Snapshot) -> bool {
        self.0.lock().as_ref().is_some_and(|read| read.floor == log.floor_position() && read.firsts.is_empty())
    }

    pub fn get(&self, log: &Snapshot, part: &str) -> Result<Option<Trace>> {
        let (mut known, floor) = (self.0.lock(), log.floor_position());
        let Read { firsts, page, .. } = match &mut *known {
            Some(read) if read.floor == floor => read,
            other => other.insert(Read { floor, firsts: firsts(log)?, page: None, whole: Default::default() }),
        };
        let Some(index) = firsts.partition_point(|first| **first <= *part).checked_sub(1) else { return Ok(None) };
        let (_, page) = match page {
            Some(page) if page.0 == index => page,
            other => match stored_page(log, &firsts[index])?.and_then(|bytes| decode(&bytes)) {
                Some(page) => other.insert((index, page)),
                // Damage has taken the page, so the part may have been on it.
                None => {
                    return Ok(Some(Trace { loads: Loads::Marked, subjects: Subjects::UNKNOWN, prints: Vec::new() }));
                }
            },
        };
        Ok(page.binary_search_by(|(name, _)| (**name).cmp(part)).ok().map(|index| page[index].1.clone()))
    }

    /// Whether the log has all that the tablet ever had of a part. Each read of a followed part asks, so a yes is remembered.
    pub fn is_whole(&self, log: &Snapshot, part: &str) -> Result<bool> {
        let is_of_log = |read: &Read| read.floor == log.floor_position();
        let since =
            self.0.lock().as_ref().filter(|read| is_of_log(read)).and_then(|read| read.whole.get(part).copied());
        if since.is_some_and(|since| since <= log.position()) {
            return Ok(true);
        }
        if let Some(trace) = self.get(log, part)? {
            let lane = prints::lane(log, part)?;
            if lane.runs().is_empty() || !prints::lacked(&lane, &trace.prints).is_empty() {
                return Ok(false);
            }
        }
        if let Some(Read { whole, .. }) = self.0.lock().as_mut().filter(|read| is_of_log(read)) {
            (whole.len() >= WHOLE_NAMES_MAX).then(|| whole.clear());
            whole.insert(part.to_owned(), log.position());
        }
        Ok(true)
    }
}

/// The set of an old log, as it grows for that log's successor.
pub(super) struct Growing<'a> {
    old: &'a Snapshot,
    /// By first name. None for one that is as it was.
    pages: BTreeMap<String, Option<Bytes>>,
    waiting: BTreeMap<String, Loads>,
    round: Round,
}

impl<'a> Growing<'a> {
    pub fn new(old: &'a Snapshot) -> Result<Self> {
        let mut pages = BTreeMap::from_iter(firsts(old)?.into_iter().map(|first| (first, None)));
        pages.entry(String::new()).or_insert(Some(encode(&[])?));
        Ok(Growing { old, pages, waiting: BTreeMap::new(), round: greatest_round(old)? })
    }

    pub fn add(&mut self, part: &str, loads: Loads) {
        match self.waiting.get_mut(part) {
            Some(known) => *known = loads.max(*known),
            None => _ = self.waiting.insert(part.to_owned(), loads),
        }
    }

    pub fn sort_in_if_many(&mut self) -> Result<()> {
        if self.waiting.len() >= WAITING_NAMES_MAX { self.sort_in() } else { Ok(()) }
    }

    fn page(&self, first: &str) -> Result<Option<Bytes>> {
        self.pages[first].clone().map_or_else(|| stored_page(self.old, first), |bytes| Ok(Some(bytes)))
    }

    fn sort_in(&mut self) -> Result<()> {
        while let Some((last, _)) = self.waiting.last_key_value() {
            let first = self.pages.range(..=last.clone()).next_back().expect("one page begins with no name").0.clone();
            let new = self.waiting.split_off(&first);
            // A page that is lost stands for every name.
            let Some(page) = self.page(&first)?.and_then(|bytes| decode(&bytes)) else { continue };
            let mut names = BTreeMap::from_iter(page);
            for (name, loads) in new {
                let lane = prints::lane(self.old, &name)?;
                self.round = lane.runs().iter().map(|it| Round::of(&it.run.header().seen)).fold(self.round, Round::max);
                let known =
                    names.entry(name).or_insert(Trace { loads, subjects: Subjects::none(), prints: Vec::new() });
                let is_whole = prints::lacked(&lane, &known.prints).is_empty();
                let subjects = if is_whole { Subjects::none() } else { known.subjects.clone() }.and_of(&lane);
                *known = Trace { loads: loads.max(known.loads), subjects, prints: prints::of(&lane, &known.prints) };
            }
            let names = Vec::from_iter(names);
            let size = names.len().div_ceil(names.len().div_ceil(PAGE_NAMES));
            for (index, page) in names.chunks(size).enumerate() {
                self.pages.insert(if index == 0 { &first } else { &page[0].0 }.clone(), Some(encode(page)?));
            }
        }
        Ok(())
    }

    /// Writes all of its memos.
    pub fn finish(mut self, writer: &mut Writer<'_>) -> Result<()> {
        self.sort_in()?;
        for first in self.pages.keys() {
            let Some(page) = self.page(first)? else { continue };
            writer.memo(&[KEY, first.as_bytes()].concat(), &page)?;
            super::carry::commit_if_large(writer)?;
        }
        writer.memo(ROUND_KEY, &self.round.0.to_cbor())?;
        writer.memo(FIRSTS_KEY, &Vec::from_iter(self.pages.into_keys()).to_cbor())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_store::{MemoryDisk, Options, Store};

    #[test]
    fn a_page_with_no_version_has_its_names_and_prints() {
        let raw = b"\x82\x01\x44SN-1\x44abcd\x82\x09\x412\x44efgh";
        let page = decode(&zstd::bulk::compress(raw, 0).unwrap()).unwrap();
        for page in [decode(&encode(&page).unwrap()).unwrap(), page] {
            let read = Vec::from_iter(page.iter().map(|(name, it)| (&**name, it.loads, it.prints[0])));
            assert_eq!(read, [("SN-1", Loads::Marked, *b"abcd"), ("SN-2", Loads::None, *b"efgh")]);
            assert!(page.iter().all(|(_, it)| it.subjects == Subjects::UNKNOWN));
        }
    }

    #[test]
    fn it_has_exactly_the_names_that_were_added_over_many_logs() {
        let open =
            || Store::open(std::sync::Arc::new(MemoryDisk::new(1)), Options::tablet(Default::default(), 1)).unwrap();
        let (mut store, mut model) = (open(), BTreeMap::new());
        let name = |number: u64| format!("{}{number}", ["SN-", "é", "è", ""][number as usize % 4]);
        for round in 1..5 {
            let (old, next) = (store.snapshot(), open());
            let mut growing = Growing::new(&old).unwrap();
            for step in 0..3_000 {
                let (part, loads) = (
                    name(step * step * round % 20_011),
                    [Loads::None, Loads::Marked, Loads::Unmarked][step as usize % 3],
                );
                growing.add(&part, loads);
                model.entry(part).and_modify(|known| *known = loads.max(*known)).or_insert(loads);
            }
            let mut writer = next.writer();
            growing.finish(&mut writer).and_then(|()| writer.commit()).unwrap();
            drop(writer);
            store = next;
        }
        let (names, log) = (Names::default(), store.snapshot());
        assert!(firsts(&log).unwrap().len() > 2);
        for from in ["", "SN-", "è5", "\u{10ffff}"] {
            let due = model.range(from.to_owned()..).map(|(name, _)| name.clone()).take(3_000);
            assert_eq!(names_from(&log, from, 3_000).unwrap(), Some(due.collect()), "{from}");
        }
        for part in std::collections::BTreeSet::from_iter((0..20_011).map(name)) {
            assert_eq!(names.get(&log, &part).unwrap().map(|it| it.loads), model.get(&part).copied(), "{part}");
        }
    }
}
