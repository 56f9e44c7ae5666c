# The last runs at full size

## The questions

[The earlier runs](working-day-at-full-size.md) left no working day of 40 plants read back whole, and never played the rough day.

1. Is the working day right at full size, and what are its figures?
2. Does the rough day hold, with a power loss at the largest plant, and with plants of both releases?
3. Is the reference shift sound at 2.5 times? How long are the storm and the recovery from a split of 120 s, and what are the reference shift's own figures?

One machine cannot answer these, since a plant's costs depend on the number of plants and on their distances. The smallest fleet that can is the reference one.

We play in two rounds. The first looks for wrong answers while there is time to mend them, whatever its times are. It has a mixed fleet, which writes only the last release's formats,
and a finalised one, which writes the new ones. The second round takes the figures of the final build.
