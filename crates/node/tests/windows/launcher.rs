//! The Windows launcher, asked what its page would ask. The page itself is tested in `web/test/launcher.test.ts`.

use std::process::Stdio;

use rules::Action;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

use crate::world::{World, eventually, fresh, save, within};
use crate::{Client, mixed_world, on_windows, windows_machine};

struct Launcher {
    process: Child,
    addr: String,
    token: String,
}

impl Launcher {
    /// With no arguments, and the folder of the world's second peer.
    async fn start(world: &World) -> Self {
        let mut command = Command::new("wine");
        command.arg(std::env::var_os("DRIFTMOOR_EXE").unwrap()).env("BROWSER", "none");
        command.env("DRIFTMOOR_DIR", world.folder(1)).env("DRIFTMOOR_LISTEN", "127.0.0.1:0");
        command.env("DRIFTMOOR_STATE", world.folder(1).with_extension("state"));
        let mut process = command.stdin(Stdio::null()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let mut line = String::new();
        within("its address", BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut line)).await.unwrap();
        let (addr, ticket) = line.trim().split_once("http://").unwrap().1.split_once("/#ticket=").unwrap();
        let mut launcher = Self { process, addr: addr.into(), token: String::new() };
        launcher.token = serde_json::from_slice(&launcher.post("token", json!(ticket)).await).unwrap();
        launcher
    }

    async fn post(&self, path: &str, body: Value) -> Vec<u8> {
        let (Self { addr, token, .. }, body, mut answer) = (self, body.to_string(), Vec::new());
        let head = format!("POST /api/{path} HTTP/1.0\r\nHost: {addr}\r\nAuthorization: Bearer {token}");
        let request =
            format!("{head}\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        let mut stream = TcpStream::connect(addr.split_once('.').unwrap().1).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        within(path, stream.read_to_end(&mut answer)).await.unwrap();
        assert!(answer.starts_with(b"HTTP/1.0 200"), "{}", String::from_utf8_lossy(&answer));
        answer.split_off(answer.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4)
    }
}

#[tokio::test]
async fn the_launcher_joins_and_backs_up_and_its_peer_says_goodbye_whether_it_quits_is_killed_or_is_logged_off() {
    let _machine = windows_machine().await;
    let world = mixed_world(1, &[]).await;
    let settings = json!({ "title": "", "max-upload": "", "max-disk": "500MB", "advertise": "", "always-on": true });
    let invite = world.client(0).invite().await.unwrap();
    for way in ["quit", "kill", "log off"] {
        let mut launcher = Launcher::start(&world).await;
        match way {
            "quit" => {
                launcher
                    .post("worlds", json!({ "origin": { "invite": invite }, "name": "Bo", "settings": settings }))
                    .await
            }
            _ => launcher.post("worlds/1/play", Value::Null).await,
        };
        let windows = Client::in_folder(world.folder(1)).await.unwrap().player();
        let has_the_vote = async || (fresh(world.client(0)).await.voters == [windows]).then_some(());
        eventually("the Windows peer to be the only voter", has_the_vote).await;
        launcher.post("worlds/1/ask", json!("backup")).await;
        assert!(launcher.post("worlds/1/download", Value::Null).await.starts_with(b"driftbak"));

        match way {
            "quit" => _ = launcher.post("quit", Value::Null).await,
            "kill" => launcher.process.start_kill().unwrap(),
            _ => on_windows(&["wineboot", "--end-session", "--shutdown"]).await,
        }
        assert_eq!(within("its end", launcher.process.wait()).await.unwrap().success(), way != "kill");
        save(world.client(0), Action::Say { text: format!("alone after a {way}") }).await;
    }
    eventually("its peer to end", async || Client::in_folder(world.folder(1)).await.err()).await;
}
