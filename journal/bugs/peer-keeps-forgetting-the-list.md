# A sync ended with "the peer keeps forgetting the work list"

Seed 400711 of the simulator's theme `eras` found it, at `ef9b3b60`. No answer was wrong.

**Cause.** A plant fetches what a step of an answer will read before it takes the step. A block counted as at hand if the cache on disk listed it. But that cache is never synced, and a power cut had torn it.
Each step then met one torn block and broke off, and the tablet gave up after four.

**Fix.** A copy from before the start is checked once before anything counts on it. So are the other copies in a file in which a read has met damage.

**Wrong guesses.** That a cache of size 0 lost blocks between the two, and that the floor rose under the answer. Traces of 300 seeds showed only harmless single repeats. Building the old commit, and a breakpoint on the cold read, took less time than either guess.

**Test.** `cold::a_work_list_is_served_at_once_though_a_power_cut_tore_the_cache`.
