//! Keeping a peer's code and heap in huge pages. Only Linux is asked to.
//!
//! A peer sleeps for milliseconds between turns of microseconds, so each turn finds the processor's caches cold. Each page that it
//! touches then also costs a walk through cold page tables. `journal/huge-pages.md` has the measurements.

/// For the rest of this process. Where the system declines, nothing changes.
pub fn use_huge_pages() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    linux::begin();
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code)]
mod linux {
    use std::ffi::{c_int, c_void};
    use std::ops::Range;
    use std::sync::Once;
    use std::thread;
    use std::time::Duration;

    const HUGE_PAGE: usize = 2 << 20;
    /// Between tries. It doubles from the first to the second, since a heap grows mostly in its first minute.
    const PAUSE: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(64));

    /// The work is a thread's, since the kernel may have to read the program or compact memory for it.
    pub fn begin() {
        static BEGUN: Once = Once::new();
        BEGUN.call_once(|| {
            let heap_start = heap_end();
            let _ = thread::Builder::new().name("huge pages".into()).spawn(move || keep(heap_start));
        });
    }

    fn keep(heap_start: usize) {
        let mut pause = PAUSE.0;
        loop {
            thread::sleep(pause);
            // A try fails while the kernel is busy with those pages. But what it drops later, for want of memory, stays dropped.
            if pause < PAUSE.1 {
                read_only_segments().into_iter().for_each(collapse);
            }
            collapse(heap_start..heap_end());
            pause = (2 * pause).min(PAUSE.1);
        }
    }

    fn heap_end() -> usize {
        // SAFETY: with zero it only says where the heap ends.
        unsafe { libc::sbrk(0) }.addr()
    }

    /// The program's. They can be mapped in huge pages only if it was linked for that, as `node`'s build script has it.
    fn read_only_segments() -> Vec<Range<usize>> {
        unsafe extern "C" fn take_first(info: *mut libc::dl_phdr_info, _: usize, found: *mut c_void) -> c_int {
            // SAFETY: the C library describes a loaded object, and `found` is the caller's vector.
            let (info, found) = unsafe { (&*info, &mut *found.cast::<Vec<Range<usize>>>()) };
            // SAFETY: it has so many headers.
            let headers = unsafe { std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()) };
            for header in headers.iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W == 0) {
                let start = (info.dlpi_addr + header.p_vaddr) as usize;
                found.push(start..start + header.p_memsz as usize);
            }
            1
        }
        let mut found: Vec<Range<usize>> = Vec::new();
        // SAFETY: the vector outlives the call. The first object is the program, and the callback stops there.
        unsafe { libc::dl_iterate_phdr(Some(take_first), (&raw mut found).cast()) };
        found
    }

    /// Only the huge pages that lie wholly within `range`, so that the heap takes no more memory than it did.
    fn collapse(range: Range<usize>) {
        let (start, end) = (range.start.next_multiple_of(HUGE_PAGE), range.end / HUGE_PAGE * HUGE_PAGE);
        // One at a time, since the first that fails would end the call.
        for page in (start..end).step_by(HUGE_PAGE) {
            // SAFETY: this advice changes no contents, and fails where nothing is mapped any more.
            unsafe { libc::madvise(std::ptr::without_provenance_mut(page), HUGE_PAGE, libc::MADV_COLLAPSE) };
        }
    }
}
