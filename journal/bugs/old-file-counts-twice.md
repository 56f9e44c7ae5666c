# A file that the last release loaded counted twice

A model that tested the file readers found it. It did so with other line ends, without its byte-order mark, after standard input, or with the `--ignore` that a new refusal advised.

No key matched, and a history that held every patch unchanged was taken to show a new file. A value with no gauge was never matched with one that had a gauge.

Both now refuse the load until `--again` is given. `a_history_shows_values_that_another_reader_took_from_the_same_lines` shows it.

A second inspection with the same values on the same lines, and no other date, inspector or gauge, needs `--again`. The first version also refused a file that only another tablet had loaded, which broke a test of voids.
