# --date-order was dropped for dates with dots

A model that tested the file readers found it. `03.11.2020` was 3 November even with `--date-order month-first`.

A date with dots had only one reading.

It now has all three, and the day comes first only if neither the option nor another date says otherwise. The option also holds for `20-Mar-25`. `the_order_that_is_given_holds_for_every_form_of_date` shows it.

A file with day-first dots and month-first slashes is now refused.
