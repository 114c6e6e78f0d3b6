# Five slips of the launcher

Found by a tester, which is a model. Play failed on a taken port that nobody had chosen. Port 0 and an invisible name were taken. A busy form closed the next. Closing the Move dialog lost its invite.

**Cause.** A remembered port counted as chosen, two checks were missing, a form's work outlived it, and the invite was only in the page.

**Fix.** The launcher asks for a free port if one of the automatic range is taken, and is neither set nor advertised. Both inputs are refused. A closed form closes nothing. The move's mark keeps the invite.

**Test.** The last four in `web/test/settings.test.ts` each failed on the earlier program. The invite is checked in `web/test/cards.test.ts`, after a step that failed first there.
