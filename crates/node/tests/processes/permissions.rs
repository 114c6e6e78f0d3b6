//! A data folder needs no more of its parent than to be reached through it.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

#[test]
fn a_key_is_saved_in_a_folder_whose_parent_cannot_be_listed() {
    let parent = tempfile::tempdir().unwrap();
    let (folder, key) = (parent.path().join("data"), parent.path().join("key"));
    let identity = wire::Identity::from_secret([9; 32]);
    fs::write(&key, wire::KeyText::of(&identity).0).unwrap();
    fs::set_permissions(&parent, Permissions::from_mode(0o311)).unwrap();
    // In a user namespace of its own even root is held to the mode.
    let mut command = Command::new("unshare");
    command.args(["-U", env!("CARGO_BIN_EXE_driftmoor"), "--dir"]).arg(&folder).args(["key", "import"]).arg(&key);
    let ran = command.output().unwrap();
    fs::set_permissions(&parent, Permissions::from_mode(0o700)).unwrap();
    assert!(ran.status.success(), "{ran:?}");
    assert_eq!(store::read_identity(&folder).unwrap().unwrap().id(), identity.id());
}
