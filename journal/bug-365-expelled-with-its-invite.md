# 365. A key that went with its whole invite came back by an older one

**Found by** a tester, which is a model, in a check of upgrades.

**How it showed.** A player whom `aef3d4e` had expelled joined by a spare invite after the upgrade.

**Cause.** That release expelled an only guest's invite, and named no key. Only named keys were barred.

**Fix.** The expulsion of an invite bars those who came by it. An application says by which invite its key came before, and the cell also looks in its own lists.

**Cost.** 33 bytes in a former member's application.

**Test.** `old_invites::nor_does_one_whose_expulsion_names_only_its_invite`, which failed before. The tester's script holds.

**Left,** by reading: a key in a new folder, whose first invite another cell keeps. Nothing that the coordinator holds links it to the expulsion.

**Since then** the expulsion of a whole invite also names its first 40 guests, at two records each. `old_invites::nor_does_one_from_a_new_folder_…` shows it. A guest beyond those, or one whom `aef3d4e` expelled, can still come back from a new folder, as it can with a new key.
