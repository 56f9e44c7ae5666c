# Saying that it is in doubt which came first

Five marked cases had one root. The history did not say whether a value came before an order, and the code picked an answer. For [copies of a keyed call](bugs/repeat-reopens-an-answered-rework.md) it picked the worst.
For [a recall that laws 2 ended](bugs/earlier-recall-goes-by-a-slow-clock.md) it looked for signs of a slow clock, missed some, and took sound histories for others. Each case came with a twin that has the same bytes and needs the
opposite answer, so no better guess exists. Laws 4 say that they do not know, and a `resolve` step writes the fact down.

## When a doubt matters

Most doubts change nothing: the value was measured again, or passes both plans. Two ways to tell were considered, and the second was built.

| option | |
| --- | --- |
| A rule for each kind of order, such as "this value would answer that open rework" | It restates the laws of reworks, voids, companions, results and released plans, in Rust and in Python, and must follow each change to them. |
| **Run the laws twice, and compare** | One flag decides whether a doubt counts as seen. A doubt matters if the hopeful run lacks some fault about its characteristic. |

The same device serves the old ends. A release rests on an end's date if it would fail with that end taken as one that must be seen. So a new measurement ends the refusal with no rule of its own.

A lane with no copies and no unsure run pays one test. One that has them pays a second assessment, which is kept until the lane changes. These are for a part with one doubted value for each characteristic, through the
command and the API, in a test build on a busy machine:

| characteristics | first read | `why` | `resolve` |
| --- | --- | --- | --- |
| 2,000 | 0.1 s | 0.2 s | 0.03 s |
| 20,000 | 0.8 s | 1.8 s | 0.2 s |
| 80,000 | 5.3 s | 9.5 s | 0.6 s |

## What is on record

- **An unsure tablet** puts the bitwise complement of the order's id into `seen`, with one fixed mark. A field in the header would be plainer, but would have to pass through the journal, the compact form and rescue after damage. Earlier laws ignore both ids.
- **A `resolve` lists pairs** of a patch and an order. With patches alone, an answer about one rework would also answer a second that a later copy saw. With "all doubts", it would answer those that nobody was shown.
  For the same reason, a retried `after` covers only what all its copies list.
- **`before` holds over `after`,** so two plants that differ need no further contest. A recall's end has rounds instead. "The latest time holds" would be as safe, but one mistyped year would void a gauge's values for good.

## What the rule for equal dates nearly broke

Copies with one `at` saw whatever any of them saw. That is sound because a tablet holds a measurement's date against what it saw. Two kinds of patch do not fit:

- A flag's date is held against nothing. A repeat after a revision would hide the escape that the first copy shows. So a tablet now holds a keyed flag's date against the end too, and marks the run if it does not follow. Those flags and the ones of earlier releases are not pooled.
- A value with no `at` is dated at its gauge's cut-off while the tablet's clock is behind that. Two copies then have one date although a rework came between them. Such a run now has a mark, and is not pooled.

## Values that were held before an old end

No plant moves an end any more, but a value that provably came before it is void on its own part. The order of the plant's log proved nothing after a restore, and needed a note of where the upgrade was. It gave way to
two facts that are signed: the ending plant's witness of the value's shift, and a void with the recall open above the value. Witnesses are compared by descent and not by number, since a restored plant uses its numbers again.

A value that reached the ending plant through another plant has no such witness. It is void if two weaker signs agree: it lies before the end in that plant's log, and its witness is dated before the end.
