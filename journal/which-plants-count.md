# Which plants count

**Problem.** A release is judged against every order that a majority held, so all plants must agree closely enough on who there is. The roster added plants on one side of a split: one that returned from
retirement, a stranger, or one that was started alone. It then guessed which side had been right, from which list had news and from the sets that had counted before. [The bugs](bugs/plant-returns-to-one-half.md) kept coming, and two were open.
[The manual](../spec/membership.md) has today's rules.

## What was chosen

A plant counts only once every plant that counts has saved that it is joining, and a release needs over half. So nobody is added behind another's back, and there is nothing to guess afterwards.

| option | why not |
| --- | --- |
| A numbered list in the history | A plant that has yet to catch up can write no tick, and it is the one that most needs `retire`. History also arrives by file from sites with no link, which must not count. Weighed on paper. |
| The consent of a majority, as before | One snapshot among that majority loses it. With all, any other plant that a release hears has it. |
| Over half of the union, when two lists meet | Three strangers and one plant of three are four of six, and release over the hold of the other two. On paper. |
| Every plant goes by every list | A site of one that meets the fleet, and then fails, would stop all releases. On paper. |
| A forced retirement as a flag in the one list | The plants that the site adds afterwards would count in the fleet with nobody's consent. On paper. |
| **A forced retirement begins a new list, and a plant goes by the longest and by its own** | Chosen. A running plant that finds itself forced out is a fact, and that alone undoes the force. |

Over half of the plants that are known to count is not quite enough. Two joining plants may both count already, and two of three then miss three of five. So silent joining plants are added to the number of which half must be
heard. A plant says that it is joining only once it could start, or each abandoned attempt to add a plant would count against releases.

## Wrong guesses

- **That the doubt of a wiped plant could go.** It was deleted, and two of the simulator's tests failed. Their hold is now with a minority, so the promise does not need the wait. But it costs little, and it covers plants that
  were started alone and do not count yet. It came back as one function.
- **That the longest list is the one in which most plants count.** A site that forces the others out one by one leaves a trail of lists, which have copied plants that never heard of them. One of those tied with the fleet's own, and
  made the site count at once. Another, of two plants, stopped the releases of a plant that had no part in it. A disputed list now weighs and binds only those that went along with it.
- **That a new plant is heard in time.** In a fleet of two, the first plant needs the second as soon as that counts, and had only its empty echo. Three tests that revoke straight after a join failed. The second plant now answers
  the same question again as it becomes ready.
- **That only the forced retirement needs repeating.** In seed 342 of the theme `leaving`, two plants forced different ones out at the same moment, and a third retirement had a majority only within one of those lists. It was lost with that list.

## Checks

The tests beside the rules visit every state of fleets of three to five plants, with each choice of who hears whom. They demand that no release misses a majority, and that all end with one list once they have met.
The rule for a start is checked for every fate of each keeper, and every set of keepers that could have had a tick.

## Cost

- Exactly half of a fleet no longer releases, and a fleet of two needs both.
- No plant joins beside a dead one until that is retired.
- A roster is now sent whole after each change, at about 80 bytes a plant, and at most every 5 ms times the number of plants.
