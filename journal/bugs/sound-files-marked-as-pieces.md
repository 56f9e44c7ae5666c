# Whole shifts were marked as pieces

**Found by** the tester `adoption`, a model.

**How it showed.** A restored plant was given six files of two shifts each, and had to adopt them with two lost orders. It marked most of
the shifts as pieces, though it had all their packs.

**Cause.** Finding the gaps takes each chain in order, but files lay on the shelf in the order of their hashes.

**Fix.** Files are [cut before they are shelved](stuck-file-blocks-later-shifts.md), and their shifts lie in the order of their chain. Marks
that were already written stay.

**Test.** `whole_shifts_are_not_marked_as_pieces_whatever_files_they_came_in`, in the simulator's `adopting.rs`.

**Cost.** That of the cutting.
