//! The game and the atlas, out of the binary itself. They need no token, because they are the same for everybody.

use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};

/// Other players' words are on the page, so it may run and load only what is here. It may talk to its peer, and to a
/// local world's launcher, which is on another port.
const POLICY: &str = "default-src 'self'; img-src 'self' data:; connect-src 'self' ws://127.0.0.1:*; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
const UNBUILT: &str = "This Driftmoor peer was built without the game's page. Build it again with `cargo xtask build`, \
                       or play with `driftmoor look` and `driftmoor act`.\n";

#[derive(rust_embed::Embed)]
#[folder = "../../web/dist/page"]
#[allow_missing = true]
struct Built;

pub async fn file(uri: Uri) -> Response {
    let name = match uri.path() {
        "/" => "index.html",
        "/atlas" => "atlas.html",
        path => path.trim_start_matches('/'),
    };
    let Some(file) = Built::get(name) else {
        return if uri.path() == "/" { UNBUILT.into_response() } else { StatusCode::NOT_FOUND.into_response() };
    };
    let headers = [
        (header::CONTENT_TYPE, file.metadata.mimetype()),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    (headers, file.data.clone()).into_response()
}
