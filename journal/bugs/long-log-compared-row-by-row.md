# A long log was compared row by row with another

This file was written later, from 753b710. That commit does not say who found it, or how long a load took.

**Cause.** [Counting equal results](reloaded-rows-paired-by-guesses.md) compared each new row with every equal value that its part had, and that no row had taken. Time grew with the product of the two.

**Fix.** Recorded values are sorted by time, and a row is compared only with those whose time may be its own.

**Test.** The commit adds none. `reloading.rs` in `crates/files` checks the outcomes.

**Cost.** A row with no time of day is still compared with them all.
