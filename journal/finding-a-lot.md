# Finding a lot in any spelling

A recall must not pass over `h-9` for `H-9`, nor over a heat that only a plan's line states.

**Hold, or refuse and name the spellings?** A refusal cannot know the spellings that offline tablets will bring later. So a recall
holds them. Two lots that differ only in case or spaces are now held together, and a lift answers each part. `H9` and `H-09` stay
other lots, since `1-23` and `12-3` would otherwise be one. An end still needs the exact lot, so no receipt is judged differently.

**Archives.** A directory has only hashes of exact fields, and nothing about plans. No query can find other spellings in it.

| option | why not |
| --- | --- |
| Try the likely spellings | It misses the rest in silence, and all lines of plans. |
| Read every archived part for each recall | It costs the whole archive for ever. |
| Read every part of each span that has an old era | Merging soon puts most new eras into such a span. |
| **Keep the roots of the old directories in one row** | Chosen. Merges keep the oldest such row, so only the parts of old eras are read. |

So at a fleet that archived with b026280d, each recall, and each listing or table by a field, reads all parts of those eras.
That was not timed. New eras cost what they did, and one row more.

**Plans.** An era's terms need the plans that its runs cite, which are mostly in earlier eras. If one cannot be read, the era says so,
and its parts are nominated for every field. Otherwise one lost object would stop all later eras. The catalogue does the same for a
plan that is cold.

**Gauges.** A recall of `G-7` missed `g-7` in the same way. Its void now goes into a lane under each spelling there, so readings still compare
exactly. Recalls that an earlier release ended stay exact: good values since then did not list their ids, and would all be void.

**A limit.** The plain form uses Unicode's tables. A character that a later Unicode assigns may get another term from a later build.
