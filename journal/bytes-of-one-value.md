# A single value keeps its format

## The problem

A [connected tablet's single value](values-ride-along.md) costs every plant 436 bytes. The target was 250, and the goal 130. That needs a new format, so we counted the bytes before choosing one.

| bytes of one value, once the log's dictionary has settled | |
| --- | --- |
| The signature | 64 |
| The previous seal, the run's parent and the writer | 32 each |
| The nonce, the part's name and the value | about 98 |
| The record's frame | 18 |
| The witness, in a plant's tick | about 72 |
| The index's rows for the run, the witness and the seal | 35, 35 and 11 |

`experiments/trickle/value_cost.py --tablets 800` gave the totals. The shares come from reading the records of its log.

**The roofline** for a record that can be checked by itself is about 254 bytes with its witness and index. So even a perfect format of that kind misses the target.

## Options

All savings are estimates. None was built.

| option | saves, bytes | why not |
| --- | --- | --- |
| A dictionary with each tablet's id, nonce and usual text | 80 | On the reference fleet a log file lasts about 20 s, and has four packs of each tablet. The dictionary would cost more than it saves. |
| A record that leaves out what its writer's last record has | 60 to 145 | One damaged record would take its successors with it, and one read would become several. At least 248 bytes remain. |
| A witness that names its tablet and seal briefly | 35 | Audits, archives, the Python verifier and recalls all read witnesses. Each would need a second form for ever. |
| Witnesses' rows in the index's packed blocks | 29 | It is the cheapest step, but it changes the index's format for 7%. |
| One seal for 15 to 30 s of a tablet's values | 270 to 350 | It alone meets the target. But a value would no longer show at every plant within 2 s. |

## The decision

We keep the format, and **the target is missed.** At 600 values a second these bytes are 0.26 MB a second, beside 4.3 MB of log on the full working day.

The processor time was 279 µs at another plant and 533 µs at the tablet's own, in one run with the plants' folders in memory. Earlier runs on a disk gave 332 to 375 µs, against a target of 350 and a goal of 150.
The profile is flat. The signature takes 21 to 24 µs and abridging the record 9. Most of the rest is waking threads and passing messages, which a value shares with orders when there are any.
