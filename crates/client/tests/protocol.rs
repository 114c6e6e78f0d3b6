//! `docs/PROTOCOL.md` stays true.

use api::{Reply, Request};

#[test]
fn every_whole_example_in_the_protocol_document_parses() {
    let lines = include_str!("../../../docs/PROTOCOL.md").lines().filter(|line| !line.contains("..."));
    let mut examples = 0;
    for line in lines {
        let parsed = match line.split_at_checked(6) {
            Some(("    > ", json)) => serde_json::from_str::<Request>(json).map(drop),
            Some(("    < ", json)) => serde_json::from_str::<Reply>(json).map(drop),
            _ => continue,
        };
        parsed.unwrap_or_else(|error| panic!("{line}: {error}"));
        examples += 1;
    }
    assert!(examples > 30, "only {examples} examples were found");
}
