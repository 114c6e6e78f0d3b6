/** The service worker. It keeps the visitor's page, which has the key, for when the door that served it is down. */

/** The build puts the page's files here. */
declare const FILES: string[];

interface Lasting {
  waitUntil(work: Promise<unknown>): void;
}
interface Fetch extends Lasting {
  request: Request;
  respondWith(response: Promise<Response>): void;
}

/** A new release has other files, and so another worker and another cache. */
const CACHE = FILES.join();
const on = <Event>(name: string, listener: (event: Event) => void) => addEventListener(name, listener as () => void);

async function keep(): Promise<void> {
  await (await caches.open(CACHE)).addAll([new Request("/", { cache: "reload" }), ...FILES]);
}

async function forgetOthers(): Promise<void> {
  for (const name of await caches.keys()) if (name !== CACHE) await caches.delete(name);
}

on<Lasting>("install", (event) => event.waitUntil(keep()));
on<Lasting>("activate", (event) => event.waitUntil(forgetOthers()));
// The cache comes first, since a door that is paused or cut off makes a request hang.
on<Fetch>("fetch", (event) =>
  event.respondWith(caches.match(event.request, { cacheName: CACHE }).then((kept) => kept ?? fetch(event.request))),
);
