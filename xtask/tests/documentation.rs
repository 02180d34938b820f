//! Checks the references in the Markdown files against the repository.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use walkdir::{DirEntry, WalkDir};

fn get_root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

/// Omits the Markdown files in `src`, which are parts of generated pages.
fn list_files(directory: &str, extension: &str) -> Vec<PathBuf> {
    let is_included = |entry: &DirEntry| match entry.file_name().to_str() {
        Some(".git" | "target" | "node_modules") => false,
        name => name != Some("src") || extension == "rs",
    };
    let entries = WalkDir::new(get_root().join(directory)).into_iter().filter_entry(is_included);
    let paths = entries.map(|entry| entry.unwrap().into_path());
    paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect()
}

fn read_file(path: impl AsRef<Path>) -> String {
    std::fs::read_to_string(get_root().join(path)).unwrap()
}

fn iter_links(markdown: &str) -> impl Iterator<Item = String> {
    Parser::new_ext(markdown, Options::ENABLE_TABLES).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. }) => Some(dest_url.into_string()),
        _ => None,
    })
}

/// Derives each heading's anchor as GitHub does.
fn list_anchors(markdown: &str) -> Vec<String> {
    let (mut anchors, mut heading) = (Vec::new(), String::new());
    for event in Parser::new(markdown) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading.push_str(&text),
            Event::End(TagEnd::Heading(_)) => {
                heading
                    .retain(|character| character.is_alphanumeric() || " -_".contains(character));
                anchors.push(heading.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn assert_no_errors(errors: &[String]) {
    assert!(errors.is_empty(), "\n{}", errors.join("\n"));
}

#[test]
fn links_name_existing_files_and_headings() {
    let mut errors = Vec::new();
    for page in list_files("", "md") {
        for link in iter_links(&read_file(&page)).filter(|link| !link.contains("://")) {
            let (path, anchor) = link.split_once('#').unwrap_or((&link, ""));
            let target = if path.is_empty() { page.clone() } else { page.with_file_name(path) };
            let has_anchor = || list_anchors(&read_file(&target)).contains(&anchor.to_owned());
            if !target.exists() || !(anchor.is_empty() || has_anchor()) {
                errors.push(format!("{}: broken link {link}", page.display()));
            }
        }
    }
    assert_no_errors(&errors);
}

#[test]
fn journal_index_lists_each_decision() {
    let links = BTreeSet::from_iter(iter_links(&read_file("journal/README.md")));
    let entries = list_files("journal", "md").into_iter();
    let decisions = entries.filter(|path| path.parent().unwrap().ends_with("journal"));
    let names = decisions.map(|path| path.file_name().unwrap().to_str().unwrap().to_owned());
    let missing_names = names.filter(|name| name != "README.md" && !links.contains(name));
    assert_no_errors(&Vec::from_iter(
        missing_names.map(|name| format!("journal/README.md lacks {name}")),
    ));
}

#[test]
fn known_issues_and_expected_failures_match() {
    let page = read_file("docs/known-issues.md");
    let test_cells = page.lines().filter_map(|row| row.strip_suffix(" |")?.rsplit('|').next());
    let mut listed_names =
        BTreeSet::from_iter(test_cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)));
    assert!(!listed_names.is_empty(), "docs/known-issues.md names no test");
    let mut errors = Vec::new();
    for source in list_files("crates", "rs").into_iter().map(read_file) {
        for text in source.split("#[test]").skip(1) {
            let function = text.split_once("\n}\n").map_or(text, |(function, _)| function);
            let Some((name, _)) =
                function.split_once("fn ").and_then(|(_, rest)| rest.split_once('('))
            else {
                continue;
            };
            let markers = ["expect_known_", "KnownLimits", "fn known_issue_"];
            if !listed_names.remove(name) && markers.iter().any(|text| function.contains(text)) {
                errors.push(format!("docs/known-issues.md lacks the expected failure {name}"));
            }
        }
    }
    errors.extend(listed_names.iter().map(|name| format!("no test is named {name}")));
    assert_no_errors(&errors);
}

#[test]
fn readme_ends_with_each_known_issue() {
    let (page, readme) = (read_file("docs/known-issues.md"), read_file("README.md"));
    let first_cells = page.lines().filter_map(|row| row.strip_prefix("| ")?.split(' ').next());
    let mut expected = Vec::from_iter(first_cells.filter(|&cell| cell != "ID"));
    let (_, section) = readme.rsplit_once("\n## ").unwrap();
    let items = section.lines().filter_map(|line| line.strip_prefix("- **")?.split('.').next());
    let mut actual = Vec::from_iter(items);
    expected.sort();
    actual.sort();
    assert_eq!(actual, expected);
}
