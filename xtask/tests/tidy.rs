//! The rules of `docs/ARCHITECTURE.md` that the compiler cannot keep.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use syn::UseTree;
use syn::punctuated::Punctuated;
use syn::visit::{self, Visit};

use self::files::{crates, files_under, sources_under};

mod files;

/// In the order in which they may import each other: each only those before it.
const CORE: &str = "wire game protocol link overlay group peer rules bot api";
const SHELLS: &str = "os store client node lab/next lab/judge lab/stage lab/sim lab/swarm lab/live lab/cli \
    lab/fuzz lab/formats models";
/// These serve any game, so they import none of [`GAME`], unless for a binary of their own.
const PLATFORM: &str = "wire game protocol link overlay group peer os store client node";
const GAME: [&str; 3] = ["rules", "bot", "api"];
/// These know nothing of any game, so of our crates they import only `wire`.
const PLUMBING: [&str; 3] = ["link", "overlay", "group"];
/// The modules of `peer`, likewise: each may import only those before it.
const PEER_MODULES: &str = "io sizes placement cell backup figures message lineages net disk serials authority routes \
    chunks feed env alarms friends discovery doors coordinator player host admission inquiries overview cuts \
    stored succession genesis peer lies formats";
/// The floors of `node`, from the ground up. Each module may import only those before it.
const NODE_FLOORS: [&str; 3] = [
    "app words text_file quantities panics logging clock sockets udp mail carrier waiting new_invite event_loop discovery \
    port_mapping options picked_ports providers founder reports banned_keys backup",
    "http door host",
    "key succession launcher cli",
];

/// Libraries that have been read for I/O, clocks and randomness, as the core uses them. Read a new one before adding it.
const PURE_LIBRARIES: &str = "blake3 branches bs58 bytes crypto_box data-encoding curve25519-dalek ed25519-dalek fastrand postcard \
    raft rustc-hash serde smallvec slog thiserror toml tracing ts-rs";
/// The parts of `std` through which a run could differ from the last. `std::{` could hide any of them.
const IMPURE_PATHS: &str = "std::{ std::env std::fs std::io std::os std::process std::thread";
const IMPURE_WORDS: &str = "Instant SystemTime UNIX_EPOCH HashMap HashSet RandomState UdpSocket TcpStream \
    TcpListener ToSocketAddrs thread_local println eprintln dbg";
/// The one exception. TLS draws real random bytes, which show only in ciphertext, and QUIC's interface has `std`'s types of
/// time. So `link` may import these, and one of its files may have these words, in code that reads no clock but for an origin.
const QUIC_LIBRARIES: [&str; 3] = ["quinn-proto", "ring", "rustls"];
const QUIC_FILE: &str = "link/src/transport/quic.rs";
const QUIC_WORDS: [&str; 3] = ["Instant", "SystemTime", "UNIX_EPOCH"];
/// Where a panic hook learns that a panic is the game's. It keeps nothing from one call of a peer to the next.
const GUARD_FILE: &str = "game/src/guard/mod.rs";
const LONGEST_FILE: usize = 700;

fn dependencies(folder: &str) -> toml::Table {
    let manifest: toml::Table = fs::read_to_string(crates().join(folder).join("Cargo.toml")).unwrap().parse().unwrap();
    manifest.get("dependencies").and_then(toml::Value::as_table).cloned().unwrap_or_default()
}

fn imports(folder: &str) -> Vec<String> {
    dependencies(folder).into_iter().map(|(name, _)| name).collect()
}

#[test]
fn imports_point_only_up_the_list_of_crates() {
    let order: Vec<_> = CORE.split(' ').chain(SHELLS.split(' ')).collect();
    for manifest in files_under(&crates()).iter().filter(|path| path.ends_with("Cargo.toml")) {
        let folder = manifest.parent().unwrap().strip_prefix(crates()).unwrap().to_str().unwrap();
        let place = order.iter().position(|listed| *listed == folder);
        let place = place.unwrap_or_else(|| panic!("give {folder} its place in this test's list"));
        let forbidden = &order[if PLUMBING.contains(&folder) { 1 } else { place }..];
        for import in imports(folder) {
            assert!(!forbidden.iter().any(|other| Path::new(other).ends_with(&import)), "{folder} imports {import}");
        }
    }
}

/// The first name in each path that starts at the crate's root, in a module that lies `depth` below the root.
fn names_from_the_root(text: &str, depth: usize) -> BTreeSet<String> {
    struct Paths {
        depth: usize,
        found: BTreeSet<String>,
    }

    impl Paths {
        fn note(&mut self, path: &[String]) {
            let up = path.iter().take_while(|name| *name == "super").count();
            let first = if path[0] == "crate" { path.get(1) } else { path.get(up).filter(|_| up == self.depth) };
            self.found.extend(first.cloned());
        }
    }

    impl Visit<'_> for Paths {
        fn visit_item_mod(&mut self, module: &syn::ItemMod) {
            self.depth += 1;
            visit::visit_item_mod(self, module);
            self.depth -= 1;
        }

        fn visit_use_tree(&mut self, tree: &UseTree) {
            paths_in(tree).iter().for_each(|path| self.note(path));
        }

        fn visit_path(&mut self, path: &syn::Path) {
            self.note(&Vec::from_iter(path.segments.iter().map(|segment| segment.ident.to_string())));
            visit::visit_path(self, path);
        }

        fn visit_macro(&mut self, call: &syn::Macro) {
            let arguments = call.parse_body_with(Punctuated::<syn::Expr, syn::Token![,]>::parse_terminated);
            arguments.iter().flatten().for_each(|argument| self.visit_expr(argument));
        }
    }

    let mut paths = Paths { depth, found: BTreeSet::new() };
    paths.visit_file(&syn::parse_file(text).unwrap());
    paths.found
}

fn paths_in(tree: &UseTree) -> Vec<Vec<String>> {
    match tree {
        UseTree::Path(it) => {
            paths_in(&it.tree).into_iter().map(|rest| [vec![it.ident.to_string()], rest].concat()).collect()
        }
        UseTree::Group(group) => group.items.iter().flat_map(paths_in).collect(),
        UseTree::Name(syn::UseName { ident }) | UseTree::Rename(syn::UseRename { ident, .. }) => {
            vec![vec![ident.to_string()]]
        }
        UseTree::Glob(_) => vec![vec!["*".into()]],
    }
}

#[test]
fn an_import_is_found_however_it_is_written() {
    let text = "use crate::{a::X, b}; use super::super::c::Y; use super::sibling::Z;
        fn f(_: crate::d::X) { assert!(crate::e::g()) }
        mod tests { use super::super::sibling::Z; use super::super::super::f::*; }";
    assert_eq!(Vec::from_iter(names_from_the_root(text, 2)), ["a", "b", "c", "d", "e", "f"]);
}

#[test]
fn imports_point_only_up_the_list_of_the_peers_modules() {
    assert_modules_import_in_order("peer", PEER_MODULES);
}

#[test]
fn imports_point_only_down_the_floors_of_the_node() {
    assert_modules_import_in_order("node", &NODE_FLOORS.join(" "));
}

fn assert_modules_import_in_order(folder: &str, modules: &str) {
    let src = crates().join(folder).join("src");
    let place = |module: &str| modules.split(' ').position(|listed| listed == module);
    let root = syn::parse_file(&fs::read_to_string(src.join("lib.rs")).unwrap()).unwrap();
    let exports =
        root.items.iter().filter_map(|item| if let syn::Item::Use(it) = item { Some(&it.tree) } else { None });
    let exports = Vec::from_iter(exports.flat_map(paths_in));

    // A binary is a crate of its own.
    let is_module = |path: &Path| !path.ends_with("lib.rs") && !path.starts_with(src.join("bin"));
    for (path, text) in sources_under(&src).filter(|(path, _)| is_module(path)) {
        let file = path.strip_prefix(&src).unwrap().with_extension("");
        let module = Vec::from_iter(file.iter().filter_map(|part| part.to_str()).filter(|part| *part != "mod"));
        assert!(place(module[0]).is_some(), "give {} its place in this test's list", module[0]);
        for name in names_from_the_root(&text, module.len()) {
            // `crate::Peer` is an import of `peer`.
            let import = exports.iter().find(|export| export.last() == Some(&name)).map_or(&name, |export| &export[0]);
            assert!(import != "*" && place(import) <= place(module[0]), "{} imports {import}", path.display());
        }
    }
}

#[test]
fn the_platform_does_not_know_this_game() {
    for folder in PLATFORM.split(' ') {
        for (import, terms) in dependencies(folder) {
            let optional = terms.get("optional").is_some();
            assert!(optional || !GAME.contains(&import.as_str()), "{folder} imports {import}");
        }
    }
}

#[test]
fn the_core_does_no_io_reads_no_clock_and_draws_no_randomness_of_its_own() {
    for folder in CORE.split(' ') {
        for import in imports(folder) {
            let known = CORE.split(' ').chain(PURE_LIBRARIES.split(' ')).any(|known| known == import);
            let known = known || folder == "link" && QUIC_LIBRARIES.contains(&import.as_str());
            assert!(known, "{folder} imports {import}, which is not known to be pure");
        }
        for (path, text) in sources_under(&crates().join(folder).join("src")) {
            for (number, line) in (1..).zip(text.lines()) {
                let code = line.split("//").next().unwrap_or_default();
                let words = code.split(|c: char| !c.is_alphanumeric() && c != '_');
                let words = words.filter(|word| !(path.ends_with(GUARD_FILE) && *word == "thread_local"));
                let mut words = words.filter(|word| !(path.ends_with(QUIC_FILE) && QUIC_WORDS.contains(word)));
                let word = words.find(|word| IMPURE_WORDS.split(' ').any(|impure| impure == *word));
                let found = word.or(IMPURE_PATHS.split(' ').find(|impure| code.contains(impure)));
                assert_eq!(found, None, "at {}:{number}", path.display());
            }
        }
    }
}

#[test]
fn quic_reads_the_clock_only_for_its_origin() {
    let folder = crates().join("link/src");
    let readings = sources_under(&folder).flat_map(|(_, text)| {
        let reads = |line: &&str| ["::now", ".elapsed("].iter().any(|call| line.contains(call));
        text.lines().filter(reads).map(String::from).collect::<Vec<_>>()
    });
    assert_eq!(readings.collect::<Vec<_>>(), ["static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);"]);
}

#[test]
fn only_one_module_knows_the_raft_crate() {
    let group = crates().join("group/src");
    for (path, text) in sources_under(&group).filter(|(path, _)| !path.starts_with(group.join("node"))) {
        assert!(!text.contains("raft::") && !text.contains(".raft"), "{} reaches into it", path.display());
    }
}

#[test]
fn only_one_crate_of_the_peer_knows_the_operating_system() {
    for folder in ["store", "client", "node"] {
        for (path, text) in sources_under(&crates().join(folder).join("src")) {
            let code = text.split("#[cfg(test)]\nmod tests {").next().filter(|_| !path.ends_with("tests.rs"));
            for sign in ["std::os", "::unix", "rustix", "cfg(unix", "cfg(windows", "target_os", "\"/proc", "\"/dev"] {
                assert!(
                    !code.unwrap_or_default().contains(sign),
                    "{} has {sign}, which belongs in `os`",
                    path.display()
                );
            }
        }
    }
}

#[test]
fn no_file_is_overgrown_and_no_work_is_put_off() {
    for (path, text) in sources_under(&crates()) {
        assert!(text.lines().count() <= LONGEST_FILE, "split {} by concept", path.display());
        for excuse in ["todo!(", "unimplemented!(", "#[ignore"] {
            assert!(!text.contains(excuse), "{} has {excuse}", path.display());
        }
    }
}
