# Flags that stand in for a refused file

**Problem.** A refused file must stop its failing parts, and yet leave nothing to dispose of once it is loaded. An earlier attempt gave up, since no flag could be taken back.

| question | chosen | set aside |
| --- | --- | --- |
| What is saved? | A flag for each failure, which laws 5 let a tablet withdraw | A value has no settled unit, sample or date yet, and a withdrawn value is still a finding. |
| What makes a repeat add nothing? | A row mark that hashes the file up to the failing line | A hash of the whole file changes as a log grows. A memo is lost in a restore, and unknown to other tablets. |
| Which load withdraws a flag? | One with the same text up to that line, or one that saves a failure with the same characteristic, sample, value, remark and time | The file's name will not do, since the next inspection is also `results.csv`. |
| Which parts? | Each that a load would name | Only known parts, at first. That [let a bad part pass](bugs/refused-file-stopped-no-unknown-part.md). |
| Which rows? | Those that the file or the plan plainly fails | A half-written line, or a number that a comma has split, only seems to fail. Its flag would outlast the mended file. |

The likeliest harm was a false escape: an old file is given again without its `--ignore`, after its failure was disposed of. So a failure gets no flag if it lies in a text that the tablet has loaded, or if its part
has that failure with the same time. Each recorded failure accounts for one row.

**What stays.** A tablet that loads the file without holding the flag cannot withdraw it. Loading the file again after a sync does. Broken XML and a table with no header show no part.

**Changed test.** The runtime's `refuses` demanded that a refusal saves nothing. It now allows these flags alone, and only if the refusal names failing rows.
It compares a flag's file and line, since its `source` also has the failure's time.
