# What was known on a date, and who confirms it

## The problem

An auditor asks what the maker knew when it shipped a part. The trail dates a failure by when it was measured, which may be days before any plant heard of it, and a frontier helps only if someone saved one that day.
A stale tablet's export of an escape also replayed as `released`, with exit code 0. [The definition](../spec/dating.md) needs no new format, since exports already carry plants' witnesses.

## A date is only an upper bound

A witness or a receipt shows that a plant held a run *by* some time. The first draft called every run "learnt later" whose earliest such time was after the date. That is wrong in the direction that flatters the maker:

- A plant that crashes between saving a shift and its next tick never witnesses that shift. The next day's witness covers the seal, so a failure that the plant had on Monday would read as learnt on Tuesday.
- An export has witnesses for only some of its runs, and the others are dated by their descendants.

So a run is *later* only by a witness of its own suffix, by its own receipt, or by a cause that is later. Any other run is *undated*, and the answer is then not sure. The rule for causes keeps that rare: all that follows a later order is later too.
A tablet's own time is never used, since that clock is the one in question.

## Where a node finds the basis

| option | why not, or why |
| --- | --- |
| From its own index of witnesses | It is quicker and has no limit on runs. But it is a second copy of the rule, and a node could then answer otherwise than its export replays. |
| **From its own export, opened as an auditor would** | One function serves nodes and replays. A dated read costs an export and its checks, and nothing is written or indexed for it. |

Only the second was built. An export for a date has the witnesses of 16,384 runs and not of 1,024, because a connected tablet makes a run of each value.

## Confirmation

`--compare` fails on any lane that differs, and the lane of a busy assembly, which is carried only so that receipts can be judged, may differ between any two plants. So `--min-plants` goes by the part and its components alone.
Each export must agree, and not only enough of them: a fourth file with a failure in it must never be outvoted by three without.

## What it cannot show

- Dates are plants' claims. An exporter can leave out the earlier of two witnesses, if a shift was handed to two plants.
- "Known" means known to some plant. A recall counts from when its void or hold was written into the part.
- A file does not say that it was made with `--as-held`, so three such files can confirm a part that is owed a hold.
