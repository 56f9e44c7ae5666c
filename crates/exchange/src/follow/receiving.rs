//! The answers that are arriving, and the jobs that take them in.

use super::statement::Summed;
use crate::held::Lanes;
use crate::watch::WINDOW_BYTES;
use crate::watch::fragments::Long;
use crate::watch::message::Ending;
use crate::{Delay, Incoming, LinkId, Problem};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use twinlaw_history::{Hash, WriterId, limits};
use twinlaw_store::Snapshot;

/// A plant may have thousands of work lists to answer before this one.
const STALL_MS: u64 = 600_000;
/// What may wait in memory. An honest peer stays within two windows and one chunk.
const BACKLOG_BYTES_MAX: usize = limits::PACK_BYTES;
/// What a chunk counts besides its bytes, so that empty ones cannot come without end.
const CHUNK_OVERHEAD_BYTES: usize = 64;
/// A statement pauses after this much, since a link that has too much queued is closed.
const STATEMENT_WINDOW_BYTES: usize = 4 << 20;

struct Download {
    peer: WriterId,
    /// None while a job has it.
    incoming: Option<Box<dyn Incoming>>,
    summed: Option<Summed>,
    /// Its statement, until the peer has said which fragments it has.
    long: Option<Long>,
    /// The messages of its statement that are yet to be sent.
    unstated: VecDeque<Bytes>,
    /// The runs that this node must have already, until a job looks for them.
    doubted: Lanes,
    partial: Vec<u8>,
    chunks: Vec<Bytes>,
    /// Of those chunks.
    backlog_bytes: usize,
    /// Pauses that have not been answered.
    pauses: usize,
    heard_ms: u64,
    ending: Option<Ending>,
    /// Why this node could not take the answer in. The rest of it is dropped as it comes.
    problem: Option<Problem>,
    is_resumed: bool,
    /// It has chunks, from this answer or from earlier ones.
    has_chunks: bool,
}

/// How a download ended.
pub(super) struct Fetched {
    pub peer: WriterId,
    pub ending: Ending,
    /// The suffix that it was admitted as, and how many of its entries were new.
    pub admitted: Option<(Hash, u64)>,
}

/// Takes some chunks in, and concludes the download if it has ended.
pub(super) struct Task {
    incoming: Box<dyn Incoming>,
    doubted: Lanes,
    chunks: Vec<Bytes>,
    ending: Option<Ending>,
    problem: Option<Problem>,
}

pub(super) enum Taken {
    Going(Box<dyn Incoming>, Option<Problem>),
    Over(Result<(Ending, Option<(Hash, u64)>), Problem>),
}

impl Task {
    /// Fails the answer if it would bring a run that its sender [doubts](crate::watch::message::Response::Doubted).
    pub fn checked(mut self, log: &Snapshot) -> Task {
        let lacks = |(part, ends): &&(String, Vec<_>)| {
            ends.iter().any(|end| !matches!(log.run_ending_with(part, *end), Ok(Some(_))))
        };
        if let Some((part, _)) = self.doubted.iter().find(lacks) {
            self.problem.get_or_insert(Problem::deferred(format!(
                "the other tablet has more of part {part:?}, but has not fetched every part on this work list with it, \
                 so taking that could show half of an order or shift: sync with a plant first"
            )));
        }
        self
    }

    pub fn run(self) -> Taken {
        let Task { mut incoming, chunks, ending, problem, .. } = self;
        let problem = problem.or_else(|| incoming.take(&chunks).err());
        let Some(ending) = ending else { return Taken::Going(incoming, problem) };
        let result = match (problem, ending) {
            (Some(problem), _) => Err(problem),
            (None, ending @ Ending::Level(_)) => incoming.admit().map(|admitted| (ending, admitted)),
            (None, ending) => Ok((ending, None)),
        };
        match result {
            // What has come is kept for the next try.
            Ok((Ending::Forgotten | Ending::Failed(_), _)) => {}
            Ok((Ending::Level(_), _)) => incoming.forget(true),
            Ok((Ending::Afresh, _)) | Err(_) => incoming.forget(false),
        }
        Taken::Over(result)
    }
}

pub(super) enum Next {
    Task(Task),
    /// It ended with nothing to take in.
    Over(Fetched),
}

#[derive(Default)]
pub(super) struct Downloads(BTreeMap<LinkId, Download>);

impl Downloads {
    pub fn begin(&mut self, link: LinkId, peer: WriterId, incoming: Box<dyn Incoming>, summed: Summed, now_ms: u64) {
        let (is_resumed, (partial, chunks, backlog_bytes, pauses, ending, problem)) =
            (!incoming.kept().is_empty(), Default::default());
        let (incoming, summed) = (Some(incoming), Some(summed));
        let download = Download {
            peer,
            incoming,
            summed,
            long: None,
            unstated: VecDeque::new(),
            doubted: Lanes::new(),
            partial,
            chunks,
            backlog_bytes,
            pauses,
            heard_ms: now_ms,
            ending,
            problem,
            is_resumed,
            has_chunks: is_resumed,
        };
        self.0.insert(link, download);
    }

    pub fn links(&self) -> Vec<LinkId> {
        self.0.keys().copied().collect()
    }

    fn open(&mut self, link: LinkId, now_ms: u64) -> Result<&mut Download, &'static str> {
        let download = self.0.get_mut(&link).filter(|it| it.ending.is_none()).ok_or("lanes came unasked")?;
        download.heard_ms = now_ms;
        Ok(download)
    }

    pub fn summed(&mut self, link: LinkId, now_ms: u64) -> Result<(WriterId, &mut Summed), &'static str> {
        let Download { peer, summed, .. } = self.open(link, now_ms)?;
        Ok((*peer, summed.as_mut().ok_or("lanes were compared twice")?))
    }

    pub fn take_summed(&mut self, link: LinkId, now_ms: u64) -> Result<Summed, &'static str> {
        self.open(link, now_ms)?.summed.take().ok_or("lanes were compared twice")
    }

    pub fn hold_statement(&mut self, link: LinkId, long: Long) {
        self.0.entry(link).and_modify(|download| download.long = Some(long));
    }

    pub fn take_held_statement(&mut self, link: LinkId, now_ms: u64) -> Result<Long, &'static str> {
        self.open(link, now_ms)?.long.take().ok_or("fragments were answered for unasked")
    }

    pub fn on_query(&mut self, link: LinkId, now_ms: u64) -> Result<(), &'static str> {
        self.open(link, now_ms).map(drop)
    }

    /// An answer that has come whole is dropped, and asked for again.
    pub fn outdate(&mut self, link: LinkId) {
        if let Some(ending @ Ending::Level(_)) = self.0.get_mut(&link).and_then(|it| it.ending.as_mut()) {
            *ending = Ending::Afresh;
        }
    }

    pub fn queue_statement(&mut self, link: LinkId, messages: impl Iterator<Item = Bytes>) {
        if let Some(download) = self.0.get_mut(&link) {
            download.unstated = messages.collect();
        }
    }

    /// The statement's next messages, and whether more are left.
    pub fn take_statement(&mut self, link: LinkId, now_ms: u64) -> (Vec<Bytes>, bool) {
        let Ok(Download { unstated, .. }) = self.open(link, now_ms) else { return Default::default() };
        let (mut messages, mut size_bytes) = (Vec::new(), 0);
        while let Some(message) = unstated.pop_front_if(|_| size_bytes < STATEMENT_WINDOW_BYTES) {
            size_bytes += message.len();
            messages.push(message);
        }
        (messages, !unstated.is_empty())
    }

    pub fn on_piece(&mut self, link: LinkId, bytes: &[u8], is_last: bool, now_ms: u64) -> Result<(), &'static str> {
        let download = self.open(link, now_ms)?;
        download.partial.extend_from_slice(bytes);
        if is_last {
            download.backlog_bytes += download.partial.len() + CHUNK_OVERHEAD_BYTES;
            download.chunks.push(std::mem::take(&mut download.partial).into());
            download.has_chunks = true;
        }
        let fits = download.backlog_bytes + download.partial.len() <= BACKLOG_BYTES_MAX;
        fits.then_some(()).ok_or("an answer ran past its window")
    }

    pub fn on_doubted(&mut self, link: LinkId, runs: Lanes, now_ms: u64) -> Result<(), &'static str> {
        self.open(link, now_ms).map(|download| download.doubted = runs)
    }

    pub fn on_pause(&mut self, link: LinkId, now_ms: u64) -> Result<(), &'static str> {
        self.open(link, now_ms).map(|download| download.pauses += 1)
    }

    pub fn on_end(&mut self, link: LinkId, ending: Ending, now_ms: u64) -> Result<(), &'static str> {
        let download = self.open(link, now_ms)?;
        if matches!(ending, Ending::Level(_)) && !download.partial.is_empty() {
            return Err("an answer ended inside a chunk");
        }
        download.ending = Some(ending);
        Ok(())
    }

    /// How many pauses to answer now.
    pub fn take_credits(&mut self, link: LinkId) -> usize {
        let has_room = |download: &&mut Download| download.backlog_bytes < WINDOW_BYTES || download.ending.is_some();
        self.0.get_mut(&link).filter(has_room).map_or(0, |download| std::mem::take(&mut download.pauses))
    }

    pub fn stalled(&self, now_ms: u64) -> Vec<LinkId> {
        let is_stalled =
            |it: &Download| it.ending.is_none() && it.incoming.is_some() && now_ms - it.heard_ms > STALL_MS;
        self.0.iter().filter(|(_, download)| is_stalled(download)).map(|(link, _)| *link).collect()
    }

    pub fn next(&mut self, link: LinkId) -> Option<Next> {
        let download = self.0.get_mut(&link).filter(|it| it.ending.is_some() || !it.chunks.is_empty())?;
        let incoming = download.incoming.take()?;
        if let Some(ending) = download.ending.take_if(|_| !download.has_chunks) {
            return self
                .0
                .remove(&link)
                .map(|Download { peer, .. }| Next::Over(Fetched { peer, ending, admitted: None }));
        }
        download.backlog_bytes = 0;
        let (chunks, ending, problem) =
            (std::mem::take(&mut download.chunks), download.ending.clone(), download.problem.clone());
        Some(Next::Task(Task { incoming, doubted: std::mem::take(&mut download.doubted), chunks, ending, problem }))
    }

    /// Returns how the download ended, or else whether the peer should now be asked to stop.
    pub fn on_taken(&mut self, link: LinkId, taken: Taken) -> Result<Fetched, bool> {
        let download = self.0.get_mut(&link).expect("a download outlives its jobs");
        let (ending, admitted) = match taken {
            Taken::Going(incoming, problem) => {
                let has_just_failed = download.problem.is_none() && problem.is_some();
                (download.incoming, download.problem) = (Some(incoming), problem);
                return Err(has_just_failed && download.ending.is_none());
            }
            Taken::Over(Ok(ended)) => ended,
            // What was kept may no longer fit with what this node holds, through no fault of the peer's.
            Taken::Over(Err(problem))
                if download.is_resumed && matches!(problem.delay(), None | Some(Delay::MissingCause)) =>
            {
                (Ending::Afresh, None)
            }
            Taken::Over(Err(problem)) => (Ending::Failed(problem), None),
        };
        let peer = self.0.remove(&link).expect("it was just found").peer;
        Ok(Fetched { peer, ending, admitted })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Kept;
    use crate::watch::message::Token;
    use std::sync::{Arc, Mutex};

    const LINK: LinkId = LinkId(1);
    const LEVEL: Ending = Ending::Level(Token { watch: 1, position: 1 });

    /// Refuses a chunk that says `bad`, and writes down all that it is told.
    struct Recorder(Arc<Mutex<Vec<String>>>, Vec<Kept>);

    impl Incoming for Recorder {
        fn kept(&self) -> &[Kept] {
            &self.1
        }

        fn take(&mut self, chunks: &[Bytes]) -> Result<(), Problem> {
            self.0.lock().unwrap().extend(chunks.iter().map(|chunk| String::from_utf8_lossy(chunk).into_owned()));
            if chunks.iter().any(|chunk| chunk == "bad") { Err(Problem::Refused("bad".into())) } else { Ok(()) }
        }

        fn admit(&mut self) -> Result<Option<(Hash, u64)>, Problem> {
            self.0.lock().unwrap().push("admit".into());
            Ok(None)
        }

        fn forget(&self, _: bool) {
            self.0.lock().unwrap().push("forget".into());
        }
    }

    /// Each piece that ends in a full stop is the last of its chunk.
    fn download(kept: usize, pieces: &[&str], ending: Ending) -> (String, Ending) {
        let (mut downloads, told) = (Downloads::default(), Arc::<Mutex<Vec<String>>>::default());
        let recorder = Recorder(told.clone(), vec![Kept::default(); kept]);
        downloads.begin(LINK, WriterId::default(), Box::new(recorder), Summed::default(), 0);
        let work = |downloads: &mut Downloads| match downloads.next(LINK)? {
            Next::Task(task) => downloads.on_taken(LINK, task.run()).ok(),
            Next::Over(fetched) => Some(fetched),
        };
        for piece in pieces {
            downloads.on_piece(LINK, piece.trim_end_matches('.').as_bytes(), piece.ends_with('.'), 0).unwrap();
            assert!(work(&mut downloads).is_none());
        }
        downloads.on_end(LINK, ending, 0).unwrap();
        let ending = work(&mut downloads).unwrap().ending;
        (told.lock().unwrap().join(" "), ending)
    }

    #[test]
    fn a_long_statement_goes_a_window_at_a_time() {
        let (mut downloads, recorder) = (Downloads::default(), Recorder(Arc::default(), Vec::new()));
        downloads.begin(LINK, WriterId::default(), Box::new(recorder), Summed::default(), 0);
        let pages = Vec::from_iter((0..3).map(|page| Bytes::from(vec![page; STATEMENT_WINDOW_BYTES / 2])));
        downloads.queue_statement(LINK, pages.iter().cloned());
        assert!(downloads.take_statement(LINK, 0) == (pages[..2].to_vec(), true));
        assert!(downloads.take_statement(LINK, STALL_MS) == (pages[2..].to_vec(), false));
        assert!(downloads.stalled(STALL_MS + 1).is_empty());
    }

    #[test]
    fn only_a_whole_answer_is_admitted_and_only_a_sound_start_is_kept() {
        let (cut, refused) =
            (Ending::Failed(Problem::Unreachable("cut".into())), Ending::Failed(Problem::Refused("bad".into())));
        assert_eq!(download(0, &["a", "b.", "c."], LEVEL), ("ab c admit forget".into(), LEVEL));
        assert_eq!(download(0, &["a.", "b"], cut.clone()), ("a".into(), cut));
        assert_eq!(download(0, &["bad.", "b."], LEVEL), ("bad forget".into(), refused));
        assert_eq!(download(0, &[], LEVEL), (String::new(), LEVEL));
        assert_eq!(download(1, &[], LEVEL), ("admit forget".into(), LEVEL));
        assert_eq!(download(1, &["bad."], LEVEL), ("bad forget".into(), Ending::Afresh));
    }
}
