//! The game's web page. It needs no token, because it is the same for everybody.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};

use crate::App;

/// Other players' words are on the page, so it may run and load only what is here. It may talk to its peer, and to a
/// local world's launcher, which is on another port.
const POLICY: &str = "default-src 'self'; img-src 'self' data:; connect-src 'self' ws://127.0.0.1:*; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub fn respond(app: App, path: &str) -> Response {
    let Some(file) = (app.page)(path) else { return StatusCode::NOT_FOUND.into_response() };
    let headers = [
        (header::CONTENT_TYPE, file.mime_type.as_str()),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    (headers, file.contents).into_response()
}
