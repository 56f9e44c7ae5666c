# A guest in an app's process

`twinlaw serve` owns its process. It aborts on a panic, handles `SIGBUS`, and wakes when it likes. [A library](tablet-library.md) may do none of that.

## Panics

| option | outcome |
| --- | --- |
| Leave it to UniFFI, which turns a panic in a call into an exception | It misses the runtime's own threads. Our locks do not poison, so the next call would also run on half-changed state. |
| Catch each panic, and then close the tablet | Unwinding opens the locks before the catch is reached. In a test with this design, a write made during the unwinding was saved. |
| A panic hook halts the store before any lock opens | Chosen. To the disk it is a killed process, which recovery already handles. |

The hook finds its tablet through a thread-local `Fuse`, which the runtime's threads inherit. So one tablet's panic, or the app's own, halts no other. A listener's exception arrives as a panic too, and is caught outside the fuse.
Running out of memory or stack still ends the app. The simulator has no threads, so only the crate's own tests cover the fuse.

## Bad sectors

Index segments were mapped, and a bad page raises `SIGBUS`. Reading them once at the start misses a sector that fails later. Locking them in memory needs a limit that apps are not given. Paged reads would put a second path into the
index's hottest code. So a guest copies each segment into anonymous memory, where a lost sector is zeros and fails its checksum. The index then costs memory, which is why the library has no call to follow everything.

A vectored write to a closed socket raises `SIGPIPE`, which Rust ignores only in its own programs. The library blocks that signal on its own threads. No test provokes it.

## Waking

These are voluntary context switches a second over all threads, in one run of two idle minutes. The library's linked tablet had a patch that only one plant held.

| | no peer | linked | peer out of reach |
| --- | --- | --- | --- |
| `serve` at `7f7db13` | 4.2 | 25 | 25 |
| `serve` | 0.2 | 0.72 | 3.5 |
| the library | 0.2 | 0.87 | 0.54 |

Each further `--peer` that is linked should add about 0.7.

- The core now sleeps 5 s at an idle tablet. The poll for damage became an observer of the core's turns, and the API looks for crowding only after it has accepted a connection.
- A tablet that answers its plant's pings sends none. One ping still costs three switches: the network's thread, the core, and the network's again.
- The first test passed while the true figure was 1.9, because it waited for one quiet window. A shift that only one plant has is offered again every 48 s, and each offer was followed by 40 sweeps. The simulator now counts over 100 s.
- Out of reach, the cost is dialling. The library backs off to 30 s, since an app hears when the network returns and can sync. `serve` has no such signal, and keeps its 2 s.

[Suspension](bugs/suspended-tablet-was-level.md) was a bug at every tablet.

## Android and iOS

| obstacle | now |
| --- | --- |
| `File::try_lock` is unsupported | `flock`, on every system |
| No hard links | New files get their name by a rename that replaces nothing. Only the spare copy of an unreadable log file still needs a link, and repair goes on without that copy. |
| No creation times | A tablet tells a copied folder by the change time of its lock file. |
| `statx`, `O_DIRECT`, some error numbers, a thread's own usage | Used only where they exist |
| A time zone that cannot be read passed for UTC | A device then refuses a file unless it is given the offset. |

With `strace` failing `link` and `statx`, the Python package enrolled, recorded, restarted, and noticed a copy of its folder. That is as near to a device as this has come.
