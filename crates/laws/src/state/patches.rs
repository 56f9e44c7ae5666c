//! A lane's patches, which are folded only when something asks what they say. Most orders never do.

use super::evidence::Evidence;
use super::tags::Life;
use std::ops::{Deref, Range};
use std::sync::{Arc, OnceLock};
use twinlaw_history::entry::{Entry, Patch};
use twinlaw_history::{EffectId, Header, Height, Position, Run};

/// At most this many patches wait, so whoever asks first is held up for a few milliseconds at most.
const WAITING_PATCHES_MAX: usize = 16 << 10;

/// Like a `LazyLock`, it folds on the first dereference.
#[derive(Debug, Clone, Default)]
pub(crate) struct Patches {
    waiting: Vec<(Arc<Run>, Range<usize>)>,
    waiting_patches: usize,
    folded: OnceLock<Box<Evidence>>,
}

/// The patches of a tablet's run at `range`.
pub(super) fn patches_of(run: &Run, range: Range<usize>) -> impl Iterator<Item = (Position, Patch<'_>)> {
    run.entries().take(range.end).skip(range.start).map(|(position, entry)| (position, patch(entry)))
}

/// What a run's header says of its patches.
#[derive(Debug, Clone, Copy)]
pub(super) struct RunHead<'a> {
    pub life: Life,
    pub seen: &'a [EffectId],
    pub first_height: Height,
    pub schema: u64,
}

impl RunHead<'_> {
    pub fn of(run: &Run) -> RunHead<'_> {
        let Header { nonce, seen, .. } = run.header();
        RunHead { life: (run.writer(), *nonce), seen, first_height: run.first_height(), schema: run.schema() }
    }
}

#[inline]
pub(super) fn patch(entry: Entry<'_>) -> Patch<'_> {
    match entry {
        Entry::Patch(patch) => patch,
        _ => unreachable!("a tablet's run holds only patches"),
    }
}

impl Patches {
    /// Keeps patches for later, unless the earlier ones are folded or too many wait.
    pub fn put_off(this: &mut Arc<Patches>, run: &Arc<Run>, range: Range<usize>) -> bool {
        if this.waiting_patches + range.len() > WAITING_PATCHES_MAX {
            return false;
        }
        // Only now can no clone fold them meanwhile.
        let own = Arc::make_mut(this);
        let waits = !own.is_folded();
        if waits {
            own.waiting_patches += range.len();
            own.waiting.push((run.clone(), range));
        }
        waits
    }

    /// Folds first, so that clones need not.
    pub fn to_mut(this: &mut Arc<Patches>) -> &mut Evidence {
        let _: &Evidence = this;
        let own = Arc::make_mut(this);
        own.waiting = Vec::new();
        own.folded.get_mut().expect("they were just folded")
    }

    /// Makes room for patches that are too many to wait. A table that doubled would be copied each time.
    pub fn reserve(this: &mut Arc<Patches>, patches: usize) {
        if patches > WAITING_PATCHES_MAX {
            Patches::to_mut(this).rows.reserve(patches);
        }
    }

    pub fn is_folded(&self) -> bool {
        self.folded.get().is_some()
    }

    /// All the patches, unless they are folded.
    pub fn waiting(&self) -> &[(Arc<Run>, Range<usize>)] {
        &self.waiting
    }

    /// The runs are their lane's, and are counted there.
    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.waiting[..]) + self.folded.get().map_or(0, |evidence| evidence.size_bytes())
    }
}

impl Deref for Patches {
    type Target = Evidence;

    #[inline]
    fn deref(&self) -> &Evidence {
        self.folded.get_or_init(|| {
            let mut evidence = Box::<Evidence>::default();
            evidence.rows.reserve(self.waiting_patches);
            for (run, range) in &self.waiting {
                let origin = evidence.begin(&RunHead::of(run));
                patches_of(run, range.clone()).for_each(|(at, patch)| _ = evidence.add(at, &patch, &origin));
            }
            evidence
        })
    }
}
