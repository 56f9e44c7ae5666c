# A slow upload lost its refusal

- **Found by:** A model that tested f2223b22.
- **How it showed:** A body that was too large and took over 5 s to send got a broken pipe, and not its 413.
- **Cause:** The node discarded a refused body for a fixed 5 s.
- **Fix:** It discards for as long as the body comes at 4 KiB a second, and no other client needs the connection, up to an hour.
- **Test:** `a_client_that_sends_a_refused_body_for_a_minute…` in `crates/node/src/api/server.rs`.
- **Cost:** Such a client keeps a connection while there are enough.
