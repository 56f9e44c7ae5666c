# A lost last page left a hole in a running node's log

The simulator found it, in one seed of fifty, once its seeds lost whole sectors. A log's last page was lost while the node ran. Parity restored the page, and yet the log was then damaged past repair.
A plant's log was cut, and a tablet's journal or a shelf lost the acknowledged batch that came next.

**Cause.** Parity covers a log up to its last commit, and not the mark after that. The next batch was written after the mark, which had become eight zeros, and parity then covered those.

**Fix.** A batch first reads the mark back. If it is not there, the log's end is restored, cut and marked again, as after a failed write.

**Test.** `parity::a_last_page_that_is_lost_while_the_log_is_open_leaves_no_hole_before_the_next_batch`.

**Cost.** One read of eight bytes for each batch, from a page that was just written.
