//! The launcher's page, and what that may ask for. `web/src/launcher/api.ts` is the other end.
//!
//! Another page in the browser is refused twice: it has the wrong origin, and it lacks the token. That goes in a header,
//! never in a cookie, which a browser would send for anybody and to any port.

use std::io::{Read, Write};
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{ConnectInfo, DefaultBodyLimit, Path, Request, State};
use axum::http::{StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use axum::{Json, Router};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::folders::{Number, Settings};
use super::parting::{Move, take_the_move_back};
use super::peers::Output;
use super::successors::{Step, WouldFollow, WouldSucceed};
use super::worlds::{Listing, NewWorld};
use super::{Launcher, PAGE};
use crate::http::listener::Caller;
use crate::http::{guard, luggage, page};
use crate::words::IN_A_BROWSER;

type Shared = State<Arc<Launcher>>;
type Answer<T> = Result<Json<T>, Failure>;

/// Words for the player.
struct Failure(anyhow::Error);

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

/// The player must choose before anything is done.
fn is_a_question(error: &anyhow::Error) -> bool {
    error.is::<WouldFollow>() || error.is::<WouldSucceed>()
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let code = if is_a_question(&self.0) { StatusCode::CONFLICT } else { StatusCode::UNPROCESSABLE_ENTITY };
        (code, format!("{:#}", self.0)).into_response()
    }
}

pub fn router(launcher: Arc<Launcher>) -> Router {
    Router::new()
        .route("/api/worlds", get(list).post(add).layer(DefaultBodyLimit::max(luggage::MAX_TEXT)))
        .route("/api/worlds/{number}/play", post(play))
        .route("/api/worlds/{number}/leave", post(leave))
        .route("/api/worlds/{number}/settings", post(change))
        .route("/api/worlds/{number}/invite", post(invite))
        .route("/api/worlds/{number}/ask", post(ask))
        .route("/api/worlds/{number}/download", post(download))
        .route("/api/worlds/{number}/move", post(move_away))
        .route("/api/worlds/{number}/pack", post(pack))
        .route("/api/worlds/{number}/stay", post(stay))
        .route("/api/worlds/{number}/remove", post(remove))
        .route("/api/worlds/{number}/succeed", post(succeed))
        .route("/api/upload", put(upload))
        .route("/api/quit", post(quit))
        .route_layer(middleware::from_fn_with_state(launcher.clone(), require_token))
        .route("/api/token", post(redeem))
        .fallback(file)
        .layer(middleware::from_fn_with_state(Arc::default(), guard::same_origin))
        .with_state(launcher)
}

async fn require_token(
    State(launcher): Shared,
    ConnectInfo(caller): ConnectInfo<Caller>,
    request: Request,
    next: Next,
) -> Result<Response, StatusCode> {
    let token = request.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok()?.strip_prefix("Bearer "));
    if !token.is_some_and(|token| launcher.access.admits(token)) {
        return Err(StatusCode::UNAUTHORIZED);
    }
    caller.trust();
    Ok(next.run(request).await)
}

async fn redeem(
    State(launcher): Shared,
    ConnectInfo(caller): ConnectInfo<Caller>,
    Json(ticket): Json<String>,
) -> Result<Json<String>, StatusCode> {
    // Finding the user takes a while, so it is not done for a guess.
    if !launcher.access.has_issued(&ticket) || caller.is_another_user() {
        return Err(StatusCode::UNAUTHORIZED);
    }
    launcher.access.redeem(&ticket).map(|token| Json(token.into())).ok_or(StatusCode::UNAUTHORIZED)
}

async fn file(State(launcher): Shared, uri: Uri) -> Response {
    page::respond(launcher.app, if uri.path() == "/" { PAGE } else { uri.path() })
}

/// A page that is closed drops its request, which must not leave a change half made.
async fn to_the_end<T: Send + 'static>(work: impl Future<Output = anyhow::Result<T>> + Send + 'static) -> Answer<T> {
    Ok(Json(tokio::spawn(work).await??))
}

async fn list(State(launcher): Shared) -> Json<Vec<Listing>> {
    Json(launcher.list().await)
}

async fn add(State(launcher): Shared, Json(new): Json<NewWorld>) -> Answer<Number> {
    let (upload, chosen) = (launcher.upload().display().to_string(), format!("“{}”", new.file_name));
    let renamed = move |error: anyhow::Error| match is_a_question(&error) {
        true => error,
        false => anyhow::anyhow!(format!("{error:#}").replace(&upload, &chosen)),
    };
    to_the_end(async move { launcher.add(new).await.map_err(renamed) }).await
}

async fn play(State(launcher): Shared, Path(number): Path<Number>) -> Answer<String> {
    to_the_end(async move { launcher.play(number).await }).await
}

async fn change(State(launcher): Shared, Path(number): Path<Number>, Json(settings): Json<Settings>) -> Answer<()> {
    to_the_end(async move { launcher.change(number, settings).await }).await
}

async fn move_away(State(launcher): Shared, Path(number): Path<Number>) -> Answer<Option<Move>> {
    to_the_end(async move { launcher.move_away(number).await }).await
}

async fn pack(State(launcher): Shared, Path(number): Path<Number>) -> Answer<()> {
    to_the_end(async move { launcher.pack(number).await }).await
}

async fn stay(State(launcher): Shared, Path(number): Path<Number>) -> Answer<()> {
    Ok(Json(take_the_move_back(&launcher.folder(number)?)?))
}

async fn remove(State(launcher): Shared, Path(number): Path<Number>) -> Answer<()> {
    to_the_end(async move { launcher.remove(number).await }).await
}

async fn succeed(State(launcher): Shared, Path(number): Path<Number>, Json(step): Json<Step>) -> Answer<Output> {
    to_the_end(async move { launcher.succeed(number, step).await }).await
}

async fn leave(State(launcher): Shared, Path(number): Path<Number>) -> Json<()> {
    launcher.peers.stop(number).await;
    Json(())
}

#[derive(Serialize)]
struct Invited {
    invite: String,
    link: Option<String>,
    note: String,
}

async fn invite(State(launcher): Shared, Path(number): Path<Number>) -> Answer<Invited> {
    let Output { succeeded, out, err } = launcher.peers.ask(&launcher.folder(number)?, &["invite"]).await?;
    if !succeeded {
        return Err(anyhow::anyhow!("{}", err.trim_start_matches("error: ")).into());
    }
    let note = err.split(IN_A_BROWSER).next().unwrap_or_default().trim().trim_start_matches("note: ").into();
    Ok(Json(Invited { link: out.parse::<wire::Invite>()?.link(), invite: out, note }))
}

/// The commands that the page may run on a world.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Question {
    Doctor,
    Backup,
    KeyForSuccessor,
    Vouch,
}

async fn ask(State(launcher): Shared, Path(number): Path<Number>, Json(question): Json<Question>) -> Answer<Output> {
    let backup = launcher.download(number).display().to_string();
    let words: &[&str] = match question {
        Question::Doctor => &["doctor"],
        Question::Backup => &["backup", "--one-file", &backup],
        Question::KeyForSuccessor => &["key", "export", "--anyway"],
        Question::Vouch => &["vouch"],
    };
    if matches!(question, Question::Backup) {
        // One that was never fetched is nobody's backup, and `backup` might refuse to replace it.
        let _ = std::fs::remove_file(&backup);
    }
    let mut output = launcher.peers.ask(&launcher.folder(number)?, words).await?;
    output.out = output.out.replace(&backup, "your downloads");
    output.err = output.err.replace(&backup, "the backup");
    Ok(Json(output))
}

/// Hands over the backup that was last made of a world, and keeps no copy.
async fn download(State(launcher): Shared, Path(number): Path<Number>) -> Result<Body, Failure> {
    let mut file = std::fs::File::open(launcher.download(number))?;
    std::fs::remove_file(launcher.download(number))?;
    let pieces = std::iter::from_fn(move || {
        let mut piece = Vec::new();
        (&mut file).take(1 << 20).read_to_end(&mut piece).map(|len| (len > 0).then_some(piece)).transpose()
    });
    Ok(Body::from_stream(stream::iter(pieces)))
}

async fn upload(State(launcher): Shared, body: Body) -> Answer<()> {
    let _turn = launcher.turn.lock().await;
    let (mut file, mut pieces) = (os::create_private(&launcher.upload())?, body.into_data_stream());
    while let Some(piece) = pieces.next().await {
        file.write_all(&piece?)?;
    }
    Ok(Json(()))
}

/// It answers once every peer has said goodbye.
async fn quit(State(launcher): Shared) -> Json<()> {
    launcher.peers.stop_all().await;
    launcher.quit.notify_one();
    Json(())
}
