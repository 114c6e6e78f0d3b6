//! Commands that cannot do what was asked still keep to what the manual and `--help` say.

use crate::world::World;

#[tokio::test]
async fn a_key_that_is_given_for_its_file_is_not_printed() {
    let world = World::of(1).await;
    let key = world.cli(0, &["key", "export", "--anyway"]).await.out.trim().to_owned();
    let ran = world.cli(1, &["key", "import", &key]).await;
    assert!(ran.code == 1 && ran.err.contains("file") && !ran.err.contains(&key), "{ran:?}");
}

#[tokio::test]
async fn act_prints_its_outcome_as_json_though_no_peer_runs() {
    let ran = World::empty().cli(0, &["act", "--json", "say", "hello"]).await;
    assert_eq!((ran.code, ran.out.trim()), (3, r#"{"outcome":{"refused":{"why":"not_in_play"}}}"#));
}

#[tokio::test]
async fn a_report_with_help_among_its_words_does_not_pass_for_sent() {
    let world = World::empty();
    assert_eq!(world.cli(0, &["report", "72384269", "he", "said", "--help"]).await.code, 2);
    assert_eq!(world.cli(0, &["report", "--help"]).await.code, 0);
}
