# 1500: a known key takes 5 s to play by a link whose maker has left

Found by a new story for 1246, which a model wrote. It is open.

**How it shows.** One host is left, and the link names two dead addresses. A stranger plays after 2.5 s, and a key that has played elsewhere after 5.1 s.

**Cause.** Both are admitted after 2.3 s, when the lookups have given up on the dead. An action that the known key sends at once is saved at 3 s. So the rest is the story's first `look`, and why that waits is not traced.

The test is `visitors::a_known_key_soon_plays_by_a_link_whose_maker_has_left`.
