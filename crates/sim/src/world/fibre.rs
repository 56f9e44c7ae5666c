//! A job that can stop halfway. A commit stops before each sync that it waits for, so that anything can happen between them.

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};
use std::cell::{Cell, RefCell};

const STACK_BYTES: usize = 2 << 20;

thread_local! {
    /// Of the fibre that is running, or null.
    static YIELDER: Cell<*const Yielder<(), ()>> = const { Cell::new(std::ptr::null()) };
    static FREE_STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

pub(super) struct Fibre<T>(Coroutine<(), (), T>);

impl<T: 'static> Fibre<T> {
    pub fn new(work: impl FnOnce() -> T + 'static) -> Fibre<T> {
        let new = || DefaultStack::new(STACK_BYTES).expect("there is memory for a stack");
        Fibre(Coroutine::with_stack(FREE_STACKS.with_borrow_mut(Vec::pop).unwrap_or_else(new), |yielder, ()| {
            YIELDER.set(yielder);
            work()
        }))
    }

    /// Runs it to its end, or until it [gives way](give_way).
    pub fn resume(mut self) -> Result<T, Fibre<T>> {
        struct Leave;
        impl Drop for Leave {
            fn drop(&mut self) {
                YIELDER.set(std::ptr::null());
            }
        }
        let _leave = Leave;
        let CoroutineResult::Return(result) = self.0.resume(()) else { return Err(self) };
        FREE_STACKS.with_borrow_mut(|stacks| stacks.push(self.0.into_stack()));
        Ok(result)
    }
}

/// Outside a fibre it does nothing.
#[allow(unsafe_code)]
pub(super) fn give_way() {
    // SAFETY: the pointer is set only while its fibre runs, and a yielder lives as long as its fibre.
    if let Some(yielder) = unsafe { YIELDER.get().as_ref() } {
        twinlaw_archive::unscoped(|| yielder.suspend(()));
        YIELDER.set(yielder);
    }
}
