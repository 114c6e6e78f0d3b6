# 474. Five heavy writers at 500 kbit/s stop their cell

**Found by** a tester (a model), in three runs of three. **Open, and not traced.**

Five players each write 16,000 bytes a second, with `--max-upload 500kbit/s`. The excess is refused for about 20 s. Then coordinators change, and nearly all actions end `unknown` until the writing stops.
The same load held at 1 Mbit/s, and so did a fifth of it at 500 kbit/s.
