# `verify` folded each component again for each release

**Found by** the outside check, in which one `verify` passed 40 s.

**How it showed.** An assembly of 100 components, with 200 values each, was released 100 times. `verify` took 1.1 s. With four times the values and releases it took 18.2 s.

**Cause.** The check of a receipt kept no state of a component with up to 1,024 entries.

**Fix.** It keeps 64 MiB of such states. The same two histories now take 0.10 s and 0.45 s, in a debug build against a release build. `restore` runs the same check.

**Test.** `a_component_is_not_folded_again_for_each_release_of_its_assembly`, in the laws' `assemblies.rs`.

**Cost.** About 64 MiB more for each check. Past that, further short lanes are folded again as before, at up to 1,024 entries for each lane that a receipt names.
