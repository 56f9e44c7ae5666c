# Showing who is behind

## The problem

A peer's `level` only said that this node had dealt with the link's opening exchange. So a frozen plant stayed level until its link timed out.
`spreading` counted only what plants in reach lacked, so it was 0 while a dead plant lacked history. With relays it is harder still to know: a
plant hears from its keepers and its neighbours in the tree, and nothing of what the rest hold.

## The options

These were weighed on paper. Only the last was built, and the sizes are worked out and not measured.

| option | why not |
| --- | --- |
| Equal history hashes | They are hardly ever equal while orders flow, and say nothing of how far. |
| The comparisons that plants make anyway | A plant makes about three a second, so in a fleet of 40 it would hear of each other plant every 13 s. |
| The echoes by which a plant stays in touch | They go to half of the plants and cover only ticks. A plant that lacked a shift would look level. |
| Tallies of whole tips, at 70 bytes each | A shift change of 6,000 tablets would cost each plant 16 MB. |
| Tallies of 8 bytes of a writer's id and a seal's number | Chosen. It is about 11 bytes a chain. Forked chains are named in full. |

A commit pays for two map updates for each seal. All else happens in the sweep. The gap between tallies grows with the fleet, so a plant sends about 20
a second in any large fleet, and none in a quiet one. Nothing but the status reads the result, so a mistake here cannot hold up or lose history.

## Choices and mistakes

- `level` is strict: it is false whenever `behind_s` is not 0. A grace period would have kept it true under load, but a script that waits for `level`
  and then reads at that plant would have been misled. The page applies a grace period itself, and calls it *keeping up*.
- `spreading` is widened only in the status. Ticks must still not wait for a plant that is out of reach.
- Catch-ups were first timed where the opening exchange is advanced. A plant then counted none in the test, and it did once the tablet's `Level` was timed on arrival.
  A tablet hangs up right after that message.
- Names in metric labels were first escaped by hand. The test with a quote in a tablet's name showed that the library does it too.
- A metric for each tablet at each plant would be 240,000 series in the reference fleet. So a plant names only those that last delivered to it.

## Trying the guide

The guide's steps were run on three plants and two tablets, starting from version 0.1.0. That found two gaps. `revoke` needed the root key on a
plant's machine, so it got `--frontier` and `--output`. And when a new node dialled an old one, the old one could not parse the hello and named
only its own version, so the dialler now adds its own.
