# The redesigned working day at full size

## The questions

[The last run at full size](where-the-time-goes.md) collapsed. Since then eras, drops, photos, rows and orders have been redesigned, and six plants on one machine no longer collapse.
But one machine has six plants and not forty, a minute and not ten, archives in local folders, and packets that are nearly free. So it cannot answer these:

1. Does the working day hold on the reference fleet, and is every answer right? If not, what gives way first: the cores, eras, the disk, the links or the S3 servers?
2. Does the rough day hold, with a power loss at the largest plant?
3. Is the reference shift no slower than before? Is it sound at 2.5 times, and how long are the storm and the recovery from a split?

Each plant reads every era back from both archives, hears every tick, and gets every connected tablet's values. Those costs depend on the number of plants and on their distances,
so the smallest fleet that answers is the reference one: 40 machines of two cores, 18 of four for the tablets, and two of eight for the S3 servers.
