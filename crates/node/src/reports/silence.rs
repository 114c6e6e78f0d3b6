//! Why no other peer answers. The peer only hears nothing, but its machine and its profile can tell some causes apart.

use std::net::IpAddr;
use std::path::Path;

use game::Game;
use protocol::Status;

use crate::words::reader::Reader;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Silence {
    NoNetwork,
    /// A key that has moved here names only its old machine, and a peer never talks to its own key.
    OwnInvite,
    /// The DHT does not answer either.
    UdpBlocked,
    /// The DHT does.
    UdpWorks,
    /// And shows that this peer's router changes ports, and perhaps that a friend's does too. `port` is the one to forward.
    Symmetric {
        port: u16,
        friends: Option<IpAddr>,
    },
    Unexplained,
}

impl Silence {
    /// `None` if some peer answers, or none is expected to.
    pub fn of(status: &Status, dir: &Path, game: &dyn Game) -> Option<Self> {
        let profile = store::read_profile(dir, game).ok()??;
        let protocol::SymmetricRouters { own, friends } = status.symmetric_routers;
        let own = own && status.mapped.is_none() && status.reach != wire::Reach::Open;
        let is_deserted = match status.partners {
            0 => (profile.invite.is_some() || own && friends.is_some()) && status.contacts == 0,
            partners => status.partners_down == partners,
        };
        let is_own = |invite: wire::Invite| invite.contacts.iter().all(|contact| contact.id == status.peer);
        Some(match status.dht_answers {
            _ if !is_deserted && status.waiting.iter().all(|it| it.cause != protocol::Cause::Isolated) => return None,
            _ if lacks_network(&profile) => Self::NoNetwork,
            _ if status.hosted.is_empty() && profile.invite.is_some_and(is_own) => Self::OwnInvite,
            Some(false) => Self::UdpBlocked,
            Some(true) if own => Self::Symmetric { port: profile.listen.port(), friends },
            Some(true) => Self::UdpWorks,
            None => Self::Unexplained,
        })
    }

    /// Whether friends who come online would not be heard either.
    pub fn is_at_this_end(self) -> bool {
        matches!(self, Self::NoNetwork | Self::UdpBlocked | Self::Symmetric { friends: Some(_), .. })
    }

    pub fn sentence(self, reader: &Reader) -> String {
        format!("{NO_ANSWER} {}", self.advice(reader))
    }

    pub fn advice(self, reader: &Reader) -> String {
        let (check, rejoin) = (reader.their_check(), reader.rejoin());
        let at_their_end =
            format!("see that their {check} shows the same release and finds them reachable, or {rejoin}");
        match self {
            Self::NoNetwork => NO_NETWORK.into(),
            Self::OwnInvite => format!(
                "The invite names only your own other machine, and two machines with one key cannot talk. Ask a friend who \
                 is online for an invite. If the world is yours alone, back it up there, and here {}.",
                reader.either(
                    "import your key into a new folder and use `new --from`",
                    "press “Found a world from a backup”"
                )
            ),
            Self::UdpBlocked => {
                "The DHT does not answer either, so this network most likely blocks UDP, or does not reach \
                 the internet. Let UDP through your firewall and router, or try another network. Or ask a friend to run a \
                 door, and for a new invite."
                    .into()
            }
            Self::UdpWorks => format!(
                "UDP works from here, so most likely your friends are offline, and this peer waits for them. If one is \
                 online, {at_their_end}."
            ),
            Self::Symmetric { port, friends: Some(ip) } => format!(
                "Your router is symmetric: it changes ports. So is your friend's, at {ip}, and two of those cannot meet by \
                 themselves. Turn on UPnP in either router, or forward UDP port {port} to this machine in yours, or have a \
                 friend with another kind of router come online."
            ),
            Self::Symmetric { port, friends: None } => format!(
                "Most likely your friends are offline, and this peer waits for them. Your router is symmetric: it changes \
                 ports, so meeting a friend behind another router takes up to half a minute. If it takes longer, turn on \
                 UPnP in your router, or forward UDP port {port} to this machine."
            ),
            Self::Unexplained => format!(
                "Either your friends are offline, and this peer waits for them, or UDP does not get through. If one is \
                 online, let UDP through your firewall or try another network. Failing that, {at_their_end}."
            ),
        }
    }
}

pub const NO_ANSWER: &str = "No other peer answers.";
pub const NO_NETWORK: &str = "This machine is on no network. Connect it, and this peer carries on by itself.";

/// A peer that listens only on loopback needs none.
pub fn lacks_network(profile: &store::Profile) -> bool {
    let is_connected =
        |it: &if_addrs::Interface| !it.is_loopback() && it.is_oper_up() && !crate::sockets::needs_scope(it.ip());
    !profile.listen.ip().is_loopback() && if_addrs::get_if_addrs().is_ok_and(|all| !all.iter().any(is_connected))
}
