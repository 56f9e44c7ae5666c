# What the fixes of laws 5 cost

`b026280d` and `93d9d6bc` ran in turn, three times each, on an otherwise idle machine with 32 cores. Every answer was right.

```sh
twinlaw fleet --plants 8 --sites 4 --tablets 100 --patches 50000 --order-rate 1000 --duration-s 15
```

| p99, in ms | `b026280d` | `93d9d6bc` |
| --- | --- | --- |
| Catch-up | 201, 176, 201 | 176, 176, 209 |
| Reconnect until saved | 59, 53, 55 | 49, 48, 61 |
| Order to receipt | 51, 50, 58 | 58, 60, 115 |
| The same for releases | 270, 270, 270 | 270, 279, 303 |
| Hold readable at every plant | 129, 127, 135 | 127, 131, 209 |
| The largest plant's processor time, in s | 13.0, 11.5, 11.8 | 13.1, 12.7, 12.2 |

Catch-up is the same. Receipts were about 9 ms slower in two runs, and the third run was not sound because of them. That was not traced.
The later commit also has the changes of `f2223b22`, so these figures do not tell the fixes' cost from those. The runs had no archives, whose signers now read each era back once more.

## With the later fixes

The same command ran for `b026280d` and `db193b58`. Every plant came to one history in each run.

| p99, in ms | `b026280d` | `db193b58` |
| --- | --- | --- |
| Until the tablet reads its work list | 98, 94, 96 | 109, 104, 115 |
| Reconnect until saved | 45, 64, 65 | 54, 55, 43 |
| Order to receipt | 49, 48, 48 | 98, 96, 100 |
| The same for releases | 270, 270, 270 | 270, 270, 270 |
| Hold readable at every plant | 127, 129, 129 | 127, 125, 131 |

Receipts missed their target of 60 ms, and the third run was not sound because of them. `288d6b03` already has that, with 80, 100 and 94 ms. There the slow receipts were
all in the first 10 s, after which the figure was 45 to 48 ms.

Its parent gave 74, 49 and 47 ms. Joins now take longer, so a first list of keepers probably has far plants that were ready sooner, and only a busy plant changes it.
Letting `nearer` in `keepers/lists.rs` hold for an idle plant too, with a margin of 100 ms, gave 47, 48 and 49 ms. That is [the fix](bugs/idle-plant-keeps-far-keepers.md).

## With near keepers again

The same command ran for `b026280d` and `d77b2204`. Every run was sound, and every plant came to one history.

| p99, in ms | `b026280d` | `d77b2204` |
| --- | --- | --- |
| Catch-up | 184, 193, 336 | 172, 193, 319 |
| Until the tablet reads its work list | 117, 119, 100 | 117, 127, 100 |
| Reconnect until saved | 55, 55, 53 | 51, 53, 45 |
| Order to receipt | 53, 51, 50 | 50, 53, 48 |
| The same for releases | 279, 270, 270 | 270, 279, 270 |
| Hold readable at every plant | 135, 131, 129 | 129, 131, 127 |

## With zone marks, chain marks and trials

The same again for `b026280d` and `0116c9a9`. Every run was sound. These runs have no archives and load no files, so they do not show what the marks cost there.

| p99, in ms | `b026280d` | `0116c9a9` |
| --- | --- | --- |
| Catch-up | 287, 180, 180 | 172, 197, 180 |
| Until the tablet reads its work list | 109, 96, 98 | 117, 113, 109 |
| Reconnect until saved | 60, 66, 57 | 50, 56, 47 |
| Order to receipt | 51, 50, 50 | 49, 49, 48 |
| The same for releases | 270, 270, 270 | 270, 270, 270 |
| Hold readable at every plant | 129, 129, 129 | 129, 125, 127 |
