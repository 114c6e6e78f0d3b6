//! What every system must do alike. `cargo xtask test-windows` runs these under Wine too.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::UdpSocket;
use std::thread::sleep;
use std::time::Duration;

use driftmoor_os::{self as os, Positioned, Volatile};
use tempfile::tempdir;

/// Longer than any file system's tick.
const A_WHILE: Duration = Duration::from_millis(2500);

#[test]
fn a_private_file_in_a_private_directory_is_exposed_to_nobody_and_keeps_its_bytes_until_created_anew() {
    let root = tempdir().unwrap();
    let dir = root.path().join("a".repeat(150)).join("b".repeat(150));
    os::create_private_dir(&dir).unwrap();
    let key = dir.join("key");
    os::open_private(&key).unwrap().write_all_at(b"secret", 2).unwrap();
    assert_eq!(os::cure_for_exposure(&key).unwrap(), None);

    let (file, mut bytes) = (os::open_private(&key).unwrap(), [0; 3]);
    file.read_exact_at(&mut bytes, 5).unwrap();
    assert_eq!(&bytes, b"ret");
    assert_eq!(file.read_exact_at(&mut bytes, 6).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert_eq!(os::create_private(&key).unwrap().metadata().unwrap().len(), 0);
    os::sync_tree(root.path()).unwrap();
    assert!(os::free_space(root.path()).unwrap() > 0);
}

#[test]
fn a_file_that_is_open_for_writing_can_take_the_place_of_another() {
    let dir = tempdir().unwrap();
    let [draft, log] = ["draft", "log"].map(|name| dir.path().join(name));
    fs::write(&log, "old").unwrap();
    let file = os::create_private(&draft).unwrap();
    os::rename(&draft, &log).unwrap();
    os::sync_dir(dir.path()).unwrap();
    file.write_all_at(b"new", 0).unwrap();
    assert_eq!(fs::read(&log).unwrap(), b"new");
}

#[test]
fn a_fingerprint_outlasts_reading_and_syncing_and_no_copy_has_it() {
    let dir = tempdir().unwrap();
    let [file, copy] = ["file", "copy"].map(|name| dir.path().join(name));
    fs::write(&file, "anchor").unwrap();
    let first = os::fingerprint(&file).unwrap();
    sleep(A_WHILE);
    os::open_private(&file).unwrap().sync_all().unwrap();
    fs::copy(&file, &copy).unwrap();
    assert_eq!(os::fingerprint(&file).unwrap(), first);
    assert_ne!(os::fingerprint(&copy).unwrap(), first);
    fs::copy(&copy, &file).unwrap();
    assert_ne!(os::fingerprint(&file).unwrap(), first);
}

#[test]
fn a_directory_that_was_renamed_and_renamed_back_shows_it() {
    let root = tempdir().unwrap();
    let [dir, aside] = ["dir", "aside"].map(|name| root.path().join(name));
    os::create_private_dir(&dir).unwrap();
    File::create(dir.join("file")).unwrap();
    sleep(A_WHILE);
    os::sync_dir(&dir).unwrap();
    assert!(!os::is_touched(&dir).unwrap());
    fs::rename(&dir, &aside).and_then(|()| fs::rename(&aside, &dir)).unwrap();
    assert!(os::is_touched(&dir).unwrap() && os::may_have_moved(&dir).unwrap());
}

#[test]
fn volatile_memory_outlives_its_handle_and_has_a_value_for_each_name() {
    let bytes = std::array::from_fn(|at| at as u8 + 1);
    Volatile::open("driftmoor-test-written").unwrap().write(bytes).unwrap();
    assert_eq!(Volatile::open("driftmoor-test-written").unwrap().read().unwrap(), bytes);
    assert_eq!(Volatile::open("driftmoor-test-blank").unwrap().read().unwrap(), [0; Volatile::LEN]);
}

#[test]
fn neither_a_closed_port_nor_an_overlong_datagram_hides_the_next_one() {
    let bind = || UdpSocket::bind("127.0.0.1:0").unwrap();
    let (socket, friend, closed) = (bind(), bind(), bind().local_addr().unwrap());
    os::ignore_icmp_errors(&socket);
    socket.send_to(b"anybody?", closed).unwrap();
    for datagram in [&[0; 2000][..], b"hello"] {
        friend.send_to(datagram, socket.local_addr().unwrap()).unwrap();
    }
    let mut buffer = [0; 100];
    while &buffer[..5] != b"hello" {
        socket.recv_from(&mut buffer).err().inspect(|error| assert!(os::is_about_one_datagram(error), "{error}"));
    }
}
