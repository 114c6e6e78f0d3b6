//! The machine's own id, from the SMBIOS tables of its firmware. Network cards would not do: Windows lists a card that is
//! switched off as it lists one of the machine that the disk was cloned from.

use std::ptr::null_mut;

use windows_sys::Win32::System::SystemInformation::{GetSystemFirmwareTable, RSMB};

/// Windows puts the tables' version and length before them.
const PREFIX: usize = 8;
const SYSTEM_INFORMATION: u8 = 1;

pub fn hardware() -> Vec<String> {
    Vec::from_iter(tables().get(PREFIX..).and_then(machine_id_in).map(|id| format!("{id:032x}")))
}

fn tables() -> Vec<u8> {
    // SAFETY: without a buffer the call only tells the length.
    let len = unsafe { GetSystemFirmwareTable(RSMB, 0, null_mut(), 0) };
    let mut tables = vec![0; len as usize];
    // SAFETY: the buffer is as long as the call is told.
    let written = unsafe { GetSystemFirmwareTable(RSMB, 0, tables.as_mut_ptr(), len) };
    if written == len { tables } else { Vec::new() }
}

/// A table begins with its kind and the length of its fields. Its texts follow those, and end in two zeros.
fn machine_id_in(mut tables: &[u8]) -> Option<u128> {
    loop {
        let [kind, len] = *tables.first_chunk()?;
        let (fields, texts) = tables.split_at_checked(len.into())?;
        if kind == SYSTEM_INFORMATION {
            let id = u128::from_be_bytes(*fields.get(8..)?.first_chunk()?);
            // These two stand for none.
            return (id != 0 && id != u128::MAX).then_some(id);
        }
        tables = &texts[texts.windows(2).position(|it| it == [0, 0])? + 2..];
    }
}

#[test]
fn the_machines_id_is_found_behind_other_tables_unless_it_is_blank_or_cut_short() {
    let tables = |id: u128| {
        let system = [&[SYSTEM_INFORMATION, 25, 1, 0, 1, 0, 0, 0][..], &id.to_be_bytes(), b"\x06maker\0\0"].concat();
        [&b"\0\x06\0\0\0\0vendor\0date\0\0"[..], b"\x20\x04\0\0\0\0", &system].concat()
    };
    assert_eq!([7, 0, u128::MAX].map(|id| machine_id_in(&tables(id))), [Some(7), None, None]);
    assert!((0..tables(7).len() - 7).all(|len| machine_id_in(&tables(7)[..len]).is_none()));
}

#[test]
fn a_machine_that_has_an_id_names_it() {
    assert!(tables().len() > PREFIX, "the firmware's tables cannot be read");
    assert_eq!(crate::hardware().len(), usize::from(machine_id_in(&tables()[PREFIX..]).is_some()));
}
