# A deferred file kept a writer's later shift from being adopted

**Found by** the tester `adoption`, a model.

**How it showed.** A carrier's file had a tablet's first shift, and a shift whose cause was lost. The tablet then delivered the first shift
itself, and a second that needed an adoption. That never came, and nobody was awaited.

**Cause.** The file was shelved as one suffix. No suffix that followed any seal of a stuck one was adopted, even if the log held that seal.

**Fix.** A suffix that lacks a cause is cut into its shifts and ticks, and only those are shelved. A file that an earlier release shelved is
cut at the next start. The code that kept files on the shelf under their hash is gone. Seals that the log holds leave nothing out.

**Test.** `a_file_that_lacks_a_cause_keeps_none_of_its_writers_later_shifts_from_being_adopted` and
`a_file_that_an_earlier_release_shelved_uncut_is_cut_at_the_next_start`, in the simulator's `adopting.rs`.

**Cost.** Of a file that lacks a cause, the shifts and ticks that lack nothing are now admitted, as they would be over a link, and the
answer says so. A `clear` that named a whole file must be given again for the shift in it. Parcels of up to 1 MiB are held in memory, where
a large file was held on disk.
