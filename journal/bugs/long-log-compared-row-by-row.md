# A long log was compared row by row with another

This file was written later, from 753b710. That commit does not say who found it, or how long a load took.

**Cause.** [Counting equal results](reloaded-rows-paired-by-guesses.md) compared each new row with every equal value that its part had, and that no row had taken. Time grew with the product of the two.

**Fix.** Recorded values are sorted by time, and a row is compared only with those whose time may be its own.

**Test.** The commit added none. Two later ones in `crates/files/src/earlier.rs` bound a row's neighbours, and compare them with a search of all values.
The second found a fault of that commit: a time that had lost its seconds, and was read in another zone, was passed over. Values are now also found by their hours and minutes.

**Cost.** A row with no time of day is still compared with them all. Any other is compared with those of its minute on every day.
