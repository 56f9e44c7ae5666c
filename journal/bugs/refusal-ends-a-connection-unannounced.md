# A refusal ended its connection without saying so

- **Found by:** CI.
- **How it showed:** `a_token_for_some_kinds_of_step_can_write_nothing_else` failed once on a busy machine, with `Peer disconnected`.
- **Cause:** A call that is refused for its token, path or query is answered before its body is read. If the body has not all come by then, the connection is closed. The answer did not say so, and the client sent its next call on it.
- **Fix:** Such a refusal has `Connection: close`. An answer that the node is too busy or unavailable is left as it was, since a client repeats that call anyway.
- **Test:** `a_refusal_that_leaves_a_body_unread_says_that_the_connection_ends`, which fails without the header.
- **Cost:** One small allocation for each call, and a new connection after such a refusal.
