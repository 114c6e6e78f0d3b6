# The launcher said of a whole backup that it was not

**Found by** the page's test `a backup is downloaded, and founds a second world …`.

**Cause.** The launcher reads a founder's report up to an empty line. The fix of 302 printed the report through a function that trims its end, so the next line was taken for a loss.

**Fix.** The empty line is printed again.
