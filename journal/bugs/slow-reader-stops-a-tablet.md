# One slow client kept a tablet from reopening

A model found it, as the tester `review`. A damaged tablet took no patch for as long as one client went on reading a trail.

**Cause.** A connection's task outlived the 5 s that a stop gives it, and held the store.

**Fix.** The server owns its connections, and ends those that are left after that time.

**Test.** The case, `cases/limits/slow_reader_stops_a_tablet.py`.

**Cost.** The slow client gets an answer that is short of its declared length, and must ask again.
