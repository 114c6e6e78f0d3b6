# 567. An invite took the move of an avatar back

**Cause.** Joining a world that has a folder restarts that folder, and always cleared its mark of having moved. That is how an avatar comes home, but any invite did it.

**Fix.** The mark is cleared only by what a move from the other machine gives: a pasted key, or an invite made for a move. The invite that took the avatar away does not count,
and the form no longer offers the moved world's own key. Anything else is refused, with both ways back. The check comes before the old world is started to hear of a successor.

**Rejected:** a dialog that asks. The card has that already, and the answer is nearly always no.

**Left.** A key that was kept on paper passes for a move. A folder cannot know whether the other machine has left.

**Test.** `cards.test.ts`, "the invite for another machine is shown again". It failed before.
