# Schema 4: writing down what the laws had guessed

**Problem.** Five known wrong answers had one root. The laws told a result's further values by samples' names and heights. They ordered corrections by heights
and short lists. They could not know that two tablets had loaded one file, or that a value came from another operation. And the readers dropped lots and
heats, since the history had no place for them. The schema may rise only once before the next release, so the layout must also hold recalls by lot and by date.

[entries.md](../spec/entries.md) has the bytes, and [laws.md](../spec/laws.md) the rules. This page has the reasons. Only the designs with numbers were built.

## Every new run of patches is schema 4

A tablet could have written schema 1 whenever it used nothing new. But a sample named `max` uses nothing new, and must mean something else than it did. So the
schema itself says "my ties are stated". The price is that a journal's record must carry its run's schema: damage can take the header, and a piece that
got the wrong schema back would change its meaning. A run of an earlier release keeps schema 1 when damage moves it, for the same reason.

## A tie is a distance

| a further value names its result by | verdict |
| --- | --- |
| its entry id | 32 random bytes for each. A companion comes before its value, so the id is not known yet. Each move or repeated call changes it. |
| a random tag that the result shares | 8 random bytes for each result. The tablet must derive it alike in two lives, and for a shared load at two writers. |
| **the distance to it** | One byte that repeats, and a pure function of the input. |

The distance counts places in a keyed call, or else first heights in a life. Those are what copies already have in common, so a tie holds between whichever
copies survive, and the code that moves damaged runs needed no change. Users give no numbers at all, only `"further": "gauge"` or `"value"`. So a file's rows can be
dropped or reordered whole without renumbering anything.

A result that lacks a value is *voided*, and not merely uncounted. Otherwise another sample would meet the line, while the lost value may have been the failing one.

For earlier runs the rule is "the nearest below with the same `source`", within the 160 heights that laws 3 search. It passes over every height, so it needs no
index of flags, which had stopped an earlier attempt. The equal gauge and time keep it from taking a `max` that was recorded later. One old reader moved a machine's extra 0
between a value and its extreme. In a file that is all on one line the 0 has the same `source`, so the search goes on past a 0.

## Numbers did not replace the lists of corrections

The plan was to delete the lists. With them gone, two existing tests failed at once: a keyed correction that was third in one life of a tablet was first in a clone. Its copies had
the numbers 3 and 1, and "the least" let the second correction win. "The greatest" fails the mirror case, where the clone had made corrections of its own first.
Both histories have the same numbers, so no rule over numbers alone can tell them apart. The lists say which copy a correction saw.

So numbers rank the corrections, and where a key is involved a correction still comes after those that it lists. A late copy's number is ignored, as its position
is. With no keys there are no lists, also after damage. A list has [all of a value's corrections](bugs/later-correction-loses-after-damage.md#whole-lists).

## A load is a call with no writer

A keyed call's mark had four bytes that were always zero. A load puts 1 or 2 there. Laws 3 then see no call mark, which is exactly what their frozen text says,
and laws 4 get copies, places and ties from the code that keyed calls had. A shared load has generation 0, since two tablets' generations cannot be compared.

## Fields are in each patch

They could have gone in the run's header, once. But a description differs from row to row, and each change would begin a run, which costs about ten patches.
In the patch they are left to the compressor. These are 400 parts of 125 measurements with random values and times, on one core of a busy machine. Each figure is for one
patch, and each time is the best of three runs.

| patches | raw | in a pack | in a work list | scan | cold status | cold reading |
| --- | --- | --- | --- | --- | --- | --- |
| plain, at `7f7db13` | 38.8 B | 6.16 B | 3.04 B | 3.7 ns | 55 ns | 1.1 µs |
| plain | 38.8 B | 6.16 B | 3.04 B | 3.7 ns | 59 ns | 1.0 µs |
| with five fields that repeat | 110.8 B | 7.72 B | 3.04 B | 18 ns | 244 ns | 2.3 µs |
| with a `source` each, at `7f7db13` | 61.6 B | 9.75 B | 3.52 B | 4.6 ns | 69 ns | 1.1 µs |
| with a `source` each | 61.6 B | 9.75 B | 3.52 B | 4.5 ns | 78 ns | 1.1 µs |
| and five fields | 127.6 B | 10.81 B | 3.91 B | 21 ns | 259 ns | 2.4 µs |
| and two of three tied | 128.9 B | 10.96 B | 3.99 B | 20 ns | 1,448 ns | 2.6 µs |

So a repeated field takes 0.2 to 0.3 B on disk, and a patch with none costs what it did. The scan checks a set of fields once, and then compares bytes. Such a patch gets
no *shape*, since a shape lets any letter change, and names must ascend. Tied measurements are never sifted out, which is why their status is slow. Sifting a whole passing result would
mend that, if lanes of them turn out to matter.

A plan's own fields are those of its `revise`, and not of the plan's bytes. So a heat on each part's revision neither stores the plan again nor makes two plants' revisions clash.
Demands are in the plan's bytes, so that different demands do clash. A revision demands its own name without being told, because a `revise` that came over the API would otherwise
accept a file for any revision.

A value answers a rework if it matches the revisions in force *or* those that it saw. With only the first, the next revision would reopen the finding, and make an escape of a good release.

The running totals know nothing of revisions. Each characteristic keeps the one text that it has seen for each field, so the usual lane shows at once that nothing can mismatch. Only
otherwise are that characteristic's rows walked, at each status.

## Recalls by lot and by date

Steps 16 to 20 were kept free for these. [lot-recalls.md](lot-recalls.md) says how they were filled.
