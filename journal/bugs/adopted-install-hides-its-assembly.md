# Half an install hid its assembly from a recall

**Found by** a tester, a model.

**How it showed.** An install survived only in the assembly's lane, and was adopted. The assembly was released, its component was then held, and neither `uses` nor the feed named the assembly.

**Cause.** Both search upwards from the component's lane. With only the other half, the assembly could be released without its component.

**Fix.** A plant that adopts one half of an install or a removal first puts the assembly on hold, with a text that says how to mend it.

**Test.** `adopting::an_assembly_is_held_if_only_half_of_an_install_survives`, its twin for a removal, and `cases/feed/adopted_install_hides_its_assembly.py`.

**Cost.** The hold stays if the other half comes later, and a person lifts it.

**Also tried, or left.** The first fix knew only installs, and a second tester, a model, showed the same with half a removal. A half that an earlier release adopted gets no hold. Its lane is marked as having a piece.
