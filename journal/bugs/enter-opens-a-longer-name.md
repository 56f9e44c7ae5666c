# Enter opens a longer name than was scanned

A model that tested the pages found this. At a tablet that did not hold the held part SN-7, scanning it opened the green page of SN-70, the only name
that began so. Enter now opens only the exact name. Cost: a typed prefix needs a click.

Test: the listing's test in `pages.test.js`. It used to demand that Enter open a single match, which is this bug.
