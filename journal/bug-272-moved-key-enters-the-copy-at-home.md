# 272. After a partial loss, a moved key entered the old copy if that lay at its home

**Found by** a developer, in a story of what is left of [bug 260](bug-260-old-copy-outranks-the-played-one.md).

**How it showed.** A loss had left a second copy of Bo's avatar in its home cell. He played the other, and moved his key to a new folder. He was then in the old copy, without what he had gathered since.

**Cause.** A new folder knocks at home, and knows of no crossings. The home let it into its resident, though it had been told of the dated copy elsewhere.

**Fix.** A home leads a new login past a resident that a dated copy outranks (`State::sought_passport`).

**Test.** `partial_losses::played_since::so_it_does_if_the_other_copy_lies_at_its_home` (gone since `ef464858`).

**Cost.** A cell's coordinator that lies to a home about a dated copy can now mislead a new login whose avatar is at that home, as it could any other.
