//! What a panic does to a node that is a guest in another program's process, and must not end that.
//!
//! Unwinding opens locks on state that may be half changed. So the panic first blows the node's fuse, which stops all its
//! writes and answers, as the end of a process would. The node's host then opens it again from its disk.

use std::cell::RefCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Once, OnceLock};
use twinlaw_store::Guest;

thread_local! {
    /// That of the node for which this thread works now.
    static CURRENT: RefCell<Option<Fuse>> = const { RefCell::new(None) };
}

/// One for each opening of a guest's data. A [`Runtime`](super::Runtime) that is started under it has all its threads under it.
#[derive(Clone)]
pub struct Fuse(Arc<Shared>);

/// What the first panic said.
#[derive(Debug, Clone, thiserror::Error)]
#[error("the node has met a bug, and the call may or may not have taken effect: {0}")]
pub struct Blown(String);

struct Shared {
    cause: OnceLock<String>,
    guest: Guest,
    on_blown: Box<dyn Fn() + Send + Sync>,
}

impl Fuse {
    /// `on_blown` is called once, while the panic still holds its locks. It must not block or panic.
    pub fn new(on_blown: impl Fn() + Send + Sync + 'static) -> Fuse {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let earlier = panic::take_hook();
            panic::set_hook(Box::new(move |panic| {
                Fuse::current().into_iter().for_each(|fuse| fuse.blow(panic.to_string().replace('\n', " ")));
                earlier(panic);
            }));
        });
        Fuse(Arc::new(Shared { cause: OnceLock::new(), guest: Guest::default(), on_blown: Box::new(on_blown) }))
    }

    pub(super) fn current() -> Option<Fuse> {
        CURRENT.try_with(|current| current.borrow().clone()).ok().flatten()
    }

    pub(crate) fn guest(&self) -> Guest {
        self.0.guest.clone()
    }

    fn blow(&self, cause: String) {
        self.0.guest.halt();
        if self.0.cause.set(cause).is_ok() {
            (self.0.on_blown)();
        }
    }

    /// Fails once it has blown.
    pub fn check(&self) -> Result<(), Blown> {
        self.0.cause.get().map_or(Ok(()), |cause| Err(Blown(cause.clone())))
    }

    /// Does `work`, and gives its answer unless the fuse has blown by its end.
    pub fn guard<T>(&self, work: impl FnOnce() -> T) -> Result<T, Blown> {
        let outer = CURRENT.replace(Some(self.clone()));
        let done = panic::catch_unwind(AssertUnwindSafe(work));
        CURRENT.set(outer);
        // The hook does not see a panic that is handed on from another thread, and the program may have replaced the hook.
        let done = done.map_err(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            self.blow(text.unwrap_or("a panic").to_owned());
        });
        self.check().map(|()| done.expect("a panic has blown the fuse"))
    }
}
