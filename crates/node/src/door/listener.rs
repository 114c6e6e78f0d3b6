//! Accepting strangers' connections, each within a bound and a deadline.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Once};
use std::time::Duration;

use axum::http::HeaderMap;
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::limits::{CONNECTIONS_A_HOME, Place, Places};

/// For the TLS handshake, and for the head of each request.
const PATIENCE: Duration = Duration::from_secs(10);
/// A connection that has not become a WebSocket by then is closed. The page takes 20 s on the slowest line.
const LONGEST_HTTP: Duration = Duration::from_secs(120);
const MAX_HEAD: usize = 16 << 10;
/// After the system has run out of something.
const ACCEPT_AGAIN: Duration = Duration::from_millis(100);

/// Who has connected. A WebSocket keeps this, and with it the connection's place.
#[derive(Clone)]
pub struct Caller {
    addr: SocketAddr,
    _place: Arc<Place>,
}

impl Caller {
    /// A reverse proxy adds its own caller to the end of `X-Forwarded-For`.
    pub fn ip(&self, headers: &HeaderMap, is_behind_proxy: bool) -> IpAddr {
        let header = headers.get_all("x-forwarded-for").iter().next_back().filter(|_| is_behind_proxy);
        let forwarded = header.and_then(|it| last_address_in(it.to_str().ok()?));
        if is_behind_proxy && forwarded.is_none() {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                tracing::warn!(
                    "the reverse proxy names no address in X-Forwarded-For, so the door cannot limit what one caller takes"
                )
            });
        }
        forwarded.unwrap_or(self.addr.ip()).to_canonical()
    }
}

/// Some proxies add the port, or brackets.
fn last_address_in(header: &str) -> Option<IpAddr> {
    let last = header.rsplit(',').next()?.trim();
    last.parse().map(|addr: SocketAddr| addr.ip()).or_else(|_| last.trim_matches(['[', ']']).parse()).ok()
}

pub async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, router: Router, places: Places) {
    loop {
        let Ok((tcp, addr)) = listener.accept().await else {
            sleep(ACCEPT_AGAIN).await;
            continue;
        };
        let Some(place) = places.take(addr.ip()) else { continue };
        let _ = tcp.set_nodelay(true);
        let (tls, router) = (tls.clone(), router.clone().layer(Extension(Caller { addr, _place: Arc::new(place) })));
        tokio::spawn(async move {
            match tls {
                None => talk(tcp, router).await,
                Some(tls) => {
                    if let Ok(Ok(stream)) = timeout(PATIENCE, tls.accept(tcp)).await {
                        talk(stream, router).await
                    }
                }
            }
        });
    }
}

pub fn places(most: usize, is_behind_proxy: bool) -> Places {
    Places::new(most, if is_behind_proxy { most } else { CONNECTIONS_A_HOME })
}

async fn talk(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static, router: Router) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(MAX_HEAD);
    let connection = http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)).with_upgrades();
    let _ = timeout(LONGEST_HTTP, connection).await;
}

#[test]
fn a_forwarded_address_is_read_with_or_without_its_port() {
    for (ip, spellings) in [
        ("192.0.2.7", ["192.0.2.7", "192.0.2.7:4711", "10.0.0.1:80, 192.0.2.7:4711 "]),
        ("2001:db8::7", ["2001:db8::7", "[2001:db8::7]:4711", "10.0.0.1,[2001:db8::7]"]),
    ] {
        assert_eq!(spellings.map(last_address_in), [ip.parse().ok(); 3]);
    }
    assert_eq!(last_address_in("192.0.2.7, unknown"), None);
}
