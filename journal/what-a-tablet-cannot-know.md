# What a tablet cannot know

A model reasoned through these three from the code. None is changed.

## A repeat makes a dated value count after a void

A tablet has let go of a part, and so of a gauge's void. It saves a keyed value that is dated after the void, which is struck since it did not see the void. A restored life that holds the void repeats the call, and the value counts.

The repeat says that it saw the void only if the date follows the news of it. So the value counts on the same grounds as any dated value, and a value from before the void stays struck.
The laws could ignore what the later birth saw. But a clone has the later birth too, and may take the call first. The original's blind repeat then gives the same two runs, and would void a good value and make an escape.
Only a time of saving in each keyed run could tell the two apart, and all that it would do is keep a good value void.

## Photos after every plant is restored

A tablet lets go of a photo once two sites have it. If every plant then goes back to an earlier backup, no disk has it. Keeping it until a backup has it would not do, since an older backup may be the one that is restored.
The guarantees now say where the copies are after a tablet has let go.

## A part that joins a list with only the tablet's own patches

A tablet shows all of a tick or a shift for its parts, or none. It has fetched A, and then measures and follows B while offline.

| history | the right answer for B |
| --- | --- |
| One tick held A and C. B is new. | In work |
| One tick held A and B. | Held. To say "in work" beside the held A shows half of the tick. |

The run that the tablet fetched for A names neither B nor C. The two folders differ only in hashes of the tick's other run. To test such a hash, the tablet would need that run's text and parents, which it lacks.
So it refuses B in both, says that a sync ends the wait, and shows the inspector's own values with `as_held`.

A new format would not end this. Each run would have to name every part of its tick or shift, which may be 200,000 names beside a patch of 10 bytes. And every run that is already signed would still lack them.
