//! Owners and access lists, written and read as text in the security descriptor definition language.

use std::io;
use std::path::Path;
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::{CloseHandle, LocalFree};
use windows_sys::Win32::Security::Authorization::{
    ConvertSecurityDescriptorToStringSecurityDescriptorW, ConvertSidToStringSidW,
    ConvertStringSecurityDescriptorToSecurityDescriptorW, GetNamedSecurityInfoW, SDDL_REVISION_1, SE_FILE_OBJECT,
};
use windows_sys::Win32::Security::{
    DACL_SECURITY_INFORMATION, GetTokenInformation, OWNER_SECURITY_INFORMATION, SECURITY_ATTRIBUTES, TOKEN_QUERY,
    TOKEN_USER, TokenUser,
};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

use super::{check, check_status, verbatim, wide};

/// Everyone, authenticated users, users, interactive users and guests.
const OTHER_USERS: [&str; 5] = ["WD", "AU", "BU", "IU", "BG"];

/// Lends attributes by which only this user and the system have access, whatever the directory above would hand down.
pub fn with_private_attributes<T>(create: impl FnOnce(&SECURITY_ATTRIBUTES) -> io::Result<T>) -> io::Result<T> {
    let (text, mut descriptor) = (wide(format!("D:P(A;OICI;FA;;;{})(A;OICI;FA;;;SY)", user()?)), null_mut());
    // SAFETY: the text ends in a zero, and the descriptor is freed once, after its last use.
    unsafe {
        let parse = ConvertStringSecurityDescriptorToSecurityDescriptorW;
        check(parse(text.as_ptr(), SDDL_REVISION_1, &mut descriptor, null_mut()))?;
        let length = size_of::<SECURITY_ATTRIBUTES>() as u32;
        let created =
            create(&SECURITY_ATTRIBUTES { nLength: length, lpSecurityDescriptor: descriptor, bInheritHandle: 0 });
        LocalFree(descriptor);
        created
    }
}

pub fn cure_for_exposure(path: &Path) -> io::Result<Option<String>> {
    let list = describe(path, DACL_SECURITY_INFORMATION)?;
    let mut allowed = list.split(['(', ')']).filter_map(|entry| entry.strip_prefix("A;")?.rsplit(';').next());
    let is_exposed = list.contains("NO_ACCESS_CONTROL") || allowed.any(|who| OTHER_USERS.contains(&who));
    let (path, user) = (path.display(), user()?);
    Ok(is_exposed.then(|| format!("icacls \"{path}\" /reset, and icacls \"{path}\" /inheritance:r /grant *{user}:F")))
}

pub fn have_one_owner(file: &Path, other: &Path) -> io::Result<bool> {
    Ok(describe(file, OWNER_SECURITY_INFORMATION)? == describe(other, OWNER_SECURITY_INFORMATION)?)
}

fn describe(path: &Path, part: u32) -> io::Result<String> {
    let (path, mut descriptor, mut text) = (verbatim(path)?, null_mut(), null_mut());
    // SAFETY: the path ends in a zero, and what each call allocates is freed once, after its last use.
    unsafe {
        let (no_sid, no_list) = (null_mut(), null_mut());
        let read = GetNamedSecurityInfoW;
        check_status(read(path.as_ptr(), SE_FILE_OBJECT, part, no_sid, no_sid, no_list, no_list, &mut descriptor))?;
        let spell = ConvertSecurityDescriptorToStringSecurityDescriptorW;
        let spelled = check(spell(descriptor, SDDL_REVISION_1, part, &mut text, null_mut()));
        LocalFree(descriptor);
        spelled.map(|()| take(text))
    }
}

/// The id of the user who runs this process, as in `S-1-5-21-...`.
fn user() -> io::Result<String> {
    // A `TOKEN_USER`, and behind it the id that it points to, which has at most 68 bytes.
    let (mut buffer, mut token, mut length, mut text) = ([0usize; 32], null_mut(), 0, null_mut());
    // SAFETY: the buffer is aligned for a `TOKEN_USER`, and is read as one only once the call has filled it.
    unsafe {
        check(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let size = size_of_val(&buffer) as u32;
        let read = check(GetTokenInformation(token, TokenUser, buffer.as_mut_ptr().cast(), size, &mut length));
        CloseHandle(token);
        read?;
        check(ConvertSidToStringSidW((*buffer.as_ptr().cast::<TOKEN_USER>()).User.Sid, &mut text))?;
        Ok(take(text))
    }
}

/// # Safety
///
/// The text must end in a zero and come from `LocalAlloc`. It is freed.
unsafe fn take(text: *mut u16) -> String {
    // SAFETY: as the caller promises.
    unsafe {
        let len = (0..).take_while(|at| *text.add(*at) != 0).count();
        let string = String::from_utf16_lossy(std::slice::from_raw_parts(text, len));
        LocalFree(text.cast());
        string
    }
}
