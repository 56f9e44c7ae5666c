# What one peer may take, and what fuzzing did not find

## The problem

Every queue had a named limit, and the parsers refused huge lengths and deep nesting from the start. Reading the exchange
with one question, "what if a tablet with a real key does this for ever?", still gave a list of holes. We wrote a peer for
the tests and ran it against a real plant before changing anything.

| the peer | what happened |
| --- | --- |
| Ends a transfer with an 8 MiB reason | The plant repeated it in an answer, hit an assertion on message size, and died |
| States a work list with long locators | 150 pages of 7 MB were all kept. The limit counted lanes. |
| Asks 100 times for 200,000 chains | 1,778 MiB |
| Hands over 1,000 made-up tips, and trickles | An honest tablet's sync got no answer in 60 s |
| Is 60 honest tablets on slow links | The same |
| Asks for 70 work lists, and gives no credit | A new tablet's first contact got no answer in 60 s |
| Opens 3,000 connections and says nothing, with no key | An honest sync failed after 10 s |
| Sends 30 small suffixes with far heights, 6 MB each once verified | All were shelved and kept in memory |
| Sends 1,024 packs of 32 MiB of zeros in one suffix | No outcome before the link timed out |

There were three mistakes. Limits counted things and not bytes. They were on a link, and links are free. And a slot went
to whoever came first, for as long as they liked. So limits are now on the key and in bytes, and a tablet's fetch that
waits for its sender gives up its slot after a second. `spec/limits.md` has the numbers.

Two more came from reading alone. Admission and lanes both compared each run with every earlier run of the same header,
which is fine for a restored tablet's one or two. Both now keep a set of entry ids, only where there are twins.

## Options that we reasoned about and did not build

| option | why not |
| --- | --- |
| A fixed largest ratio of compression | Honest repetitive notes pass any useful ratio, and a refusal would strand them on the tablet. The limit has 1 GiB of room before the ratio counts. |
| Drop the oldest handshake when all places are taken | In a storm the oldest is an honest tablet on a far link. A silent connection takes no such place instead. |
| A limit on twins in a pack | It would be a new rule of the format, for what was only a slow loop |

## Damage on a tablet

A tablet's journal with wide damage used to keep it from starting. Now the unreadable batch is set aside. What follows it
is the hard part, since an id covers all that an entry builds on. Dropping those patches could hide a failure. Keeping
them hidden until their parents come would work for a lane that a plant still has, and never for the tablet's own lost
pack. We put them on what is left and say that their ids changed. That always makes progress, at the price of new ids
also where a plant could have sent the parents again. Corrections that name the old ids lose their effect.

Lanes come in packs that no peer has a copy of, so they cannot be mended in place. Letting reads use a later copy would
break the rule that log order is causal. The tablet opens its data again instead, which reuses the recovery that the
store's tests already cover. The test of this also found that recovery kept the work list's token, so the plant never
sent the lost lanes again.

## Fuzzing

libFuzzer with overflow checks, at the lowest priority on 32 cores whose load was often above 100. Each
target ran for 600 to 750 s by the clock, so some got little processor time.

| target | runs | edges | target | runs | edges |
| --- | --- | --- | --- | --- | --- |
| `cbor` | 15,450,665 | 1,461 | `index` | 306,576 | 11,499 |
| `run` | 7,051,989 | 6,979 | `damage` | 25,669 | 13,550 |
| `enrolment` | 10,668,338 | 511 | `patches` | 1,539,025 | 9,973 |
| `suffix` | 655,716 | 11,491 | `order` | 2,419,535 | 13,882 |
| `history` | 19,497 | 20,557 | `strings` | 11,390,217 | 5,058 |
| `export` | 293,662 | 9,122 | `csv` | 190,592 | 3,230 |
| `peer` | 119,045 | 19,741 | `qif` | 5,394,477 | 3,721 |
| `log` | 798,188 | 9,726 | `dfq` | 2,210,076 | 2,803 |

No parser panicked. Both findings came from comparing answers, and not from a crash:

- Making the seeds of `export` showed that a tablet which had been sent a run twice wrote an export that no auditor accepts.
- `damage` found in 262 runs that a tablet with a cut log and unsent patches gave a reading that differs from the sound
  disk's at the same basis.

Eight targets first stopped on a 20 s timeout. Each of those inputs runs in under 130 ms: the process had not been
scheduled. They were run again with a timeout of 300 s, and the table has those runs.

The fuzzer found nothing in the first table, and could not have: its inputs are a few KiB and it has no notion of a
starved peer. `history` and `peer` were still finding new edges when they stopped. The rows of an index segment were
fuzzed only with their checksums left wrong, and the TLS handshake itself was not fuzzed.

Eight targets ran again for 600 s each at a0dc682, after the log's layout had changed, and found nothing: `log` 2,279,581 runs, `index` 409,100, `damage` 59,112, `suffix` 1,391,090,
`peer` 333,142, `history` 22,233, `export` 115,975 and `run` 10,424,908.

Eight ran for 200 s each at 7f92e1a, on a busy machine, and found nothing:
`suffix` 374,949, `log` 344,943, `peer` 50,545, `history` 4,433, `damage` 35,351, `order` 1,464,925, `export` 17,003, `patches` 832,861 runs. That is little for `history` and `peer`.

## Every bound, as it stood at `070532d`

[The manual](../spec/limits.md) keeps those that an operator can meet. This is the whole list.

### Connections

| what | limit | past it |
| --- | --- | --- |
| Connections that have sent nothing; handshakes in progress | 8,192; 1,024 | Further ones wait, and those older than 3 s are closed |
| Time until a link is up | 10 s | It is closed |
| Links that peers open; that one peer opens | 16,384; 128 | The connection is closed |
| A message, either way | 8 MiB | The link ends |
| Messages before the hellos are over | 16 MiB | The link ends |
| Bytes received and not yet handled | 16 MiB for a peer and kind of socket, 256 MiB in all | The socket is not read. Nothing else holds up a plant's ticks. |
| Bytes queued to send | 64 MiB for a peer, 1 GiB in all | Links with more than 1 MiB queued end, and are dialled again |
| Silence on a link between plants; on a tablet's. Any part of a message ends a silence. | 6 s; 20 s | The link ends, and is dialled again within 0.5 s; 2 s |
| Other addresses that are remembered for one plant | 4 | The oldest is forgotten |
| A reason that a peer gives | 500 characters | It is cut short |

### Fetching

| what | limit | past it |
| --- | --- | --- |
| Tips that a peer has shown and this node lacks; those of them handed over | 200,000; 20,000 | The link ends |
| Announced suffixes waiting for their turn | 100,000 | Dropped, and found by comparison |
| Fetches at once: for ticks, for waiting orders, handed over, small, announced | 64, 16, 48, 32, 12 | They queue |
| Fetches from tablets that still wait for bytes after 1 s, and so give up their place | 256 | They keep their place |
| Fetches from one tablet | 16 | They queue |
| Silence in a transfer; before a work list's answer | 30 s; 10 minutes | It is given up, and asked for again |
| Broken-off suffixes that are kept to resume | 256, for an hour | They are fetched from their start |
| Relayed ticks and small suffixes waiting to be checked | 64 MiB, and as much for those to keep | The oldest are dropped, and found by comparison |
| Deferred suffixes, with what is known of their runs: from one tablet; in all | 64 MiB; 1 GiB | A tablet's next one is held only in memory, and is not reported as saved |
| Loose lanes: from one tablet at once; held in all | 256 MiB; 1 GiB | The sync is a 503, and they are asked for again |
| Deferred suffixes, or loose lanes, with the copies of what is stuck at other plants | 2 GiB | No more are copied, and the log says so |
| Deferred suffixes held only in memory | 64 MiB, 20,000, 30 s | Dropped. The sender still has them. |

### Serving

| what | limit | past it |
| --- | --- | --- |
| Bytes of one transfer on their way; of all | 4 MiB; 128 MiB | The sender waits |
| Transfers on one link | 256 | The link ends |
| Transfers to one tablet; answers to its work list; memory for a peer's wants | 24; 4; 16 MiB | The want is deferred |
| Answers to work lists that are on their way: to one tablet; to all | 4 MiB; 128 MiB | The answer waits. Past the second, each tablet is sent 128 KiB at a time. |
| Work lists that are arriving or wait for an answer | 384 MiB | The link with the largest one arriving ends |
| Remembered work lists: their lanes; those of one tablet and its clones | 2,000,000; 8 | The longest unused is forgotten, and its tablet states it again |
| Causes being looked up for one link | 256 | The question is dropped, and asked again |
| Tips listed for tablets' comparisons at one moment | 500,000 | The next tablet's link ends |
| Writers in a fleet | 100,000 | A comparison with an empty node does not fit in a message, and its link ends |
