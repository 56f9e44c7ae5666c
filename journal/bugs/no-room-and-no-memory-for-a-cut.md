# A node with neither room nor memory for a cut did not start

**Found by** a model that tested [the repair in memory](no-room-to-cut-at-a-start.md).

**How it showed.** A full tablet with wide damage exited at every start, unless it had ten times as much memory as log after the damage.

**Cause.** A cut copies the rest of the log several times. The stand-in kept each copy in memory, and counted it even after its removal.

**Fix.** The disk below still has that log. Once a sixteenth of its memory is used, the stand-in indexes the log by 8 bytes of each KiB, and a page keeps only where its bytes are there.
The readable runs of a damaged pack are compressed anew, so they match nothing. If they do not fit, they wait on the disk for a start with room, and no patch gets a new id meanwhile.

Starting on only the log before the damage was turned down. Most journals build on later history, so their patches would get new ids, and count twice after a real repair.

**Test.** `copies_of_a_log_take_little_memory_however_they_are_framed_and_other_bytes_are_refused` in the store, and `cases/disk/no_room_and_no_memory_for_a_cut.py`, which repairs 12 MB with 2 MiB for its files.

**Cost.** Such a start reads the log once more for its index, and once for each copy. A start still fails if the index and the bytes that match nothing do not fit.
