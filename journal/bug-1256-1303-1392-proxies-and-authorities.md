# 1256, 1303, 1392: proxies and authorities

Found by testers (models), with proxies and a Pebble of their own.

**1256.** Any proxy got a plain `CONNECT`, whatever its scheme. A SOCKS proxy kept the peer out, and an `https://` one got its password in clear. `node/src/carrier/proxy.rs` now speaks each scheme, and checks an HTTPS proxy's certificate before it says anything. That makes `hyper-rustls` a direct dependency. The tests are in `processes/doors.rs`.

**1303.** An `X-Forwarded-For` with a port did not parse, which lifted the limits for one address. It is now read with or without one. The test is in `door/listener.rs`.

**1392.** The ACME library's default polling ends after 8 s, and every failure was blamed on port 443. The door now polls for its whole two minutes, and names the port only if the authority could not confirm the address. No test shows it, since Pebble draws its delay by lot.

No attempt failed.
