//! Getting and renewing a certificate by ACME, for a name or a bare address.
//!
//! The challenge is TLS-ALPN-01, which the authority checks on port 443. So a door needs no second port.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail};
use instant_acme::{
    Account, AccountBuilder, AuthorizationStatus, ChallengeType, Identifier, LetsEncrypt, NewAccount, NewOrder,
    OrderStatus, RetryPolicy,
};
use rcgen::{CertificateParams, CustomExtension, KeyPair};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use store::Folder;
use tokio::time::{sleep, timeout};

use super::certificates::{Shown, from_pem, unchecked};

const FILE: &str = "door-certificate.json";
/// Let's Encrypt certifies bare addresses only under this profile.
const SHORT_LIVED: &str = "shortlived";
const PATIENCE: Duration = Duration::from_secs(120);
/// An authority may take a minute to check an address. The library's own gaps double, and end after 8 s.
const POLLING: RetryPolicy = RetryPolicy::new().backoff(1.2).timeout(PATIENCE);
/// After a failure the gap grows fourfold. Let's Encrypt allows five failed checks an hour.
const RETRY: (Duration, Duration) = (Duration::from_secs(20), Duration::from_secs(3600));
/// The wall clock may be set, and a machine may sleep.
const LONGEST_NAP: Duration = Duration::from_secs(600);

pub struct Authority {
    directory: String,
    /// The certificate that signs the directory's own, unless the system trusts that.
    root: Option<PathBuf>,
}

#[derive(Default, Serialize, Deserialize)]
struct Kept {
    directory: String,
    account: Option<serde_json::Value>,
    host: String,
    chain: String,
    key: String,
}

impl Authority {
    pub fn new(directory: Option<String>, root: Option<PathBuf>) -> Self {
        Self { directory: directory.unwrap_or_else(|| LetsEncrypt::Production.url().into()), root }
    }

    pub async fn keep_certified(self, host: String, folder: Arc<Folder>, shown: Arc<Shown>) {
        let stored =
            std::fs::read(folder.path().join(FILE)).ok().and_then(|json| serde_json::from_slice::<Kept>(&json).ok());
        let mut kept = stored.filter(|kept| kept.directory == self.directory).unwrap_or_default();
        let mut gap = RETRY.0;
        loop {
            if let Some(certificate) = from_pem(&kept.chain, &kept.key).ok().filter(|_| kept.host == host) {
                let due = renewal_date(&certificate).unwrap_or_default();
                shown.certificate.set(Some(certificate));
                while let Some(left) = due.checked_sub(UNIX_EPOCH.elapsed().unwrap_or_default()) {
                    sleep(left.min(LONGEST_NAP)).await;
                }
            }
            let ordered = timeout(PATIENCE, self.order(&host, &mut kept, &shown)).await;
            shown.challenge.set(None);
            if let Err(error) = folder.save(FILE, &serde_json::to_vec(&kept).unwrap_or_default()) {
                tracing::warn!("{error}. The door will ask for a new certificate at its next start");
            }
            match ordered.unwrap_or_else(|_| Err(anyhow!("it has not answered in time"))) {
                Ok(()) => {
                    tracing::info!("the door has a new certificate for {host}");
                    shown.certificate.set(from_pem(&kept.chain, &kept.key).ok());
                    gap = RETRY.0;
                    // This machine's clock may make each new certificate look old.
                    if from_pem(&kept.chain, &kept.key).ok().and_then(|it| renewal_date(&it))
                        < UNIX_EPOCH.elapsed().ok()
                    {
                        sleep(RETRY.1).await;
                    }
                }
                Err(error) => {
                    tracing::error!(
                        "the door got no certificate for {host} from {}: {error:#}. Trying again in {}",
                        self.directory,
                        humantime::format_duration(gap),
                    );
                    sleep(gap).await;
                    gap = (4 * gap).min(RETRY.1);
                }
            }
        }
    }

    fn builder(&self) -> Result<AccountBuilder> {
        let _ = crate::carrier::ciphers().install_default();
        Ok(self.root.as_ref().map_or_else(Account::builder, Account::builder_with_root)?)
    }

    async fn account(&self, kept: &mut Kept) -> Result<Account> {
        if let Some(credentials) = kept.account.clone().and_then(|json| serde_json::from_value(json).ok()) {
            return Ok(self.builder()?.from_credentials(credentials).await?);
        }
        let new = NewAccount { contact: &[], terms_of_service_agreed: true, only_return_existing: false };
        let (account, credentials) = self.builder()?.create(&new, self.directory.clone(), None).await?;
        (kept.directory, kept.account) = (self.directory.clone(), Some(serde_json::to_value(credentials)?));
        Ok(account)
    }

    async fn order(&self, host: &str, kept: &mut Kept, shown: &Shown) -> Result<()> {
        let account = self.account(kept).await?;
        let identifiers = [host.parse().map_or_else(|_| Identifier::Dns(host.into()), Identifier::Ip)];
        let mut new = NewOrder::new(&identifiers);
        if matches!(identifiers, [Identifier::Ip(_)]) && account.profiles().any(|it| it.name == SHORT_LIVED) {
            new = new.profile(SHORT_LIVED);
        }
        let mut order = account.new_order(&new).await.inspect_err(|error| {
            let is_forgotten =
                |it: &instant_acme::Problem| it.r#type.as_ref().is_some_and(|it| it.ends_with(":accountDoesNotExist"));
            kept.account.take_if(|_| matches!(error, instant_acme::Error::Api(problem) if is_forgotten(problem)));
        })?;
        let mut authorizations = order.authorizations();
        while let Some(mut authorization) = authorizations.next().await.transpose()? {
            if authorization.status == AuthorizationStatus::Pending {
                let mut challenge =
                    authorization.challenge(ChallengeType::TlsAlpn01).context("it offers no TLS-ALPN-01")?;
                shown.challenge.set(Some(answer(host, challenge.key_authorization().digest().as_ref())?));
                challenge.set_ready().await?;
            }
        }
        if order.poll_ready(&POLLING).await? != OrderStatus::Ready {
            bail!("it could not confirm that address, which must lead to this machine on TCP port 443");
        }
        let key = order.finalize().await?;
        let chain = order.poll_certificate(&POLLING).await?;
        from_pem(&chain, &key)?;
        (kept.host, kept.chain, kept.key) = (host.into(), chain, key);
        Ok(())
    }
}

fn answer(host: &str, digest: &[u8]) -> Result<CertifiedKey> {
    let (mut params, key) = (CertificateParams::new([host.to_owned()])?, KeyPair::generate()?);
    params.custom_extensions.push(CustomExtension::new_acme_identifier(digest));
    unchecked(&params.self_signed(&key)?, &key)
}

/// Halfway through its life, since 1970. One for a bare address lasts 160 hours, and a weekend must not use up the rest.
fn renewal_date(certificate: &CertifiedKey) -> Option<Duration> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate.cert.first()?).ok()?;
    let middle = parsed.validity.not_before.timestamp().midpoint(parsed.validity.not_after.timestamp());
    Some(Duration::from_secs(middle.try_into().ok()?))
}
