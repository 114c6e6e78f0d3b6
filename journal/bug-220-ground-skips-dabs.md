# 220. The page could draw ground without its latest dabs

**Found by** a tester of the clients, as a lead, and shown by a developer.

**How it showed.** A patch was settled to the very chunk that it had, as after dabs that changed nothing, while the page was out of touch. The page then skipped as many of the new dabs as it had drawn of the old.

**Cause.** It counted the dabs that it had drawn on a chunk, and began again only for another chunk or a `settled` event.

**Fix.** It also begins again with each new view.

**Test.** `web/test/ground.test.ts`.

**Cost.** Patches with dabs are drawn again after a new view.
