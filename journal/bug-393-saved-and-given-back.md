# 393. A line was both saved and given back

**Found by** a tester, which is a model.

**How it showed.** A line was said on an island that stayed frozen for over two minutes. It was back in its field, and then saved.

**Cause.** The page gave up after two minutes, and treated `unknown` as a refusal.

**Fix.** The page asks about a line or a logbook entry until it has an outcome, as it does for a letter. The line stays pending in the chat meanwhile.
Taking the words back once their event comes would not do: a fresh view may come instead, and does not say which actions were saved.

**Cost.** While the page stays open, a line may be said hours late.

**Test.** "a line that waits for minutes is saved in the end", in `web/test/meanwhile.test.ts`, with a scripted peer. It failed before.
