# Keeping recent parts at any load

## The problem

A plant keeps the archived history of parts that have a run in its log, so that work on them needs no archive. `cb3e7c20` worked that set out anew before each drop, which was 69% of the eras' threads in a spike of the working day.
[Cheap drops](cheap-drops.md) then made a busy plant stop for a minute or more, also when all would have fitted. That broke the promise, and was still dear:
7% of a plant's time at 0.4 of the working day's rates, and 6% of each machine at full size. Most of it was reading the log back for names, and looking up the same parts up to three times.

## Options

| option | outcome |
| --- | --- |
| Keep only what this plant has used | Not built. A quiet fleet would lose the promise for parts that were ordered on at another plant. |
| Work it all out anew, in one sorted pass over each directory | Not built. We estimate 5% of a core with 100,000 parts, since each drop still pays for all that is kept. |
| Count each block's parts | Not built. It needs a list of blocks for each part, and those change at each merge of directories. |
| Stamp each block with the last run of a part that needs it | Built. A block goes when the floor passes its stamp. A part is looked up once for each length of the log, and in each new directory that has it. |

Names come from the commits themselves, and from the names in each new directory. The log is read back only after a start, or if 128,000 runs come between two rounds.

**When not all fits,** the latest parts can be kept only by fetching each as it comes. On the working day that is about 30 MB a second at each of 40 plants, to keep a sixth of the parts (both inferred).
No design avoids those bytes, so a crowded cache takes in 512 kB a second, the latest parts first, and never stops. What goes is chosen by a block's age times a part's share of its size.

The cache counts as crowded until a whole length of the log has passed with nothing left out. Without that, each plant would fill its cache anew in every such length, and all at the same moment.

## What it gained

With four plants at 0.4 of the working day's rates, keeping recent parts fell from 7.3% to 4.6% of a plant's profile. That is one run each, and the second was on an overloaded host.
Filling the memo of each directory's names is 1.3 of those 4.6 points.

`cases/archive/slow_or_dead_archive.py` has yet to run to its end with this design. On an overloaded host, two tries were still recording their shifts after 6 and 9 minutes.

**At full size it was no cheaper.** In one profile each of four plants it took 0, 0, 13 and 15% of the machine, where the throttled design took up to 6%.
About two thirds of that was reading the log back and looking up its parts. We did not find out whether that was the one reading after a start, or more than 128,000 runs between two slow rounds.
