# Held, dropped or absent

Several bugs had one cause: the code could not tell history that was dropped from history that was lost, or that it never had.

## The floor

Only a drop, a leap or a tablet's successor raises the pack log's floor. Recovery used to raise it to the first file that it found, which the shelf needs. The shelf now asks for that itself, once its loss is on record.

| a second record of the floor | outcome |
| --- | --- |
| In the floor's own file | Not built. That file is named by its hash, so an existing floor could not gain it. |
| A small file that follows the manifest | Not built. A crash between the two leaves it wrong, and it needs room. |
| **The name of an empty file, made before the manifest changes** | Chosen. With two such names, the log's files show which one counts. |

## Look-ups

`Snapshot::whereabouts` answers logged, dropped or absent, and is cold if only the archive can tell. Each caller of `log_alone` was read again:

| caller | what it does with something that the log lacks |
| --- | --- |
| The ages of orders | It gave no age, which was the bug. It now asks `whereabouts`. |
| `Safe::through` | It does not count an older seal as safe, so a tablet keeps more. |
| A tick with no archive | It writes the hold without its lane, as the manual says. |
| `verify` | It requires the log to have its own packs, and asks the whole store about their causes. |
| `unlogged`, `may_hold` | Their callers then ask the whole store. |
| `is_anothers` | It refuses a seal only on what it finds. |

`log_alone` still gives a plain snapshot, so the type does not hold a new caller to this.

## Long reads

The feed's cursor names its era by the manifest's id. A table and a dry run keep the tips of all chains. `send` and `backup` hold the floor, since both write to a disk and wait for no client.
A page of a listing still gets 409 `stale-cursor` after a drop, since its `next` would otherwise need thousands of tips.
