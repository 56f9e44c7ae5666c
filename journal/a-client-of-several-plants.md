# A client of several plants

**Problem.** Restarts of 1.6 and 6.5 s failed 109 and 561 calls at one plant, and none at the others. The Python client took one address, and tokens were made for each plant.
The client also saved a table that a proxy had cut short, and Prometheus needed a token that could export any part.

## Turning to the next plant

- **Keep to one plant.** Taking turns would spread the load, but a program would then often read behind its own order, and most cursors of the feed would be stale.
- **A hung plant.** A short timeout would break off a table or a release that rightly waits. So the client asks `/health` every 2 s during a call, as the command does, and leaves after 5 s of silence.
  A refused connection or a 503 there is no silence, since a stopping plant still answers the calls that it has.
- **One URL still tries once.** Programs rely on getting a 503 at once, and the port of a node that was found by its folder may be another program's after a restart.
- **One token.** Copying the token's file needs no new code. A token in the fleet's history would be a new format, and would reach every tablet.

## The end of a table

The client trusted the chunks of HTTP. A proxy that takes a closed connection for the end sends sound chunks, or a length of its own.

| option | why not |
| --- | --- |
| Check Parquet's last four bytes | CSV has no end, and a table breaks off between rows. This check is kept for nodes of earlier releases. |
| An HTTP trailer | Python's `http.client` discards trailers. |
| Make the table whole before sending it | That takes disk in proportion to the plant's history, and delays the first byte until the last. |
| The client names a random mark, which the node sends last | Chosen. It costs 32 bytes, and other clients get the bytes that they always got. |

The command calls its node on loopback with no proxy. A test breaks its answer off at three places in a chunk, and it keeps the old file each time.

## A token for the metrics, and a rollback

| how it is stored | what `cb3e7c20` would do |
| --- | --- |
| A new word for its access | Answer 503, fail `token list`, and be unable to remove it |
| `read-only` with a further field | Pass over the field, and grant every read |
| Under the extension `.metrics` | Drop the extension in `token resume`, and grant every read |
| Under the hash of a prefix and the token | Grant every read to whoever sends that prefix |
| Under the name `metrics-HASH` | List, back up and remove it, and never find it for a call |

The last was chosen. The others were judged by reading that release, and `cases/upgrade/metrics_token_stays_narrow_after_a_rollback.py` runs it on the last.
