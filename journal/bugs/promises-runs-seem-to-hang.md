# Two runs of `promises/` seemed to hang

**Found by** a model, as checker. `places` 919307 and `buckets` 919310 gave no verdict in 720 s.

**Cause.** Nothing hung. In both records the fleet had been read back after under 400 s. The Python verifier then judged three exports one after another, each with about 13,000 receipts, and printed nothing for over 300 s. `replay` takes 1.5 s for one.
Judging the record of `buckets` took 11 further minutes of processor time on a busy machine.

**Fix.** The verifier's runs go side by side, and the runner says that it is waiting for them.

**Test.** None, since no answer was wrong. The record of `buckets` was judged afterwards, and showed [one bug](backlog-spreads-for-five-minutes.md). That of `places` lacks its replays.

**Cost.** Three more cores for some minutes.
