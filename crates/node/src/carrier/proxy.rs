//! The way to a door: through the proxy that `HTTPS_PROXY`, `HTTP_PROXY` or `ALL_PROXY` names, unless `NO_PROXY` exempts it.

use std::sync::Once;

use anyhow::{Result, bail};
use hyper::Uri;
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::{SocksV4, SocksV5, Tunnel};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tower_service::Service;
use wire::DoorUrl;

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

pub async fn connect(url: &DoorUrl) -> Result<Box<dyn Stream>> {
    let scheme = if url.is_secure() { "https" } else { "http" };
    let host = if url.host().contains(':') { format!("[{}]", url.host()) } else { url.host().into() };
    let door: Uri = format!("{scheme}://{host}:{}", url.port()).parse()?;
    let Some(proxy) = Matcher::from_env().intercept(&door) else { return call(tcp(), door).await };
    through(&proxy, door).await.inspect_err(|error| {
        // The peer calls again every second or two.
        static WARNING: Once = Once::new();
        WARNING.call_once(|| {
            tracing::warn!("cannot reach the door at {url} through the proxy {}: {error:#}", proxy.uri())
        });
    })
}

async fn through(proxy: &Intercept, door: Uri) -> Result<Box<dyn Stream>> {
    let address = proxy.uri().clone();
    match address.scheme_str().unwrap_or("http") {
        "http" => call(tunnel(proxy, tcp()), door).await,
        "https" => {
            // The proxy gets the password, so unlike a door it must prove who it is.
            let tls = HttpsConnectorBuilder::new().with_provider_and_platform_verifier(super::ciphers())?;
            call(tunnel(proxy, tls.https_only().enable_http1().wrap_connector(tcp())), door).await
        }
        // A network that needs a proxy may resolve no outside names, so the proxy does that.
        "socks5" | "socks5h" => {
            let mut socks = SocksV5::new(with_socks_port(&address)?, tcp());
            if let Some((user, password)) = proxy.raw_auth() {
                socks = socks.with_auth(user.into(), password.into());
            }
            call(socks, door).await
        }
        scheme @ ("socks4" | "socks4a") => {
            call(SocksV4::new(with_socks_port(&address)?, tcp()).local_dns(scheme == "socks4"), door).await
        }
        other => bail!("a peer cannot use a proxy of the kind `{other}`"),
    }
}

fn tunnel<C>(proxy: &Intercept, connector: C) -> Tunnel<C> {
    let tunnel = Tunnel::new(proxy.uri().clone(), connector);
    match proxy.basic_auth() {
        Some(password) => tunnel.with_auth(password.clone()),
        None => tunnel,
    }
}

fn with_socks_port(proxy: &Uri) -> Result<Uri> {
    Ok(format!("socks://{}:{}", proxy.host().unwrap_or_default(), proxy.port_u16().unwrap_or(1080)).parse()?)
}

fn tcp() -> HttpConnector {
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector
}

async fn call<C>(mut connector: C, door: Uri) -> Result<Box<dyn Stream>>
where
    C: Service<Uri, Response: hyper::rt::Read + hyper::rt::Write + Unpin + Send + 'static>,
    C::Error: std::error::Error + Send + Sync + 'static,
{
    Ok(Box::new(TokioIo::new(connector.call(door).await?)))
}
