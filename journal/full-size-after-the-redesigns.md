# The reference fleet after the redesigns

## The question

One machine with 32 cores cannot hold 40 plants of two cores and 6,000 tablets, and its loopback makes bytes nearly free. So it cannot answer these:

- With one sync off the lock, encoding 2, cheaper lists and the new scheduler, which of the shift change's and the storm's figures are met, and where has the bottleneck gone?
- Does the whole fleet lose nothing, and stay sound, when its largest site is destroyed, and through a split and a power loss?

The smallest fleet that answers them is the reference one: 40 machines of two cores, and 18 of four for the tablets.
