# Patches that left after a start in memory counted twice

**Found by** a tester of disks, a model, with a fuzzer that damages a tablet and gives its full disk room in small steps.

**How it showed.** A tablet's journal was damaged at its end. It had also lost an earlier batch, or its log had. The tablet started in memory and delivered. After a later
start a count of 1 read 2.

**Cause.** Opening the journal cuts off a damaged end. A start that then ran out of room left a journal without that gap. The gap goes into the nonce of a header that
replaces a lost one, and decides whether patches that lack a cause keep their ids. So the next start gave other ids.

**Fix.** A loss that is on record where the journal ends counts as a gap. Nothing is taken from the bytes of a damaged end, since a later start will not have them. The nonce
leaves that gap out.

**Test.** The runtime's `no_room.rs`, and the script `start_in_memory_counts_twice`.

**Cost.** Behind any damaged end, patches that lack a cause keep their ids and wait for that cause.

**Later.** If an operator removed that loss's file before a start had room, the gap was forgotten, and patches that lacked a cause got new ids. The gap now has a file of its own, `gap-of-*`,
which goes when the journal is written again. The last test in `no_room.rs` removes the loss's file.
