# Plants kept asking for photos that are gone for good

It cost traffic, against P7. It lost nothing, and no answer was wrong.

**Found by** the simulator, at seed 130011238, in the final run at 1045e98: "traffic never dies down". The seed fails in the same way at 17f1268 and c25219a.

**How it showed.** A tablet and its plant lost their disks, and with them the only copies of 260 photos. The entries that cite them survived.
The five plants were level, but each went on asking the others for the photos. The fleet did not come under the bound for idle traffic in the 87 s that the check waits.

**Cause.** A question names up to 256 missing photos, which is 8 kB. Each one in a row that brings none puts the next off by 256 ms more, up to 12.8 s.
The gap was 7 s when the check gave up, and it takes over five minutes to reach its limit. Even then a plant sends 883 B/s in the test, and 202 B/s with no photo missing.
The check allows a node 300 B/s beside its links. So 6405f41, which brought this back-off, made the cost smaller but not small enough. It does not grow past 256 photos.

**Fix.** The rests are four times as long.

**Cost.** A plant may go 51 s between questions, each to one peer, so a photo that turns up again can take longer to spread.

**Test.** `delivery::photos::plants_fall_quiet_though_hundreds_of_photos_are_gone_for_good`.
