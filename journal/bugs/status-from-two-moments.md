# A status from two moments

A fault run on a very busy machine got two statuses from one tablet with the same `history_hash`, and with 25,859 and 25,860 `entries`.

The status counted the entries with one reader, and took the hash with a second. A patch or a commit between the two was in one figure and not in the other.
An auditor who compares two nodes would have taken that for a broken P2. No history or reading was wrong.

Both now come from one reader, after it is fixed at the frontier. Backups also give both, but from a copy that nothing writes to.
