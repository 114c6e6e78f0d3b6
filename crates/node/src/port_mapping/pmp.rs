//! A mapping by NAT-PMP (RFC 6886), or by its successor PCP (RFC 6887).

use std::num::NonZeroU16;
use std::time::Duration;

use anyhow::{Context, Result};
use crab_nat::{InternetProtocol, PortMapping, PortMappingOptions, PortMappingType, natpmp, pcp};
use tokio::time::timeout;

use super::lease::{Grant, Lease};
use super::{LEASE, Router};

/// A router that has either protocol answers at once.
const PATIENCE: Duration = Duration::from_millis(1500);

/// Suggests `port`. `held` is this router's last grant: PCP renews a mapping only under the nonce that made it.
pub async fn map(router: Router, port: u16, held: Option<&PortMapping>) -> Result<Lease> {
    let inside = NonZeroU16::new(router.inside.port()).context("the socket has no port")?;
    let lifetime_seconds = Some(LEASE.as_secs() as u32);
    let options = PortMappingOptions { external_port: NonZeroU16::new(port), lifetime_seconds, timeout_config: None };
    let (gateway, client) = (router.gateway.into(), (*router.inside.ip()).into());
    let by_nat_pmp = async {
        let ip = natpmp::external_address(gateway, None).await?;
        anyhow::Ok((ip.into(), natpmp::port_mapping(gateway, InternetProtocol::Udp, inside, options).await?))
    };
    let by_pcp = async {
        let nonce = match held.map(PortMapping::mapping_type) {
            Some(PortMappingType::Pcp { nonce, .. }) => Some(nonce),
            _ => None,
        };
        let request = pcp::BaseMapRequest::new(gateway, client, InternetProtocol::Udp, inside);
        let mapping = pcp::port_mapping(request, nonce, None, options).await?;
        match mapping.mapping_type() {
            PortMappingType::Pcp { external_ip, .. } => anyhow::Ok((external_ip.to_canonical(), mapping)),
            PortMappingType::NatPmp => anyhow::bail!("the answer is not PCP's"),
        }
    };
    let (ip, mapping) = match timeout(PATIENCE, by_nat_pmp).await {
        Ok(Ok(granted)) => granted,
        _ => timeout(PATIENCE, by_pcp).await??,
    };
    let (outside, time) = ((super::public(ip)?, mapping.external_port().get()), mapping.lifetime().into());
    Ok(Lease::new(router, outside.into(), Duration::from_secs(time), Grant::Pmp(mapping)))
}

/// Blocks, and says whether the router has confirmed it.
pub fn remove(mapping: PortMapping) -> bool {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.is_ok_and(|runtime| runtime.block_on(mapping.try_drop()).is_ok())
}
