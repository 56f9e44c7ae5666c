# A link kept the store open, so a leap never ended

In two fault runs a plant stopped for a leap and did not come back. One of them logged that its store was still in use after 120 s, and exited. Its stop had taken 3 s, which is as long as a stop waits for links to close.

An idle link lends its socket to its outbox. When the link's task was dropped and not ended, the outbox kept that socket, the socket kept the node, and the node kept the outbox. A stop now empties every outbox.
