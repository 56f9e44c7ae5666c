# A sync whose site has gone dark

## How we knew

`twinlaw fleet --destroy-s` kills the largest plant's site without closing a connection, and gives that site's tablets no other address. Its first run had 12 plants at three sites, 40 tablets and 500 orders a second.
Nothing was lost. But the median tablet took 12.6 s to be served elsewhere, and the slowest 45 s, against a limit of 30.

The tests had missed this, because their tablets stayed connected, or their sites had three plants and a limit of 10 s. A tablet that works offline only ever calls `sync`, and a sync had two slow steps:

- It gave each address 2.5 s in turn. The nearest plants are the dead plant's mates, so a site of five cost 12.5 s.
- A sync that was under way waited 20 s for a silent plant.

## Options

| option | result |
| --- | --- |
| A shorter turn for each dial | Not built. A link that needs longer than the turn fails at all 13 addresses before the first gets its full time. |
| Dial every address at once | Not built. In a storm that is 13 handshakes for each tablet, and the quickest plant wins over the tablet's own. |
| The first address alone for 1 s, and then one more every 250 ms, with none given up | Chosen. A sound plant costs nothing more, and a slow link loses nothing. |
| The tablet pings, and gives up when no answer comes | Not built. On a slow link its ping waits behind its own shift. |
| The plant pings every 0.7 s, and the tablet bears 2.5 s of silence | Chosen. The wait grows with the time that the dial took, and doubles with each silence. The silent plant is dialled first, since the pause may have been the tablet's own, and that plant has the start of the shift. |

With both, the same run gave a median of 1.9 s and a longest of 2.9 s. Each is one run on a busy machine. The racing accounts for the median, since only a sync under way meets the silence.

An app that knows its plant could only name it, and so rule out all others. `first` in `POST /v1/sync` names it and keeps the others, and `twinlaw fleet` now uses that.

## Wrong guesses

- In the simulator the race first took 5.7 s, and we suspected the wait for a second copy. In fact a tablet with no link counted as idle, and looked at its timers only every few seconds.
- The pings made a sync with nothing to send count as two round trips, and seed 710 failed. A ping and its answer no longer add to that count.

## Checking a destroyed site

Hosts compare tallies, so that no host needs another's records. But an order that had no answer may have survived or not, and a tally cannot say "either".
So the site's orders of the last 30 s are recorded one by one, at both ends. Recording all of them would have been 340,000 at the reference size.

`twinlaw fleet` now names each plant's site. The reference fleet is prepared before its delays are set, and plants that have once had a quick round trip are at one site for good.
