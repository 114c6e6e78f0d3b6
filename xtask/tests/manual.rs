//! What the manual points to is there.

use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag};

use self::files::{crates, files_under, sources_under};

mod files;

const README_WORDS: usize = 1000;

fn root() -> PathBuf {
    crates().with_file_name("")
}

fn read(page: &Path) -> String {
    fs::read_to_string(page).unwrap()
}

fn parse(text: &str) -> Parser<'_> {
    Parser::new_ext(text, Options::ENABLE_TABLES)
}

/// As GitHub makes them of the headings.
fn anchors(text: &str) -> Vec<String> {
    let headings = text.lines().filter(|line| line.starts_with('#')).map(|line| line.trim_start_matches(['#', ' ']));
    let is_punctuation = |c: char| !c.is_alphanumeric() && !" -_".contains(c);
    headings.map(|heading| heading.to_lowercase().replace(is_punctuation, "").replace(' ', "-")).collect()
}

#[test]
fn every_link_leads_somewhere() {
    let folders = ["docs", "journal", "audit", "results"].map(|folder| files_under(&root().join(folder)));
    let pages = folders.into_iter().flatten().chain(["README.md", "CHANGELOG.md"].map(|page| root().join(page)));
    let mut broken = Vec::new();
    for page in pages.filter(|path| path.extension().is_some_and(|end| end == "md")) {
        for event in parse(&read(&page)) {
            let Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) = event else { continue };
            let (file, anchor) = dest_url.split_once('#').unwrap_or((&dest_url, ""));
            let target = if file.is_empty() { page.clone() } else { page.with_file_name(file) };
            let is_there = target.exists() && (anchor.is_empty() || anchors(&read(&target)).contains(&anchor.into()));
            if !is_there && !dest_url.contains("://") {
                broken.push(format!("{}: {dest_url}", page.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn each_known_issue_names_a_test_that_is_expected_to_fail() {
    let mut expected_failures = Vec::new();
    for (path, text) in sources_under(&crates()) {
        let module = if path.ends_with("main.rs") { path.parent().unwrap() } else { &path }.file_stem().unwrap();
        let names = text.split("#[should_panic").skip(1).filter_map(|rest| rest.split_once("fn ")?.1.split_once('('));
        expected_failures.extend(names.map(|(name, _)| format!("`{}::{name}`", module.display())));
    }
    for text in files_under(&root().join("web/test")).into_iter().filter_map(|path| fs::read_to_string(path).ok()) {
        let names = text.split("knownIssue(\"").skip(1).filter_map(|rest| rest.split_once('"'));
        expected_failures.extend(names.map(|(name, _)| format!("`{name}`")));
    }
    let page = read(&root().join("docs/KNOWN-ISSUES.md"));
    let last_cells = page.lines().filter_map(|row| row.strip_suffix(" |")?.rsplit("| ").next());
    for test in last_cells.filter(|cell| !["test", "---", "none yet"].contains(cell)).flat_map(|cell| cell.split(", "))
    {
        assert!(expected_failures.contains(&test.into()), "{test} is gone or passes, so take its issue off the page");
    }
}

#[test]
fn the_readme_is_short() {
    let words = read(&root().join("README.md")).split_whitespace().count();
    assert!(words < README_WORDS, "it has {words} words: move some to docs/");
}
