# 224. A former member spoke in an old fellow's name, and had the true replica dropped

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** She sent each of nine misled hosts an image from an old fellow's member id, whose roster put that id on that fellow. All dropped what they had set aside.

**Cause.** The sender was checked only against the roster before the image, and whoever seemed to coordinate was taken to have spoken.

**Fix.** A message is refused if its own image or entries put its sender's id on another peer. And nothing is inferred from who coordinates: the fellow is asked, as for a precaution.

**Test.** `forgeries::a_snapshot_in_the_name_of_an_old_fellow_is_not_that_fellows_word`.

**Cost.** Two messages. A displaced log is now dropped among friends too, once it is borne out.
