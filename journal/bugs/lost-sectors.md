# Why the logs have parity

Many bugs had one shape: a node lost one sector, and that cost far more than the bytes in it. No better salvage could end that. A pack is compressed
and signed, an entry's id covers all before it in its run, and a tablet's unsent history has no second copy. So one sector takes at least a frame, and
strands whatever builds on it.

Each file of the log, the shelf and the journal now has a file of XOR parity ([the layout](../../crates/store/README.md#parity)). Up to eight pages in
a row are made again in place, with no peer, no free room and no restart. The logs' own bytes are unchanged. Salvage is left for wider damage, and its
faults were fixed too, with tests that take the parity away first.

**Cost.** A second fsync for each commit, also for a tick. 1.7% of the disk, and up to 35 KB more for each file of a log. The first start on a folder
of an earlier release reads its whole log once.

**What went wrong on the way.** Parity that was made from a log which was already damaged brought that damage back after a peer had mended it. An
existing test caught that, and a mend now corrects the parity first.

**Test.** The runtime's `sectors.rs` loses each sector and each page of each file of the store in turn, as zeros and as `EIO`, while the node is
stopped and while it runs. It does so on a plant, and on a tablet with delivered, sealed, unsent and carried history. Each time the node must hold the
same bytes with no peer, and go on.
