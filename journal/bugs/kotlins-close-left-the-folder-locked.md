# Kotlin's `close` left the folder locked

- **Found by:** A model that tested f2223b22.
- **How it showed:** After a call with half an emoji in a text, or during a sync, `close` did not stop the tablet.
- **Cause:** UniFFI's `close` gives up one handle. Each call clones another before it converts its arguments, and leaks that if they throw.
- **Fix:** UniFFI has no hook for either, so our generator corrects the Kotlin that it has written: `close` calls `stop`, and such a text throws `BadInput`. The version is pinned, and the generator fails if its output changes.
- **Test:** `clients/tablet/tests/Binding.kt`.
- **Cost:** Apps must generate their bindings again.
