# Wanted ticks passed for a flood of shifts

**Seen** on [the reference fleet](../proof-at-full-size.md), after ten plants had been split off for 120 s. Two slow plants gained no entry for ten minutes. Each fetched and verified 10 MB a second, and dropped it all. A restart ended it. Nothing was lost.

**Cause.** In a flood, a plant that lags leaves shifts out of its stream, so that holds do not wait behind them. The plant took more than 64 wants for a flood. But its mates kept offering it ticks to keep, and a plant that lags pulls no ticks, so those wants only grew, to 10,430.
Every stream then lacked the shifts on which its ticks rested. By reading, pulls could not bring those shifts either, since only the first 256 wants of a line are looked at, and those were ticks.

The seeds missed this, because with fewer than 256 wants a pull always brought the shift in the end.

**Fix.** Ticks and shifts have lines of their own, and only shifts count toward a flood. And whatever else may keep a shift from coming, a plant that lags asks for everything once two streams in a row have come short.

`a_slow_keeper_takes_the_shifts_of_a_backlog_with_the_ticks_that_rest_on_them` fails without the fix. The test switches those pulls off, and does not fill their line.
