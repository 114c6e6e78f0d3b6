//! The certificate that a door shows. It changes while the door stays open.

use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::crypto::ring as provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use store::Folder;
use tokio_rustls::TlsAcceptor;
use wire::DoorUrl;

use super::acme::Authority;
use crate::carrier::ciphers;

/// The protocol that an authority names when it checks a challenge, by RFC 8737.
const ACME: &[u8] = b"acme-tls/1";
const FILES_GLANCE: Duration = Duration::from_secs(10);

pub enum Source {
    /// Somebody else renews them.
    Files {
        chain: PathBuf,
        key: PathBuf,
    },
    Acme(Authority),
}

#[derive(Debug, Default)]
pub struct Shown {
    pub certificate: Slot,
    /// While an authority may call.
    pub challenge: Slot,
}

#[derive(Debug, Default)]
pub struct Slot(RwLock<Option<Arc<CertifiedKey>>>);

impl Slot {
    pub fn set(&self, key: Option<CertifiedKey>) {
        *self.0.write().unwrap_or_else(PoisonError::into_inner) = key.map(Arc::new);
    }
}

impl ResolvesServerCert for Shown {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let is_check = hello.alpn().is_some_and(|names| names.eq([ACME]));
        let slot = if is_check { &self.challenge } else { &self.certificate };
        slot.0.read().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

impl Source {
    pub fn keep_current(self, url: &DoorUrl, folder: Arc<Folder>) -> Result<TlsAcceptor> {
        let shown = Arc::new(Shown::default());
        match self {
            Self::Files { chain, key } => {
                shown.certificate.set(Some(read_files(&chain, &key)?));
                tokio::spawn(follow_files(chain, key, shown.clone()));
            }
            Self::Acme(authority) => {
                // Peers without UDP take any certificate, so they need not wait for the authority.
                let stand_in = rcgen::generate_simple_self_signed([url.host().to_owned()])?;
                shown.certificate.set(Some(unchecked(&stand_in.cert, &stand_in.signing_key)?));
                tokio::spawn(authority.keep_certified(url.host().to_owned(), folder, shown.clone()));
            }
        }
        let mut config = rustls::ServerConfig::builder_with_provider(Arc::new(ciphers()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(shown);
        config.alpn_protocols = vec![b"http/1.1".into(), ACME.into()];
        Ok(Arc::new(config).into())
    }
}

/// While only one of the two has been replaced they do not match, and the old certificate stays.
async fn follow_files(chain: PathBuf, key: PathBuf, shown: Arc<Shown>) {
    let mut has_warned = false;
    loop {
        tokio::time::sleep(FILES_GLANCE).await;
        let read = read_files(&chain, &key);
        if !std::mem::replace(&mut has_warned, read.is_err())
            && let Err(error) = &read
        {
            tracing::warn!("{error:#}. The door keeps the certificate that it has");
        }
        if read.is_ok() {
            shown.certificate.set(read.ok());
        }
    }
}

pub fn read_files(chain: &Path, key: &Path) -> Result<CertifiedKey> {
    let read = |path: &Path| crate::text_file::read(path).with_context(|| format!("cannot read {}", path.display()));
    let unfit = || format!("{} and {} are not a certificate and its key, in PEM", chain.display(), key.display());
    from_pem(&read(chain)?, &read(key)?).with_context(unfit)
}

pub fn from_pem(chain: &str, key: &str) -> Result<CertifiedKey> {
    let chain: Vec<_> = CertificateDer::pem_slice_iter(chain.as_bytes()).collect::<Result<_, _>>()?;
    ensure!(!chain.is_empty(), "there is no certificate");
    Ok(CertifiedKey::from_der(chain, PrivateKeyDer::from_pem_slice(key.as_bytes())?, &ciphers())?)
}

/// For one that we have just made. A challenge's has an extension that rustls would refuse.
pub fn unchecked(certificate: &rcgen::Certificate, key: &rcgen::KeyPair) -> Result<CertifiedKey> {
    let key = provider::sign::any_supported_type(&PrivateKeyDer::Pkcs8(key.serialize_der().into()))?;
    Ok(CertifiedKey::new(vec![certificate.der().clone()], key))
}
