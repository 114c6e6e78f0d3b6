//! Hearing that the process is to end.
//!
//! The console tells of Ctrl-C and of its own closing. Log-off and shutdown reach an interactive program only through a
//! window, so there is a hidden one. In all but Ctrl-C, Windows ends the process as soon as the handler returns, or
//! after five seconds. So the handler never returns, and the process ends when it has said goodbye.

use std::io;
use std::ptr::{null, null_mut};
use std::sync::OnceLock;

use tokio::sync::mpsc::{Receiver, Sender, channel};
use windows_sys::Win32::Foundation::{HWND, LPARAM, LRESULT, WPARAM};
use windows_sys::Win32::System::Console::{CTRL_BREAK_EVENT, CTRL_C_EVENT, CTRL_LOGOFF_EVENT, SetConsoleCtrlHandler};
use windows_sys::Win32::System::LibraryLoader::GetModuleHandleW;
use windows_sys::Win32::UI::WindowsAndMessaging::{
    CreateWindowExW, DefWindowProcW, DispatchMessageW, GetMessageW, MSG, RegisterClassW, WM_CLOSE, WM_ENDSESSION,
    WNDCLASSW,
};

use super::{check, wide};
use crate::Stop;

static REQUESTS: OnceLock<Sender<Stop>> = OnceLock::new();

pub struct StopRequests(Receiver<Stop>);

impl StopRequests {
    pub fn listen() -> io::Result<Self> {
        let (sender, requests) = channel(2);
        REQUESTS.set(sender).map_err(|_| io::Error::other("only one can listen for requests to stop"))?;
        // SAFETY: the handler is a plain function, which lives as long as the process.
        check(unsafe { SetConsoleCtrlHandler(Some(on_console_event), 1) })?;
        std::thread::Builder::new().name("window".into()).spawn(keep_window)?;
        Ok(Self(requests))
    }

    pub async fn next(&mut self) -> Stop {
        self.0.recv().await.expect("the sender is never dropped")
    }
}

fn request(stop: Stop) {
    REQUESTS.get().inspect(|requests| _ = requests.try_send(stop));
}

fn request_and_hold() -> ! {
    request(Stop::Terminate);
    loop {
        std::thread::park();
    }
}

extern "system" fn on_console_event(event: u32) -> i32 {
    match event {
        CTRL_C_EVENT | CTRL_BREAK_EVENT => request(Stop::Interrupt),
        // Only a service gets this, and about anybody's log-off.
        CTRL_LOGOFF_EVENT => {}
        _ => request_and_hold(),
    }
    1
}

/// Returns at once where there is no desktop, and so no log-off.
fn keep_window() {
    let name = wide("driftmoor");
    // SAFETY: the name ends in a zero and outlives the window, and `message` is filled before it is dispatched.
    unsafe {
        let (program, name, none) = (GetModuleHandleW(null()), name.as_ptr(), null_mut());
        let class =
            WNDCLASSW { lpfnWndProc: Some(on_message), hInstance: program, lpszClassName: name, ..Default::default() };
        if RegisterClassW(&class) == 0
            || CreateWindowExW(0, name, name, 0, 0, 0, 0, 0, none, none, program, null()).is_null()
        {
            return;
        }
        let mut message = MSG::default();
        while GetMessageW(&mut message, none, 0, 0) > 0 {
            DispatchMessageW(&message);
        }
    }
}

unsafe extern "system" fn on_message(window: HWND, message: u32, word: WPARAM, long: LPARAM) -> LRESULT {
    match message {
        // With a word of zero, the log-off has been called off.
        WM_ENDSESSION if word != 0 => request_and_hold(),
        // From `taskkill` without `/f`.
        WM_CLOSE => request(Stop::Terminate),
        // SAFETY: these are the arguments that the system gave.
        _ => return unsafe { DefWindowProcW(window, message, word, long) },
    }
    0
}
