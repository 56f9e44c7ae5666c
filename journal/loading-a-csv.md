# Loading a CSV of 50,000 rows

**Problem.** `twinlaw record` took 2.7 to 5 s on a CSV log, and 0.3 to 0.6 s on as many values in JSON. The target was 1 s, and the goal 0.4.
[The entry on file rows](file-rows.md#how-the-figures-were-taken) says how rough the figures are. Here `cb3e7c20` took 8 to 14 s.

**The newer rules of loads were not the cause.** They took 11.8 s in the command and 2.0 in the tablet, against 8.2 and 1.5 at `cb3e7c20`. The two kinds of build differ by about that much on JSON too.

## Where the time went

Five sixths was in the command, which judged the same texts again in every row. Checking the columns was 20%, in three passes. The survey of numbers was 18%, gauges 15%, and lists of words 14%.

| option | decision |
| --- | --- |
| Read rows on several threads | No. A row's meaning depends on those above it, a tablet has few cores, and the work would remain. |
| A quick path for simple files | No. Two readers must refuse the same files, and real files are rarely simple. |
| **Remember each judgement of a text while one file is read** | The judges stay as they are, and every format gains. A function keeps at most 8,192 answers. |

| change, in order | the command's processor, s | the tablet's |
| --- | --- | --- |
| Before | 11.8 | 2.0 |
| Judgements are remembered | About 4.5 | |
| Columns are checked once, texts are shared, keys are not formatted, and a clock is found by its digits' shape | 2.35 | 1.86 |
| A row decodes and hashes only the fields that differ from the row before | 1.85 | 1.66 |

## Other shapes

`benchmark/loading.py` gave these seconds of processor time, in the command and in the tablet. Only the log was profiled.

| 50,000 values | `cb3e7c20` | after |
| --- | --- | --- |
| JSON Lines | 0.10 + 0.51 | 0.09 + 0.61 |
| A log | 6.96 + 0.86 | 1.13 + 0.77 |
| A log with long names | 6.36 + 0.89 | 1.27 + 0.82 |
| A log with two values on each part | 6.76 + 1.86 | 2.19 + 1.73 |
| A form with limits in words | 4.43 + 1.31 | 1.09 + 1.60 |
| Q-DAS | 2.26 + 0.89 | 1.06 + 0.77 |
| QIF | 0.73 + 0.53 | 0.74 + 0.56 |
| One report and one command for each part | 12.3 + 1.47 | 11.7 + 1.47 |

A log takes a quarter of the time, and 2.7 times as long as JSON. That would be 0.7 to 1.2 s where the problem was measured, **so the target is near, and the goal is missed.**

The last row is another cost. Each command compiles its patterns, which is about half of a small file's time. Patterns that are compiled only when a text needs them are the next gain there.

## Tests

Seeded tests compare each new short cut with the plain function. We also gave 700 damaged files, with random options, to the programs from before and after. Their output and their errors were the same to the byte.

## Roofline

The command prints JSON, and the tablet parses it, so a load cannot beat JSON's 0.6 s here. Both profiles are now flat. In the tablet, comparing with earlier loads is 26%, staging 23%, and parsing and decoding 15% each.
The goal needs the reader to hand drafts to the tablet without JSON between them.

A later profile, on busy cores, found one hot spot in the command: about 6% is in 175,000 comparisons of no bytes, which this machine's `memcmp` seems to take a microsecond for. They come from `ends_with`, a search for a pattern, and `Times::add`.
That and parsing on several threads might gain a tenth, and neither was tried. The target is still missed.

## A second pass

*Wrong guess: those comparisons were of no bytes.* With call stacks, most of them came from the maps of short texts. The compiler had turned the derived comparison of a key's five words into one call of `memcmp`.

The changes were timed only together. The shares are from one profile before them.

| change | share of the command that it addresses |
| --- | --- |
| Short texts are compared word by word | 6% |
| A set of fields that a recent row had is not named, checked and written again | 9% |
| A row refers to its fields' JSON, and does not copy it | 2% |
| The file and the request each get their room at once | 2% |
| The tablet leaves new drafts where they are | 2% of the tablet |

`benchmark/loading.py` ran with both builds side by side. They had no link-time optimisation, and the cores had about seven runnable threads each.

| seconds of processor time: median and range | before | after |
| --- | --- | --- |
| A log, in the command, six runs | 2.14 (1.60 to 2.17) | 1.70 (1.54 to 1.81) |
| The same in the tablet | 1.36 (1.15 to 1.53) | 1.43 (1.29 to 1.49) |
| Two values on each part, in the command, three runs | 2.32 (2.24 to 2.37) | 2.18 (2.04 to 2.30) |
| Q-DAS, in the command, three runs | 1.40 (1.35 to 1.41) | 1.31 (1.06 to 1.46) |

So the command takes a fifth less for a log, and the whole load a tenth less. One pair of the six showed no gain, and the tablet shows none. **The target is still missed.**
For 80 files of the benchmark's shapes, most with damaged bytes, a dry run printed the same patches and errors before and after.

What is left is flat. The command reads the file three times, and the two surveys take 10%. Dates take 10%, limits 8% and page faults 10%. In the tablet, staging takes 27%, comparing 20% and parsing 18%.
The two work one after the other, since a file's last line can change what its first means.
