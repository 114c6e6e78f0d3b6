# 491. After `patch --release`, a peer of the last release drops its copies

**Found by** a tester (a model), in four runs of four. **Open, and not traced.**

A voter on `1e4cb48e` quits within seconds of joining, and the founder orders rules 19. When it runs again it loses its copies, and its `refound` makes a successor without avatars. The report says so.
The live world loses nothing. It does not happen if that peer updates first, or had stayed twelve seconds longer.

The program that deletes is the released one, so no test in this repository can show it.
