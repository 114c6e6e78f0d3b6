# Installing from source: who builds the page

**The problem.** `cargo install --git` gave a program without its page, which still printed a link to play. Only `cargo xtask` ran Vite, and
only `cargo xtask package` put the page into the crate, so a plain `cargo package` lacked it too.

| option | for | against |
| --- | --- | --- |
| Commit the built page | An installation needs no Node | Minified bundles change with every edit of the page, conflict in every merge, and can be stale |
| Always build it in `build.rs` | One rule | Cargo runs the script for each profile, target and set of features, and each run would take `npm ci` and the network |
| Refuse to compile without a page | Nobody is surprised later | A headless host would need Node for a page that it never shows |
| **Build it in `build.rs` if it is missing from an installation or a release build** | Users get a page, and a developer's builds cost what they did | Needs a way to tell an installation |

Cargo tells a build script nothing about `install`. So it goes by the release profile, by `Cargo.toml.orig` in a package, and by the `.cargo-ok` that
Cargo leaves in its own checkouts. `cargo install --debug --path` is none of those, and gets no page.

The script builds in a copy under `OUT_DIR`, since Cargo refuses a package whose build changes its sources. A link in the crate brings `web` into a
package, built or not, which replaced the copying in `xtask`.

Cargo may hide a build script's warning, so the program itself says that it has no page, in place of the link.

`xtask/tests/installing.rs` runs the script alone in both kinds of tree, and without Node.
