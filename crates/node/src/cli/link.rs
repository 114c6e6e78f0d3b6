//! An invite as a link to a door, and that as a QR code.

use qrcode::render::unicode::Dense1x2;
use qrcode::{EcLevel, QrCode};
use wire::Invite;

/// `None` if the invite names no door that its maker would trust with a visitor.
///
/// The door knows the way in, so the link leaves out most addresses, and its code is half the size. A browser sends no
/// server what follows the `#`. `join` takes a link too.
pub fn of(invite: &Invite) -> Option<String> {
    let door = invite.doors.iter().find(|door| door.is_trusted)?;
    let contacts = invite.contacts.iter().copied().take(1).collect();
    let short = Invite { contacts, names: Vec::new(), doors: vec![door.clone()], ..invite.clone() };
    Some(format!("{}/#{short}", door.url))
}

/// Light on dark, as most terminals are. Phones read either. `None` if the link is too long for a code.
pub fn qr_code(link: &str) -> Option<String> {
    let code = QrCode::with_error_correction_level(link, EcLevel::L).ok()?;
    Some(code.render::<Dense1x2>().dark_color(Dense1x2::Light).light_color(Dense1x2::Dark).build())
}
