//! Makes a table on several threads, and sends it in pieces. A slow client holds a few pieces, and no thread.

use super::problem::{Answer, Problem};
use super::work::Pool;
use super::{Api, limits};
use std::collections::VecDeque;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;
use twinlaw_runtime::{Code, Runtime, Survey, Surveyed};
use twinlaw_tables::{Encoded, File, Format, Group, Rows, Table};

/// A step is given lanes with about this many entries, and stops at twice as many.
const STEP_ENTRIES: u64 = 16_384;
const FIRST_STEP_PARTS: usize = 16;
const STEP_PARTS_MAX: usize = 1_024;

/// What all tables share.
pub(super) struct Tables {
    pub pool: Pool,
    pub threads: usize,
    slots: Arc<Semaphore>,
}

impl Tables {
    pub fn new(runtime: &Runtime) -> Tables {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(limits::TABLE_THREADS);
        Tables { pool: Pool::new(runtime, threads), threads, slots: Semaphore::new(limits::TABLES).into() }
    }
}

type Task<T> = AbortOnDropHandle<Answer<T>>;

fn spawn<T: Send + 'static>(work: impl Future<Output = Answer<T>> + Send + 'static) -> Task<T> {
    AbortOnDropHandle::new(tokio::spawn(work))
}

async fn outcome<T>(task: Task<T>) -> Answer<T> {
    task.await.unwrap_or_else(super::work::cut_short)
}

/// Some consecutive parts, and the work on their rows once that has begun.
struct Step {
    parts: Arc<[String]>,
    task: Option<Task<(Group, Surveyed)>>,
}

pub(super) struct Making {
    api: Api,
    survey: Arc<Survey>,
    shape: (Table, Format),
    /// Where the names go on after those in `steps`.
    next: Option<String>,
    steps: VecDeque<Step>,
    step_parts: usize,
    group: Group,
    encoding: VecDeque<Task<Encoded>>,
    file: Option<File>,
    _slot: OwnedSemaphorePermit,
}

impl Making {
    pub fn new(api: Api, survey: Survey, table: Table, format: Format) -> Answer<Making> {
        let slot = api.tables.slots.clone().try_acquire_owned();
        Ok(Making {
            _slot: slot.map_err(|_| Problem::new(Code::Busy, format!("{} tables are being sent", limits::TABLES)))?,
            file: Some(File::new(table, format, survey.frontier)),
            api,
            survey: survey.into(),
            shape: (table, format),
            next: Some(String::new()),
            steps: VecDeque::new(),
            step_parts: FIRST_STEP_PARTS,
            group: Group::default(),
            encoding: VecDeque::new(),
        })
    }

    /// The file's next bytes, or None after its last.
    pub async fn piece(&mut self) -> Answer<Option<Vec<u8>>> {
        while self.next.is_some() || !self.steps.is_empty() {
            if self.encoding.len() > self.api.tables.threads / 2 || self.encoding.front().is_some_and(Task::is_finished)
            {
                break;
            }
            self.take_a_step().await?;
            if self.group.is_full() || (self.next.is_none() && self.steps.is_empty()) {
                let file = self.file.as_ref().expect("it ends after the last step");
                let (api, encode) = (self.api.clone(), file.encoding(std::mem::take(&mut self.group)));
                let survey = self.survey.clone();
                let encode = move |runtime: &Runtime| Ok(runtime.replica().work_for(&survey, encode));
                self.encoding.push_back(spawn(async move { api.tables.pool.run(encode).await }));
            }
        }
        let Some(task) = self.encoding.pop_front() else { return Ok(self.file.take().map(File::finish)) };
        let encoded = outcome(task).await?;
        Ok(self.file.as_mut().map(|file| file.append(encoded)))
    }

    /// Adds the next step's rows to the group.
    async fn take_a_step(&mut self) -> Answer<()> {
        self.begin_steps().await?;
        let Some(Step { parts, task: Some(task) }) = self.steps.pop_front() else { return Ok(()) };
        let (rows, done) = outcome(task).await?;
        self.group.extend(rows);
        self.step_parts = ((done.parts as u64 * STEP_ENTRIES / done.entries.max(1)) as usize).clamp(1, STEP_PARTS_MAX);
        if done.parts < parts.len() {
            self.steps.push_front(Step { parts: parts[done.parts..].into(), task: None });
        }
        Ok(())
    }

    /// Gives the first few steps their tasks, and finds more names if they run out.
    async fn begin_steps(&mut self) -> Answer<()> {
        for index in 0..self.api.tables.threads + 2 {
            while let Some(from) = self.next.take_if(|_| self.steps.len() == index) {
                let survey = self.survey.clone();
                let find = move |runtime: &Runtime| Ok(runtime.replica().survey_names(&survey, &from)?);
                let (names, next) = self.api.recalls.read(find).await?;
                self.steps.extend(names.chunks(STEP_PARTS_MAX).map(|parts| Step { parts: parts.into(), task: None }));
                self.next = next;
            }
            let Some(Step { parts, task: None }) = self.steps.get(index) else { continue };
            let (now, later) = parts.split_at(self.step_parts.min(parts.len()));
            let (now, later) = (Arc::<[String]>::from(now), Step { parts: later.into(), task: None });
            self.steps[index] = Step { task: Some(self.make_rows(now.clone())), parts: now };
            if !later.parts.is_empty() {
                self.steps.insert(index + 1, later);
            }
        }
        Ok(())
    }

    fn make_rows(&self, parts: Arc<[String]>) -> Task<(Group, Surveyed)> {
        let (api, survey, (table, format)) = (self.api.clone(), self.survey.clone(), self.shape);
        let make = move |runtime: &Runtime| {
            let mut rows = Rows::new(table, format);
            let done = runtime
                .replica()
                .survey(&survey, &parts, 2 * STEP_ENTRIES, |lane| rows.add(lane, &survey.selection))?;
            Ok((rows.finish(), done))
        };
        spawn(async move { api.tables.pool.read(make).await })
    }
}
