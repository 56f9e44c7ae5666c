# The tablet as a library

An inspector's app cannot run `twinlaw serve`. Embedding `Replica` gave it no links, and only JSON. [Living in another's process](a-good-guest.md) has an entry of its own.

## The shape

| question | chosen | and why not otherwise |
| --- | --- | --- |
| How patches get in | Typed records become JSON Lines, for the one parser | A second way to make a draft would need every check twice. |
| How readings get out | The canonical JSON is read into typed records | Building them from the state would be a second reading. A test refuses any field among the vectors that the types lack. |
| Decimals | Text | Swift's `Decimal` drops the zeros of `12.700`. |
| Calls | They block | Async calls would tie Kotlin to a library of coroutines. |
| Links | `twinlaw_node::life`, which `serve` uses too. The server is a feature. | Moving the transport to a crate of its own would have gained nothing more. |
| Splitting `Replica` | Not done. `Tablet` is a type of its own over it. | Nothing here needed the split. It is one reason why the library is 31 MB, stripped, on x86-64. Nobody has tried to shrink it. |

`verdicts` has only a word for each value, and `concerns` has the details of those that need a look. Details for all would about triple the answer to a shift of 50,000 values.

A stored plan is sorted by name, so the order in which it was typed is gone. So `twinlaw plan` gives each line a field `sequence`, by which the work list goes. Lines with none come by name, with `C2` before `C10`.
The plant could add that field to every plan. But an order that is retried across an upgrade would then have other content than its first copy.

## Speed

`clients/tablet/speed/run.py` gave these milliseconds with release builds, on four cores of a busy machine. Folders were in memory, since on its disk one `fsync` took 2 to 12 ms and hid all else. Each figure is the median of three runs in turn, and the worst run is in brackets.

| call | HTTP, from Python | Python | Kotlin |
| --- | --- | --- | --- |
| record 1 value | 1.3 (1.3) | 0.6 (0.6) | 0.9 (1.0) |
| load 20 rows | 3.5 (3.8) | 2.7 (2.9) | 3.2 (3.2) |
| read 20 characteristics | 1.2 (1.2) | 0.7 (0.7) | 0.7 (0.9) |
| list 10 parts | 1.2 (1.3) | 0.9 (0.9) | 0.9 (1.0) |
| sync 21 values | 4.6 (5.7) | 5.0 (5.4) | 5.9 (6.7) |
| record 50,000 values | 252 (378) | 538 (632) | 240 (305) |
| load 50,000 rows | 751 (1,047) | 836 (1,022) | 798 (938) |
| read 2,000 characteristics | 8.7 (17) | 20 (32) | 12 (13) |
| list 50,000 values to measure | 42 (61) | 84 (136) | 25 (25) |
| list 400 measured parts | 72 (73) | 58 (63) | 62 (68) |
| sync 102,000 values | 122 (138) | 100 (109) | 116 (125) |

The worst gap was recording 50,000 values from Python, at 2,297 (2,661). UniFFI's Python enters a context manager and calls `ctypes` for each field. The package now replaces its two buffer classes, which gains a factor of four there,
and 15 to 30% on large answers. Taking JSON from Python would close the rest, but would give up the types. What is left is the interpreter's work for each field, so Python stays at about twice the HTTP API on large calls.

Loading is slow in every column, and its profile is flat. Swift was not timed.

## Counts on the pages

An exact count of each status would visit every part, also in the archive. So `/v1/counts` stops a status at a limit, and goes on for the rarer ones. Among 60,000 parts in a debug build, a search for each status by itself took 490 ms, and one
listing by status 90 ms. So the statuses that are still open now share one search. Later pages start at a name, since the listing's cursor would show each part as it stood at the first page.
