# Three gaps that earlier fixes left in the API

Models noted each while fixing its neighbour. None had a script. The tests are in `crates/node/src/api/tests.rs`.

| how it showed | cause | fix |
| --- | --- | --- |
| A download went on after its token was removed. | Only a trail checked the token while it was sent. | Every read, and `/v1/send`, checks a named token before each 128 KiB. What the sockets hold already still arrives. |
| A node whose scheduler was stuck failed `/health`, and still gave readings that no hold could reach. | Reads do not pass through the scheduler. | They get the same 503. |
| A very long URL got a bare 414, and a malformed head a bare 400. | Hyper answers those itself. | Its answer is dropped, and a problem is sent. A bad head that is pipelined behind an unsent answer still gets the bare one. |

**Cost.** One `stat` for each 128 KiB that a named token downloads.

**Later.** A flipped bit in the writer of a later pack, and a false height that was far off, gave 503 `deferred`, and not 422. A pack of an unknown writer is now refused if the seal before it is another writer's.
A shift's missing parent is looked for in the whole lane, which costs a pass over that lane's index at each deferral. A tick's is looked for [once the tick is stuck](false-height-waits-for-ever.md).
The store's tests have `a_pack_of_an_unknown_writer_that_follows_another_writers_seal_is_refused` and `a_false_height_in_a_shift_is_refused_however_far_off_it_is`. Each failed before.
