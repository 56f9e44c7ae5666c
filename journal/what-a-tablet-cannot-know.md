# What a tablet cannot know

A model reasoned through these four from the code. None is changed.

## A repeat makes a dated value count after a void

A tablet has let go of a part, and so of a gauge's void. It saves a keyed value that is dated after the void, which is struck since it did not see the void. A restored life that holds the void repeats the call, and the value counts.

The repeat says that it saw the void only if the date follows the news of it. So the value counts on the same grounds as any dated value, and a value from before the void stays struck.
The laws could ignore what the later birth saw. But a clone has the later birth too, and may take the call first. The original's blind repeat then gives the same two runs, and would void a good value and make an escape.
Only a time of saving in each keyed run could tell the two apart, and all that it would do is keep a good value void.

## Photos after every plant is restored

A tablet lets go of a photo once two sites have it. If every plant then goes back to an earlier backup, no disk has it. Keeping it until a backup has it would not do, since an older backup may be the one that is restored.
The guarantees now say where the copies are after a tablet has let go.

## A part that joins a list with only the tablet's own patches

A tablet shows all of a tick or a shift for its parts, or none. Take a tick that holds A and B, and another that holds A and C. The run that the tablet fetched for A names neither B nor C, and its proof has only hashes of the rest.
So the tablet cannot tell whether B lacks a hold. It would take a new format.

## The old list of an upgraded tablet

Release 0.2.0-dev kept only a hash of the list that it last fetched. That can confirm a guess, and the one guess at hand is every part with a fetched run.
It is right only if no part ever left the list and each listed part had history, as in the marked case and hardly at a tablet in use. For any other list the folder does not tell, and one sync ends the wait.
