//! `docs/EXTENDING.md` stays true.

#[test]
fn every_excerpt_in_the_tutorial_is_this_games_code() {
    let squeezed = |text: &str| text.split_whitespace().collect::<String>();
    let source = squeezed(concat!(
        include_str!("../src/lib.rs"),
        include_str!("../src/main.rs"),
        include_str!("../src/second.rs")
    ));
    let excerpts: Vec<_> = include_str!("../../../docs/EXTENDING.md").split("```rust").skip(1).collect();
    assert!(excerpts.len() > 5);
    for excerpt in excerpts.iter().filter_map(|rest| rest.split("```").next()) {
        assert!(source.contains(&squeezed(excerpt)), "this is not in the source:{excerpt}");
    }
}
