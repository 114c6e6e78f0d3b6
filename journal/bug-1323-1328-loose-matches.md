# 1323, 1328. `expel` and `unban` took a word for somebody else

**Found by** a tester (a model), on real processes.

**How it showed.** A repeated `expel Bo` expelled the guests whom the first had spared. `unban Ed` lifted the ban of a key that begins with "ed".

**Cause.** The search passed over a guest who was out, so the word went on to match a label. `unban` took any unique beginning.

**Fix.** A guest who is out still matches. A label is refused if only some of its invite's guests are out. `unban`, `expel` and `withdraw` take no fewer than eight digits, and `unban` says whose ban it has lifted.

**Cost.** A namesake of an expelled guest must be named by key.

**Tests.** `cli::invitations::tests::`, and `dismissals::a_ban_is_lifted_by_no_fewer_than_eight_digits`.
