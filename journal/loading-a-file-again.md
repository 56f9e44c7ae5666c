# Loading a file again

## The problem

The command fetched each part's trail, guessed which rows of a file were old, and then posted the rest. Each fix had added a guess: whether a time was a
row's own, whether a footer was a standing one, whether a sheet had only been sorted. Twelve of its cases were still marked as expected to fail, and four new ones
released a bad part or counted a value twice. Two histories can give the same bytes: a log that has grown, and a retest that starts like the first test.
No guess tells those apart.

## The design

The tablet goes by two facts, and otherwise refuses. It remembers each text that it has loaded, and each load marks its runs in the history.
[The manual](../spec/files.md#loading-a-file-again) has the rules. The comparison and the write share the journal's lock, so the command needs no lock of its own.

| question | chosen | other options, which were reasoned about and not built |
| --- | --- | --- |
| What is remembered? | Up to five memos for a load, whatever its size: its text, its text with its rows, that with its time of writing, its nonce, and the text above an unended last line | A print of each row costs the square of a log that is loaded after each row. A list in memory grows with the tablet's life. Memos are already sealed and backed up with the keys of calls. |
| How is a loaded start found? | One running hash, and a look-up at each line's end | The earlier code tried 64 likely ends, and missed a DFQ file that grew by a large part. |
| Which load does `--replace` take back? | A *log*: a load, with those that grew from it, replaced it, or repeated all of it under `--only-new` | With one load for each nonce, a sheet's second correction finds two loads. With the file's name, a test and its retest are one. |
| What makes two tablets' loads copies? | A nonce from the text and its rows, if each row has a time of day | A nonce from each part's rows alone would also cover a grown log. But it would take a failed retest with a stale time, in another file, for a copy. |
| Is the start of a job a time of day? | Only while the whole text is unchanged | Always: a retest that starts like the first test is left out. Never: a QIF file with only `InspectionStart` counts at each tablet. |
| What does the API take? | The file itself, and a converted one from the command | With only converted files, the Python client could load no CSV. |

## What went wrong on the way

- **The memos alone were trusted** for a row that its lane lacked, unless a loss was on record. That was meant for a tablet that lets go of lanes. But the salvage of a damaged log keeps
  memos, and an operator removes the record of a loss, so a lost file read as "already recorded". A row is now skipped only if its lane has it.
  A disk budget must therefore note which lanes it let go of, and skip the rows of `Known::rows` there.
- **Ties were worked out again** after old rows were left out. In a load they go by places in the call, which keep their gaps, so that made a result incomplete.
- **A value of JSON Lines with no `at` counted as undated,** which refused `cases/tablets/withheld_part_takes_no_file.py`. Such a value says that it was taken just now. It is later than
  another format's results. It is not later than other JSON Lines, or a corrected file of them would count both values.
- **The simulator's checker allowed one refusal after a lost disk.** In one seed a wiped tablet loaded its log, and then fetched its earlier life's rows, which refused the next load. The refusal is right.

## What it costs

Thirteen cases that demanded a load now demand a refusal and its option, and two that demanded a saved failure demand that the refusal names it. The change removed 2,299 lines of source and added 1,983, of which
about 1,400 are the transaction. Sixty scripts became 60 tests that run in about a second.

These are seconds through the command, from one run of an optimised debug build on four shared cores. "Peak" is the tablet's memory after eight loads, one of them through the API.

| file | rows | load | copy | one more row | `--replace` of each value | peak |
| --- | --- | --- | --- | --- | --- | --- |
| One characteristic of one part | 10,000 | 0.23 | 0.31 | 0.33 | 0.30 | 90 MiB |
| | 100,000 | 2.5 | 2.6 | 2.3 | 4.1 | 497 MiB |
| 50 characteristics a part | 10,000 | 0.29 | 0.27 | 0.24 | 0.40 | 65 MiB |
| | 100,000 | 3.2 | 2.9 | 2.1 | 3.8 | 288 MiB |
| A part a row | 10,000 | 0.44 | 0.32 | 0.38 | 0.94 | 119 MiB |
| | 100,000 | 3.5 | 3.1 | 3.0 | 8.0 | 575 MiB |

With 10,000 rows, `7f7db13` took about as long for the first two shapes, and 3.1 s, 5.5 s and 4.9 s for a part a row, since it asked for each trail. Its tablet peaked at 41 to 72 MiB, because the
command did the comparing. A load holds up the tablet's other calls while it compares, and a part's rows are all decoded at once. Both could be cut.
