# A new plant was ready a moment before it counted

- **Found by:** A model, as developer.
- **How it showed:** The tutorial's test failed once on a loaded machine, since the first status had one more line.
- **Cause:** By the code, the roster took its step only at the next turn after the plant had become ready.
- **Fix:** Both happen in one turn.
- **Test:** Only the tutorial's test, which seldom meets the gap.
- **Cost:** None.
