use std::net::UdpSocket;
use std::sync::{Arc, Mutex};
use std::thread::spawn;

use tokio::time::timeout;
use wire::Reach;

use super::upnp::tests::speak_upnp;
use super::*;

/// On a loopback address of its own, since NAT-PMP has a fixed port.
fn router() -> (Router, UdpSocket) {
    let [a, b, c] = crate::random();
    let gateway = Ipv4Addr::new(127, a | 128, b, c & 127);
    let ssdp = UdpSocket::bind((gateway, 0)).unwrap();
    let inside = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7470);
    (Router { gateway, search: ssdp.local_addr().unwrap(), inside }, ssdp)
}

struct NatPmp {
    /// Without one, it does not answer.
    outside: Option<[u8; 4]>,
    grants: usize,
    /// The port and the seconds that each request for a mapping named.
    asked: Vec<(u16, u32)>,
}

/// Grants the port after the inside one.
fn speak_nat_pmp(router: Router, outside: [u8; 4], seconds: u8) -> Arc<Mutex<NatPmp>> {
    let shared = Arc::new(Mutex::new(NatPmp { outside: Some(outside), grants: 0, asked: Vec::new() }));
    let state = shared.clone();
    let socket = UdpSocket::bind((router.gateway, crab_nat::GATEWAY_PORT)).unwrap();
    spawn(move || {
        let mut request = [0; 12];
        while let Ok((_, from)) = socket.recv_from(&mut request) {
            let mut state = state.lock().unwrap();
            let Some(outside) = state.outside.filter(|_| request[0] == 0) else { continue };
            state.grants += usize::from(request[1] != 0);
            let lifetime = u32::from_be_bytes(request[8..].try_into().unwrap());
            if request[1] != 0 {
                state.asked.push((u16::from_be_bytes([request[6], request[7]]), lifetime));
            }
            let granted = [request[4], request[5] + 1, 0, 0, 0, seconds].map(|it| if lifetime == 0 { 0 } else { it });
            let mapping = [&request[4..6], &granted].concat();
            let rest = if request[1] == 0 { &outside[..] } else { &mapping };
            socket.send_to(&[&[0, 128 + request[1], 0, 0, 0, 0, 0, 1], rest].concat(), from).unwrap();
        }
    });
    shared
}

#[tokio::test]
async fn nat_pmp_gives_the_port_and_the_lease_that_the_router_chose() {
    let (router, _ssdp) = router();
    speak_nat_pmp(router, [203, 0, 113, 7], 60);
    let asked = std::time::Instant::now();
    let lease = router.map(7470, None).await.unwrap();
    assert_eq!(lease.outside, "203.0.113.7:7471".parse().unwrap());
    let granted = lease.ends - Duration::from_secs(60);
    assert!((asked..=std::time::Instant::now()).contains(&granted));
}

#[tokio::test]
async fn upnp_is_tried_where_there_is_no_nat_pmp() {
    let (router, ssdp) = router();
    let asked = speak_upnp(ssdp, Duration::ZERO, |_| None);
    assert_eq!(router.map(7470, None).await.unwrap().outside, "203.0.113.8:7470".parse().unwrap());
    assert!(asked.try_iter().any(|body| body.contains(">UDP<") && body.contains("<NewInternalPort>7470<")));
}

#[test]
fn so_it_is_where_the_environment_names_a_proxy() {
    let proxy = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let url = format!("http://{}", proxy.local_addr().unwrap());
    spawn(move || proxy.incoming().for_each(drop));
    // The environment is shared by all of a process's tests.
    let mut test = std::process::Command::new(std::env::current_exe().unwrap());
    test.arg("upnp_is_tried_where_there_is_no_nat_pmp").env_remove("no_proxy").env_remove("NO_PROXY");
    let said = test.env("http_proxy", &url).env("HTTP_PROXY", &url).output().unwrap().stdout;
    let said = String::from_utf8_lossy(&said);
    assert!(said.contains("ok. 1 passed"), "{said}");
}

#[tokio::test]
async fn a_router_may_take_three_seconds_to_show_itself() {
    let (router, ssdp) = router();
    speak_upnp(ssdp, Duration::from_secs(3), |_| None);
    assert_eq!(router.map(7470, None).await.unwrap().outside.port(), 7470);
}

#[tokio::test]
async fn the_next_port_is_taken_where_another_machine_has_ours() {
    let (router, ssdp) = router();
    speak_upnp(ssdp, Duration::ZERO, |body| body.contains("<NewExternalPort>7470<").then_some(718));
    assert_eq!(router.map(7470, None).await.unwrap().outside.port(), 7471);
}

#[tokio::test]
async fn a_router_that_grants_only_permanent_mappings_has_ours_removed_when_the_peer_ends() {
    let ((router, ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
    let asked = speak_upnp(ssdp, Duration::ZERO, |body| body.contains("<NewLeaseDuration>1200<").then_some(725));
    let is_removal = |body: String| body.contains("DeletePortMapping") && body.contains("<NewExternalPort>7470<");
    let keeping = tokio::spawn(keep_mapped_by(move || Ok(router), MapPort::Always, ANYWHERE, mail, log));
    assert_eq!(next_mapping(&mut mailbox).await, Some(([203, 0, 113, 8], 7470).into()));
    assert!(!asked.try_iter().any(is_removal));
    drop(mailbox);
    keeping.await.unwrap();
    assert!(std::iter::from_fn(|| asked.recv_timeout(Duration::from_secs(30)).ok()).any(is_removal));
}

fn only_permanent(body: &str) -> Option<u16> {
    body.contains("<NewLeaseDuration>1200<").then_some(725)
}

#[tokio::test]
async fn a_permanent_mapping_is_removed_where_the_router_last_took_orders() {
    let ((router, ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
    speak_upnp(ssdp, Duration::ZERO, only_permanent);
    let (network, seen) = tokio::sync::watch::channel(Some(router));
    let find = move || seen.borrow().context("no route");
    let keeping = tokio::spawn(keep_mapped_by(find, MapPort::Always, ANYWHERE, mail, log));
    assert!(next_mapping(&mut mailbox).await.is_some());
    network.send_replace(None);
    assert_eq!(next_mapping(&mut mailbox).await, None);
    let ssdp = UdpSocket::bind((router.gateway, 0)).unwrap();
    network.send_replace(Some(Router { search: ssdp.local_addr().unwrap(), ..router }));
    let asked = speak_upnp(ssdp, Duration::ZERO, only_permanent);
    assert!(next_mapping(&mut mailbox).await.is_some());
    drop(mailbox);
    keeping.await.unwrap();
    let mut asked = std::iter::from_fn(|| asked.recv_timeout(Duration::from_secs(30)).ok());
    assert!(asked.any(|body| body.contains("DeletePortMapping")));
}

#[tokio::test]
async fn a_port_that_has_since_gone_to_another_machine_is_left_to_it() {
    let ((router, ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
    let (conflict, told) = tokio::sync::watch::channel(None);
    let asked = speak_upnp(ssdp, Duration::ZERO, move |body| only_permanent(body).or(*told.borrow()));
    let keeping = tokio::spawn(keep_mapped_by(move || Ok(router), MapPort::Always, ANYWHERE, mail, log));
    assert!(next_mapping(&mut mailbox).await.is_some());
    conflict.send_replace(Some(718));
    drop(mailbox);
    keeping.await.unwrap();
    assert!(!asked.try_iter().any(|body| body.contains("DeletePortMapping")));
}

#[tokio::test]
async fn a_router_behind_another_is_of_no_use() {
    let (router, _ssdp) = router();
    speak_nat_pmp(router, [100, 72, 0, 7], 60);
    assert!(router.map(7470, None).await.unwrap_err().to_string().contains("behind another router"));
}

const ANYWHERE: (SocketAddr, u16) = (SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 7470), 7470);

async fn next(mailbox: &mut mpsc::Receiver<Mail>) -> Mail {
    timeout(Duration::from_secs(90), mailbox.recv()).await.expect("the peer is told nothing").unwrap()
}

async fn next_mapping(mailbox: &mut mpsc::Receiver<Mail>) -> Option<SocketAddr> {
    let Mail::Input(Input::Mapped(outside)) = next(mailbox).await else { panic!("that is no mapping") };
    outside
}

#[tokio::test]
async fn a_mapping_is_renewed_without_a_word_and_the_peer_hears_when_it_changes_or_lapses() {
    let ((router, _ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
    let state = speak_nat_pmp(router, [203, 0, 113, 7], 2);
    tokio::spawn(keep_mapped_by(move || Ok(router), MapPort::Always, ANYWHERE, mail, log));
    assert_eq!(next_mapping(&mut mailbox).await, Some(([203, 0, 113, 7], 7471).into()));

    let renewed_twice = async {
        while state.lock().unwrap().grants < 3 {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! { () = renewed_twice => {}, _ = next(&mut mailbox) => panic!("nothing has changed") }

    state.lock().unwrap().outside = Some([203, 0, 113, 9]);
    assert_eq!(next_mapping(&mut mailbox).await, Some(([203, 0, 113, 9], 7471).into()));
    state.lock().unwrap().outside = None;
    assert_eq!(next_mapping(&mut mailbox).await, None);
}

#[tokio::test]
async fn a_router_that_is_not_online_yet_is_soon_asked_again() {
    let ((router, _ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
    let state = speak_nat_pmp(router, [0, 0, 0, 0], 250);
    tokio::spawn(keep_mapped_by(move || Ok(router), MapPort::Always, ANYWHERE, mail, log));
    assert_eq!(next_mapping(&mut mailbox).await, None);
    state.lock().unwrap().outside = Some([203, 0, 113, 7]);
    assert_eq!(next_mapping(&mut mailbox).await, Some(([203, 0, 113, 7], 7471).into()));
}

#[tokio::test]
async fn so_is_that_of_a_network_that_comes_late_or_changes() {
    let (network, (mail, mut mailbox)) = (Arc::new(Mutex::new(None::<Router>)), crate::mail::mailbox());
    let seen = network.clone();
    let find = move || seen.lock().unwrap().context("no route");
    tokio::spawn(keep_mapped_by(find, MapPort::Always, ANYWHERE, mail, log));
    assert_eq!(next_mapping(&mut mailbox).await, None);
    for outside in [[203, 0, 113, 7], [203, 0, 113, 9]] {
        let (router, _ssdp) = router();
        speak_nat_pmp(router, outside, 250);
        *network.lock().unwrap() = Some(router);
        assert_eq!(timeout(RENEWAL / 2, next_mapping(&mut mailbox)).await, Ok(Some((outside, 7471).into())));
    }
}

#[tokio::test]
async fn a_peer_that_is_always_on_or_had_a_port_before_does_not_wait_to_be_found_hidden() {
    for is_always_on in [true, false] {
        let ((router, _ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
        speak_nat_pmp(router, [203, 0, 113, 7], 60);
        let dir = tempfile::tempdir().unwrap();
        assert!(MapPort::default().for_peer(dir.path(), false) == MapPort::IfHidden);
        (!is_always_on).then(|| std::fs::write(dir.path().join(MAPPED_FILE), []).unwrap());
        assert!(MapPort::Never.for_peer(dir.path(), is_always_on) == MapPort::Never);
        let when = MapPort::default().for_peer(dir.path(), is_always_on);
        tokio::spawn(keep_mapped_by(move || Ok(router), when, ANYWHERE, mail, log));
        assert_eq!(next_mapping(&mut mailbox).await, Some(([203, 0, 113, 7], 7471).into()));
    }
}

#[tokio::test]
async fn by_default_the_router_is_left_alone_until_the_internet_finds_the_peer_hidden() {
    let ((router, _ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
    let state = speak_nat_pmp(router, [203, 0, 113, 7], 60);
    tokio::spawn(keep_mapped_by(move || Ok(router), MapPort::default(), ANYWHERE, mail, log));
    let (internet, house) = ([203, 0, 113, 7], [192, 168, 1, 2]);
    for (reach, ip) in [(Reach::Open, internet), (Reach::Cone, house), (Reach::Cone, internet)] {
        let Mail::Reach(asker) = next(&mut mailbox).await else { panic!("it did not wait to be hidden") };
        assert_eq!(state.lock().unwrap().grants, 0);
        asker.send((reach, (ip, 7470).into())).unwrap();
    }
    assert_eq!(next_mapping(&mut mailbox).await, Some((internet, 7471).into()));
}

#[tokio::test]
async fn a_renewal_suggests_the_port_that_was_granted_and_quitting_gives_it_back() {
    let ((router, _ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
    let state = speak_nat_pmp(router, [203, 0, 113, 7], 8);
    let keeping = tokio::spawn(keep_mapped_by(move || Ok(router), MapPort::Always, ANYWHERE, mail, log));
    assert!(next_mapping(&mut mailbox).await.is_some());
    while !state.lock().unwrap().asked.contains(&(7471, 1200)) {
        assert!(state.lock().unwrap().grants < 10, "it goes on suggesting a port that it never had");
        sleep(Duration::from_millis(20)).await;
    }
    drop(mailbox);
    keeping.await.unwrap();
    let removal = async {
        while state.lock().unwrap().asked.last() != Some(&(0, 0)) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(RENEWAL, removal).await.expect("the mapping is removed");
}

#[tokio::test]
async fn an_unanswered_renewal_does_not_end_a_lease() {
    let ((router, _ssdp), (mail, mut mailbox)) = (router(), crate::mail::mailbox());
    let (state, began) = (speak_nat_pmp(router, [203, 0, 113, 7], 24), Instant::now());
    tokio::spawn(keep_mapped_by(move || Ok(router), MapPort::Always, ANYWHERE, mail, log));
    assert!(next_mapping(&mut mailbox).await.is_some());
    state.lock().unwrap().outside = None;
    assert_eq!(next_mapping(&mut mailbox).await, None);
    assert!(began.elapsed() >= Duration::from_secs(24));
}

#[tokio::test]
async fn a_router_with_only_pcp_grants_a_port_and_renews_it_under_the_same_nonce() {
    let ((router, _ssdp), (tell, nonces)) = (router(), std::sync::mpsc::channel());
    let socket = UdpSocket::bind((router.gateway, crab_nat::GATEWAY_PORT)).unwrap();
    spawn(move || {
        let mut message = [0; 60];
        while let Ok((_, from)) = socket.recv_from(&mut message) {
            if message[0] == 2 {
                tell.send(message[24..36].to_vec()).unwrap();
                message[1] |= 128;
                message[8..24].fill(0);
                message[44..].copy_from_slice(&Ipv4Addr::new(203, 0, 113, 5).to_ipv6_mapped().octets());
                socket.send_to(&message, from).unwrap();
            }
        }
    });
    let lease = router.map(7480, None).await.unwrap();
    assert_eq!(lease.outside, "203.0.113.5:7480".parse().unwrap());
    router.map(7480, Some(lease)).await.unwrap();
    let nonces = Vec::from_iter(nonces.try_iter());
    assert!(nonces.len() >= 2 && nonces.iter().all(|nonce| *nonce == nonces[0]));
}

#[tokio::test]
async fn a_port_that_the_router_calls_taken_even_to_its_holder_is_kept() {
    let ((router, ssdp), taken) = (router(), Mutex::new(Vec::new()));
    speak_upnp(ssdp, Duration::ZERO, move |body| {
        let port = body.split_once("<NewExternalPort>").filter(|_| body.contains("AddPortMapping"))?.1[..4].to_owned();
        let mut taken = taken.lock().unwrap();
        let is_taken = taken.contains(&port);
        taken.push(port);
        is_taken.then_some(718)
    });
    let first = router.map(7470, None).await.unwrap();
    let late = Lease { ends: std::time::Instant::now(), ..first.clone() };
    for held in [first, late] {
        let renewed = router.map(7470, Some(held.clone())).await.unwrap();
        assert_eq!((renewed.outside, renewed.ends), (held.outside, held.ends));
    }
}

#[tokio::test]
async fn a_spare_router_that_answers_first_is_passed_over() {
    let ((router, ssdp), (_, spare_ssdp)) = (router(), router());
    let (search, ears) = (self::router().1, [ssdp.local_addr().unwrap(), spare_ssdp.local_addr().unwrap()]);
    let router = Router { search: search.local_addr().unwrap(), ..router };
    let asked = speak_upnp(ssdp, Duration::from_millis(500), |_| None);
    let spare_was_asked = speak_upnp(spare_ssdp, Duration::ZERO, |_| None);
    // In place of multicast: both hear the search, and whom to answer.
    spawn(move || {
        let (_, from) = search.recv_from(&mut [0; 512]).unwrap();
        for ear in ears {
            search.send_to(from.to_string().as_bytes(), ear).unwrap();
        }
    });
    router.map(7470, None).await.unwrap();
    assert!(asked.try_iter().any(|body| body.contains("AddPortMapping")));
    assert_eq!(spare_was_asked.try_iter().count(), 0);
}
