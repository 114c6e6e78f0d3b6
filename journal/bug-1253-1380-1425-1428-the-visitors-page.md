# 1253, 1380, 1425, 1428: the visitor's page

Found by testers (models), in Chromium.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| 1253 | A second tab overwrote the only copy of a key. | Only one of two forms checked, and by what it had read earlier. | `adopt` itself refuses, by what is stored now. |
| 1380 | A link that was cut short replaced the good one. | It was stored before it was tried. | It waits beside the old one until it has let the player in. |
| 1428 | A tab of the old world overwrote the successor's ticket. | Any tab wrote at any time. | `keepTicket` replaces another world's only if this page found that one at its load. |
| 1425 | The page never said whom a frozen island waits for. | A door once could not tell that from a login elsewhere. | In part. The special case is gone, but a visitor's peer knows no names, so the page shows keys. |

The tests are in `web/test/kept.test.ts` and `web/test/visit.test.ts`. The fixes cost nothing, and no attempt failed.
