# 1347. A laptop that stood in froze the first machine's islands

**Found by** a tester (a model), on real peers. One key ran on a laptop, and then on its untouched first machine, never together. Up to 199 of 200 cells froze for good.

It is 433. [That page](bug-433-second-machine-freezes-cells.md#a-fifth-attempt-serials) has the cause, the mend by serials, its cost, what is left, and the tests.
