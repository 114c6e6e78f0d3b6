//! A command whose output cannot be written, or made durable, fails.

use std::fs::File;
use std::process::Stdio;

use crate::world::{World, within};

async fn status(world: &World, words: &str, output: impl Into<Stdio>) -> Option<i32> {
    let mut command = world.command(0, &Vec::from_iter(words.split(' ')));
    within(words, command.stdout(output).stderr(Stdio::null()).status()).await.unwrap().code()
}

#[tokio::test]
async fn on_a_full_disk_every_command_fails_but_act_which_says_what_became_of_the_action() {
    let world = World::of(1).await;
    let full = || File::options().write(true).open("/dev/full").unwrap();
    let backup = format!("backup {}", world.folder(0).with_extension("backup").display());
    let commands = "key export --anyway,tables,invite,invites,invites --json,bans,page,status,overview,look,look --json,\
                    letters,read,doctor,completions bash";
    for words in commands.split(',').chain([backup.as_str(), "look --help"]) {
        assert_eq!(status(&world, words, full()).await, Some(1), "{words}");
    }
    assert_eq!(status(&world, "act say hello", full()).await, Some(0));
}

#[tokio::test]
async fn a_reader_that_has_gone_is_no_error() {
    let (_, unread) = std::io::pipe().unwrap();
    assert_eq!(status(&World::empty(), "completions bash", unread).await, Some(0));
}

/// To be preloaded. With it, no directory can be synced.
const FAILING_SYNC: &str = "#include <errno.h>
#include <sys/stat.h>
int fsync(int fd) { struct stat it; fstat(fd, &it); errno = EIO; return -S_ISDIR(it.st_mode); }";

#[tokio::test]
async fn a_recovery_key_is_named_only_once_the_name_of_its_file_is_synced() {
    let world = World::of(1).await;
    let [file, source, library] = ["key", "c", "so"].map(|it| world.folder(0).with_extension(it));
    std::fs::write(&source, FAILING_SYNC).unwrap();
    let built = std::process::Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status();
    assert!(built.unwrap().success());
    for is_sound in [false, true] {
        let mut command = world.command(0, &["recovery", "new", file.to_str().unwrap()]);
        command.envs((!is_sound).then_some(("LD_PRELOAD", &library)));
        let ran = within("recovery new", command.output()).await.unwrap();
        let is_named = world.client(0).moderate(None).await.unwrap().recovery_key.is_some();
        assert_eq!([ran.status.success(), is_named, file.exists()], [is_sound; 3], "{ran:?}");
    }
}
