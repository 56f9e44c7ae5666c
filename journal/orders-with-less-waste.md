# Orders with less waste

This goes on from [cheaper-orders.md](cheaper-orders.md). The aim was that the largest plant takes 0.65 of `cb3e7c20`'s processor time at 2.5 times the reference rates.
**That was not shown, and these changes alone do not reach it.** Together they take under a tenth off that plant's profile, and some of that had only just been added.

## How it was measured

`experiments/order-cost/largest.py` gives one unchanged program the largest plant's traffic. The other plants are `cb3e7c20` with `largest.patch`, and play a tape of 33 far plants' ticks.

The machine had a load average of 60 to 110 from other builds, which took up to half of each core. At 2.5 times the rates every program then refused orders, `cb3e7c20` too.
So the figures below are shares of profiles, which were far steadier than times. No build had link-time optimisation.

| at the reference rates, in turn | ms a second in each run |
| --- | --- |
| `cb3e7c20`, as the rig's driver | 762, 740, 792 |
| Before these changes | 868, 620 |
| After them | 841, 775, 678 |

Those runs refused nothing, and show no difference beyond their noise. They favour the first row by a few percent: an unchanged program has no link to the tape's writer,
and so goes on watching its ticks as lone ones. The fair test is two plain release builds on a quiet machine, and it has yet to be made.

**Wrong guesses about the rig.** The first runs deferred most of the tape. We blamed the disk. In fact the site's hub moved, at the start and whenever a plant was
slow for a moment, which left a gap in the tape that no link could fill. Now the tape starts later, and the patch keeps plants from being spared for slowness.

## What each change gained

| change | gain by itself |
| --- | --- |
| A tick looks once at each token's file. An ordinary order had five looks. | Token checks went from 22 to 28 ms a second to 2, which is 2% of the plant. |
| A plan's text is read once. | 5,000 orders with 400 characteristics took 15.1 s of processor time, and now 3.7. At the largest plant, JSON went from 6% of the profile to 2.7%. |
| A lane of an early release gets the inquiry into struck values only if it shows a file. | The inquiry was 2.6% of a stream's profile, and 9% of its ticks, for which imports wait. |
| The generator makes 64 orders at a time, and its task has no budget. | 75 µs an order became 65 to 70 at 2,000 a second. About half of the rest is the kernel's. |

**The token.** A removed token must order nothing from that moment. A watch on the folder would tell the plant only a little later, and a look that serves for a millisecond has the same gap.
But the tick's own look comes after all of its orders have arrived, so it is exact, and the look on arrival is not needed for safety. An order that is refused gets a look of its own, so a removed token
learns nothing. A large body is still checked as it comes.

**Plans** were the worst gap among real shapes, at 2.5 to 3 ms an order. One quick pass finds each step's `characteristics`, and the rest of the order is parsed without them.
Teaching the JSON reader about plans would have put a test on the path of every patch. What is left is mostly that pass, and the job that each order of over 32 KiB gets.

**Struck values.** The holds for these had never been timed. They cost nothing on a lane with no strike. But any run of a schema below 4 counted as a possible file, and the fleet's earlier history is all of schema 1.
So each release after a gauge's void folded its lane in full, and listed each voided value for each void. That grows with the square of a busy lane's age. A lane that does have a file and a strike still
pays that, and its fold now happens before the tick. It was not timed on such lanes.

**The generator** has one task for each plant. With a backlog that task used up tokio's budget, and every waiting request was then polled in vain, again and again. That was over a tenth of its time in an overloaded run.

## What is left

In the last profile, other plants' ticks took 21%, loading lanes 23%, HTTP 15%, own ticks 11%, the exchange 9% and the queue 4%. No function has over 6%.
So 0.65 needs most of the loading or of the imports to go.

- **Sharing orders within a site** was not built. An order that cannot release or lift is the cheap half of its pair. Its second half follows on the same part, so this plant would load the lane all the same.
  We infer a gain of about 5% from forwarding only those. The 39% of an early trial came from forwarding all kinds.
- **Receipts that name a million lanes** still make a hold wait, for 2.2 s on the loaded machine. Under the writer's lock, 0.6 s goes to parsing the tick again, 0.6 s to checking its causes, 0.4 s to compressing and 0.2 s to copies.
  No one of those is enough to remove. A release of 100,000 components names a tenth as many.
