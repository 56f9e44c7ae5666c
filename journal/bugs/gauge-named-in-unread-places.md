# A gauge that was named in free text was dropped

A model that tested the file readers found it. `gauge G-7` in a DFQ remark, a description, a method or an attribute of a QIF item did not tie the value to G-7.

Only some callers searched for a gauge, the search took G-71 for G-7, and a method was not read past `per`.

Every remark, description and field that does not matter now goes through one search, which compares whole names and also knows `measured with`. `a_gauge_that_is_not_recorded_is_heard_wherever_it_is_named` shows it.

It is still a search of prose: a code with no word of a gauge near it is not found. The first pattern also took `using program P123` for a gauge.
