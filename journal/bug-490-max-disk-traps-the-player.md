# 490. At `--max-disk` an explorer could not leave her island

**Found by** a tester (a model) of the fix of 434. It was in no release.

**Cause.** Writings were let in by one count of the room, and crossings barred by another, which added some kilobytes for each cell. With 1,700 cells, writings alone took the second past its limit.

**Fix.** A crossing into a cell that the peer already hosts is never refused for room. Going by the same count as writings was not enough: the tester also stranded everybody by lowering the limit.

**Cost.** Chat in very many old cells can still reach the store's wall.

**Test.** `full_voters::one_who_has_explored_widely_…`.
