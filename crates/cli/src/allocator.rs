//! jemalloc, because it gives freed memory back while the process sleeps, which keeps an idle tablet small.

use std::alloc::{GlobalAlloc, Layout};
use tikv_jemallocator::Jemalloc;

/// jemalloc's largest small size. Such a block cannot grow where it is.
const SMALL_BYTES_MAX: usize = 14 << 10;

/// jemalloc's `realloc` has no quick path, and looks up a size that Rust knows. So a small block grows by being moved.
struct Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

// SAFETY: each call passes its caller's promises on to jemalloc. `realloc` copies no more than either block holds, and
// frees the old block only once it has the new one.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        unsafe {
            if !(layout.size()..=SMALL_BYTES_MAX).contains(&size_bytes) {
                return Jemalloc.realloc(block, layout, size_bytes);
            }
            let grown = Jemalloc.alloc(Layout::from_size_align_unchecked(size_bytes, layout.align()));
            if !grown.is_null() {
                block.copy_to_nonoverlapping(grown, layout.size());
                Jemalloc.dealloc(block, layout);
            }
            grown
        }
    }
}

/// Few arenas, and one background thread that returns pages a second after they are freed.
// SAFETY: jemalloc declares this symbol as a weak `const char *` for the program to define, and only reads it.
#[allow(unsafe_code)]
#[unsafe(export_name = "_rjem_malloc_conf")]
#[used]
static OPTIONS: &u8 = &c"narenas:4,max_background_threads:1,dirty_decay_ms:1000".to_bytes_with_nul()[0];

/// A busy plant would give pages back only to fault them in again, so it keeps them for ten seconds.
pub fn keep_freed_pages_longer() {
    // An arena that exists takes its own setting, and refuses it otherwise. One that is made later takes the first.
    let arenas = (0..4).map(|arena| format!("arena.{arena}"));
    for arena in ["arenas".to_owned()].into_iter().chain(arenas) {
        let (name, mut decay_ms) = (format!("{arena}.dirty_decay_ms\0"), 10_000_isize);
        let (none, new) = (std::ptr::null_mut(), (&raw mut decay_ms).cast());
        // SAFETY: the name ends in a zero byte, the setting is an `ssize_t`, and both outlive the call.
        #[allow(unsafe_code)]
        unsafe {
            tikv_jemalloc_sys::mallctl(name.as_ptr().cast(), none, std::ptr::null_mut(), new, size_of::<isize>());
        }
    }
}
