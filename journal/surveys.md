# Surveying each held suffix once

## The problem

In a fault run with small disk budgets, a cause was lost, and 606 suffixes then stayed unreadable for over 18 minutes. Nothing was gone for good.
Adoption waits for a survey of all that is stuck, and that survey did not end. A model that read the code found three causes.

1. Each link of a tablet began a survey of its own, and those outrank the survey that adoption needs. All of them share the caches of old blocks.
2. A survey that found one block cold was thrown away, and began again from its first pack. So was a finished one, if the search that follows it found a block cold.
3. A sync went on after its caller had given up, so each retry added a link.

## The design

- A suffix is read once into a checklist of questions for the log. A survey keeps its answers across fetches and rises of the floor, and asks only what is open.
- A plant keeps each checklist for later surveys, also after a failure. "Held" stays true. "Absent" is asked again only if that lane has got a run since.
- A tablet is asked about its suffixes on one link at a time. Its other links wait, unless that link has fallen silent. If the round fails, the next link has its own.
- A sync ends when its caller hangs up.

## What was not chosen

- **Pinning every block that a survey reads** was the first draft. A read that pins must do without the archive's memos, so each look-up would have gone
  through the tables of every era. Only the first cold look-up of each lane now pins its way.
- **Keeping only the answers "held"** needs no test of whether a lane has grown. But nearly every answer about a stuck shift is "absent", so that would have saved little.
- **One lock for each suffix,** so that two surveys share their work while both run, would hold a lock across reads of the disk. Surveys take copies, and hand them back.
- **Trusting checklists for ever.** The survey that comes after a minute with no change is also what finds a damaged suffix, so that one starts afresh.

## What each part gains

Each row is a test in the simulator, with only that part switched off and on.

| part | off | on |
| --- | --- | --- |
| One round for a tablet: requests for lanes, with ten syncs at once | 10 | 1 |
| Kept checklists: a second stuck shift, with the archive away | The survey waits for the archive. | It needs no archive. |
| Pins: bytes fetched in two waits of 35 s, which outlast the caches | 344, and not yet done | 307, as with no wait |
| Passing a failed round on: requests for lanes, with five syncs and a full disk | 2 | 5 |
| Ending a sync whose caller has gone | It runs to its end. | It ends within 0.3 s. |

For the row on failed rounds, the return of a tablet's heads after a failure was off too. Either rule alone makes each link ask.

On real processes, a tablet brought 60 shifts on 200 archived lanes. Its sync cost the plant 1.5 s of processor time before, and 17.8 s with 30 abandoned tries.
With all parts together, those cost 0.5 s and 0.7 s. Each is one run of a debug build on a busy machine.

The fault run itself was not repeated.
