# A read that began in the middle of a rise

With healthy archives, a frontier and a listing each got 503 `archive-stalled` once in fault runs with eras.

A read that fails below the floor is done again if the floor has risen since it began. But a rise first publishes its floor, then drops the files, and only then renews the snapshot that reads use.
A read that began in between saw no change of floor. It now waits for the rise to end, and is done again. The simulator missed it because its reads do not pass through the HTTP API.
