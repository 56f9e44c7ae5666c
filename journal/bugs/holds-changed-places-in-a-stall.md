# Two holds changed places at a stalled plant

**Found by** the check from outside, at its seed 61002 on 7f7db13. Two holds on one part were sent to one plant 1.02 s apart, on two connections. The plant answered no order for 1.8 s, and the second took effect first.

**Where it cannot be.** From `Runtime::submit` on, an order has a ticket, and no order passes an earlier one about its part. That holds in the queue, while lanes are loaded, and inside a tick that puts an order off.

**The trial.** One real plant of 7f7db13 got 40 pairs of holds, each pair on its own part and 1.02 s apart, during a stall of 1.8 s. The table counts the pairs that changed places.

| what stalls | two new connections | two open ones | the first new, the second open |
| --- | --- | --- | --- |
| Every fsync | 0 | 0 | 0 |
| The whole process | 0 | 3 | 23 |

**Cause.** A process that gets no processor reads neither request. Both wait in the kernel, and the plant then reads whichever socket it meets first. An open connection comes before one that has yet to be accepted.
That run had two cores of a busy machine, and the checker excuses only the pauses that it made itself. Its record is gone, so this is the one cause that fits, and no proof about that run.

**Why the product stays as it is.** The second request did reach the plant's code first. A plant could sort by the kernel's time of arrival only if it read every socket before it decided anything, and the network can swap two connections' packets as well.
The manual now says that the order is the one in which the plant reads them, and that a client which needs an order waits for the first receipt.

## The other leads of that check

Each seed was run again on 7f7db13, on a machine with cores to spare.

| seed | first seen | again |
| --- | --- | --- |
| 61011 | A plant exited. | The same. It was killed and started while its disk failed writes with `EIO`. It exited with status 1 and "the disk failed", and the next start was ready in 0.1 s. A start may fail on a failing disk, and the service unit tries again each second. The checker takes any exit for a crash. |
| 61014, 61023 | A tablet's `verify` took over 40 s. | All checks held. |
| 61015 | A plant took 29 s to be ready. | All checks held. |

The guarantees promise no speed, so those three were late and not wrong.
