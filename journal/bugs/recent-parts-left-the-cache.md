# Recent parts needed the archive

The manual said that recent parts need no archive. There were five ways in which they did. The first was why `cases/archive/slow_or_dead_archive.py` failed now and then. Its cache was thought to be too small, until more room changed nothing.

| cause | fix |
| --- | --- |
| Parts were looked for only above the new floor. That missed one whose first run was archived and dropped in one rise, if its later runs had been looked at before. | The stretch that is about to go is searched too. |
| The cache on disk let go of its oldest file, whatever was in it. So one listing of old parts pushed all recent ones out until the next drop. | Their blocks go into files that stay. |
| A part that came back was fetched only before the next drop. At a small fleet that is days away. | Each round of a few seconds adds such parts. |
| So was everything after a leap, or after the cache was deleted. The next drop is then half a budget away. | The first round of a start fetches them. |
| They had three eighths of the cache, since a queue must hold a set twice to keep it through its renewal. | They have five eighths, and one more for those that come back. |

Two caches, one for each kind of block, would have kept the three eighths. Copying kept blocks forward as their file goes would have made a tick wait for up to 128 MiB.
Which files stay was at first not saved, since a start works it out anew. But it cannot with a dead archive, and those files were then the oldest and the first to go.
