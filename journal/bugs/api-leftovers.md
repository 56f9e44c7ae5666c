# Three gaps that earlier fixes left in the API

Models noted each while fixing its neighbour. None had a script. The tests are in `crates/node/src/api/tests.rs`.

| how it showed | cause | fix |
| --- | --- | --- |
| A download went on after its token was removed. | Only a trail checked the token while it was sent. | Every read, and `/v1/send`, checks a named token before each 128 KiB. What the sockets hold already still arrives. |
| A node whose scheduler was stuck failed `/health`, and still gave readings that no hold could reach. | Reads do not pass through the scheduler. | They get the same 503. |
| A very long URL got a bare 414, and a malformed head a bare 400. | Hyper answers those itself. | Its answer is dropped, and a problem is sent. A bad head that is pipelined behind an unsent answer still gets the bare one. |

**Cost.** One `stat` for each 128 KiB that a named token downloads.

A flipped bit in the writer of a pack other than its first still gives 503 `deferred`, and not 422. Without that writer's key, it cannot be told from a sound pack of a writer whose enrolment has yet
to come. A false height that is far off looks like a missing cause in the same way. Nothing was changed. `cases/known/invalid_pack_is_deferred.py` shows both.
