//! Telling a founder at once whether friends can reach them.
//!
//! Other peers judge that best, but a founder has none until somebody has got in. So this goes by the machine's own
//! address and by what its router says, and claims no more than those show.

use std::net::SocketAddr;

use store::Profile;
use wire::{Invite, is_local};

use crate::port_mapping::{Mapping, SecondRouter};
use crate::words::reader::{Reader, Setting};
use crate::words::text::wrap;

/// Every verdict has these words, by which the launcher finds it.
pub const VERDICT: &str = "reach you";

/// What is known of the way in from the internet.
#[derive(Debug)]
pub enum WayIn {
    Loopback,
    /// The owner has named an address.
    Advertised(String),
    Public,
    /// The router has been asked to forward the port, unless the owner forbids that.
    Router(Option<Mapping>),
}

impl WayIn {
    /// `addr` is what others are told.
    pub fn of(profile: &Profile, addr: SocketAddr) -> Self {
        let host_name = profile.discovery.host_name.as_ref().map(ToString::to_string);
        match host_name.or(profile.advertise.map(|addr| addr.to_string())) {
            _ if profile.listen.ip().is_loopback() => Self::Loopback,
            Some(advertised) => Self::Advertised(advertised),
            None if is_local(addr.ip()) => Self::Router(None),
            None => Self::Public,
        }
    }

    pub fn verdict(&self, addr: SocketAddr, port: u16, uses_dht: bool, reader: &Reader) -> String {
        let check = format!("If a friend cannot join, look at this machine's firewall, and {}.", reader.check());
        let (restart, ask) = (reader.restart(), reader.set(Setting::MAP_PORT, "always"));
        let forward = format!(
            "forward UDP port {port} to {} in its settings, and {}, where ADDRESS \
             is your router's public address or a host name for it.",
            addr.ip(),
            reader.set(Setting::ADVERTISE, format!("ADDRESS:{port}"))
        );
        // Two peers that find each other in the DHT call at once, which opens most routers.
        let (outlook, meanwhile) = match uses_dht {
            true => (
                "may not reach you",
                " Until then they can often get in by way of the DHT, which may take a minute or two.",
            ),
            false => ("cannot reach you", ""),
        };
        let words = match self {
            Self::Loopback => {
                format!(
                    "Only this machine can reach you. To let friends in, {}.",
                    crate::sockets::listen_everywhere(reader, port)
                )
            }
            Self::Advertised(advertised) => {
                format!("Friends can reach you if {advertised} leads to UDP port {port} of this machine. {check}")
            }
            Self::Public => format!("Friends can reach you: {addr} is a public address. {check}"),
            Self::Router(_) if addr.ip().is_loopback() => {
                format!(
                    "Friends cannot reach you: this machine has no route to the internet. Connect it, and {restart}."
                )
            }
            Self::Router(Some(Ok(outside))) => {
                format!("Friends can reach you: your router now forwards {outside} to this peer. {check}")
            }
            Self::Router(Some(Err(error))) if error.is::<SecondRouter>() => format!(
                "Friends outside your home {outlook}: your router {error}. If that one is yours too, forward UDP \
                 port {port} on both. If it is your provider's, ask them for a public address, or let a friend found \
                 the world: those who join need none.{meanwhile}"
            ),
            Self::Router(Some(Err(_))) => format!(
                "Friends outside your home {outlook} yet: your router did not open a port when asked. Turn on \
                 UPnP or NAT-PMP in it, and {restart}. Or {forward}{meanwhile}"
            ),
            Self::Router(None) => format!(
                "Friends outside your home {outlook} yet: you are behind a router. To have it open a port, \
                 {ask}. Or {forward}{meanwhile}"
            ),
        };
        wrap(&words).into_iter().map(|line| line + "\n").collect()
    }
}

/// For whoever is about to send an invite that holds no address on the internet.
pub fn caveat(invite: &Invite, reader: &Reader) -> Option<String> {
    let mut ips = invite.contacts.iter().flat_map(|contact| [Some(*contact), contact.via.map(|via| via.contact())]);
    let is_for_one_house = ips.all(|contact| contact.is_none_or(|contact| is_local(contact.addr.ip())));
    (is_for_one_house && invite.names.is_empty() && !invite.contacts.first()?.addr.ip().is_loopback()).then(|| {
        format!("note: this invite has only addresses on your own network. For friends elsewhere, {}", reader.check())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_founder_is_told_to_forward_a_port_only_where_that_would_help() {
        let told = |mapping| {
            WayIn::Router(Some(mapping))
                .verdict(([192, 168, 1, 2], 7470).into(), 7470, true, &Reader::Terminal("world".into()))
                .replace('\n', " ")
        };
        assert!(told(Ok(([203, 0, 113, 7], 7471).into())).starts_with("Friends can reach you"));
        assert!(told(Err(anyhow::anyhow!("silence"))).contains("forward UDP port 7470 to 192.168.1.2"));
        assert!(told(Err(anyhow::anyhow!("silence"))).starts_with("Friends outside your home may not reach you"));
        let carriers = told(Err(SecondRouter([100, 72, 0, 7].into()).into()));
        assert!(carriers.contains("let a friend found") && !carriers.contains("--advertise"), "{carriers}");
    }
}
