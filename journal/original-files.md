# Original files

## The problem

An auditor asks for the machine's own file behind a value. The history had only `cmm4.dfq:10`, so nobody could show which bytes were loaded, or recall the parts of a file that turned out wrong.

## Where the hash goes

No option needed a new schema, and a fleet that is not finalised had to keep working with tablets of `cb3e7c20`. We weighed these by reading the code, and built only the last.

| option | why not, or why |
| --- | --- |
| A field on every value | A row's mark is a hash of its fields. The same row in a grown log, or in a copy with other line ends, would count twice. |
| An id in the `seen` of the load's runs | It costs no run, but a recall cannot find it, and it has no room for a name, options or bytes. |
| A note at the end of the load's own run | An earlier tablet takes each patch of such a run for a row of the file. The note would be a row that the next version lacks, and that version would no longer go on with its log. |
| **A note in a run of its own** | Every release reads it as any note. A recall, a listing and a table find its fields with no new code. |

A note that a person types can have the same fields. So the loader's run has a mark, which also names the load. The mark, and not the note's parent, ties values to their file,
because a run's parents can include the heads of the tablet's former life.

## Which parts get a note

A note on every part of the file would make a recall by hash hold all of them. But a log with 400 parts that is loaded after each part would write 80,000 notes, most of them on released parts, where any entry spoils an `expect` and fetches an archived lane.
So only the parts that a load changes get one, and the second field, `file_name`, recalls all versions of a log.

JSON Lines get no note unless they are kept. Nothing converts them, so their signed patches already are the original.

`--keep` of a file whose rows are all recorded would have said "nothing changed" and kept nothing. It now keeps the file once. A memo remembers that after the tablet has let go of the lanes, or a script that loads a folder each hour would add notes for ever.

## What it costs

`benchmark/file_shifts.py` gave these for six shifts of 50,000 values, with and without the notes in turn, three times each. The plants were the same program, and only the command that loaded the files differed.
Other work shared the cores, so the times are rough. The bytes were the same in each run.

| for each value | a log, 125 values a part | with notes | two values a part | with notes |
| --- | --- | --- | --- | --- |
| The tablet's plant, ns | 575 to 627 | 758 to 829 | 3,447 to 3,703 | 5,539 to 5,971 |
| Another plant, ns | 542 to 576 | 557 to 699 | 2,212 to 2,293 | 3,664 to 3,953 |
| Sent, bytes | 4.1 | 6.0 | 31.9 | 53.0 |
| On disk, bytes | 4.4 | 6.6 | 49.6 | 88.3 |

**That is five times what we expected for a log:** 235 bytes a note, against 45 in a trial by hand. A part's 125 values fill a frame, and its note is compressed with them, apart from all other notes. So each note pays for the hash, the name, the options and the mark again.
With two values a part, many notes share a frame and each takes 42 bytes, but the shift has twice the runs.

`twinlaw fleet` writes its shifts without the loader, so the working day has no such notes, and a real one would send and store that much more.

## Sealing the notes apart

In a finalised fleet, a tablet now seals the notes that end their lanes after all other lanes' rows, so that the notes share frames. No entry changes, each lane keeps its order, and rows and notes are still in one suffix, which is admitted whole.

These are three runs of `benchmark/file_shifts.py log sparse --tablets 3` with each build, side by side. The builds had no link-time optimisation, and the cores had about six runnable threads each. The times are processor time, and about twice those of a quiet machine.

| for each value | a log | with all notes apart | two values a part | with all notes apart |
| --- | --- | --- | --- | --- |
| The tablet's plant, ns | 592, 672, 675 | 493, 594, 616 | 4,721, 4,192, 4,715 | 4,536, 4,284, 4,738 |
| Another plant, ns | 517, 526, 723 | 447, 435, 558 | 3,661, 3,649, 2,951 | 3,642, 3,431, 3,346 |
| Sent, bytes | 6.0 | 4.5 | 53.1 | 52.0 |
| On disk, bytes | 6.5 | 5.0 | 88.1 | 87.0 |

A log's notes now add a tenth to what it sends, where they added half.

*Wrong guess: the notes break the stencils of short lanes.* With two values a part, setting them apart gained 2% of the bytes and no time that we could see. Such a shift pays for twice the runs, wherever those lie,
and most of a note's bytes are its parent's id, which does not compress. And whoever reads such a lane would expand two full frames for one. **So a note is set apart only after 8 KiB of rows,** and short lanes are sealed as before.
One run of that rule, with no run beside it, sent 4.5 bytes for a log and 53.1 for short lanes. Another plant took 535 and 2,331 ns, so only the bytes' gain is certain.

Reading a long lane now takes a second, small frame, which we did not time. Damage that parity cannot mend may take many notes and leave their rows, where it would have taken both from fewer parts.
A model that had not written the change read it, and found no fault: a lane is only cut in three, in order, and all of it stays in one suffix.

| option for short lanes, not built | why not |
| --- | --- |
| The note as the last entry of the rows' run, in a finalised fleet | It would remove the second run, which is nearly all of the cost. But loads, repeated calls and both verifiers take each entry of that run for a row. |
| One note for the whole file, on a part of its own | A part's export would no longer name its file, and a recall by file would not find the part. |

## Left out

- The plan that a QIF file refers to is not kept.
- `replay --original` compares the hash, and does not convert the file again. A reader of a later release may read more of it, so a difference would prove nothing.
