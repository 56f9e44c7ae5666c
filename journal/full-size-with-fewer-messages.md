# The reference fleet with fewer messages

## The question

On one machine a packet is nearly free and the cores are fast. [The last runs](full-size-after-the-redesigns.md) showed that packets and wake-ups are what fill small machines. So only separate machines can answer these:

- With fewer messages, cheaper orders and quicker lists, which figures of the shift change and the storm are met, and what is the bottleneck now?
- Is service sound at 2.5 times the rates?
- Does the fleet lose nothing through a split, a power loss and a destroyed site, and how long does each take?

The figures are defined on the reference fleet, and a plant's messages grow with the number of plants, so a smaller fleet would not answer them.
