//! Changes to an input that libFuzzer's own would seldom come upon.

use wire::Rng;

use crate::tape::{self, NEXT};

const LONG_TAPE: usize = 12;
/// Damaged copies of one step that are given in a row.
const VOLLEY: usize = 16;

/// Changes one part of an input, most often the last. `plain` is libFuzzer's own way with bytes.
pub fn mutate(input: &[u8], seed: u64, plain: impl Fn(&mut Vec<u8>)) -> Vec<u8> {
    let rng = &mut Rng::with_seed(seed);
    let mut parts: Vec<_> = tape::parts(input).map(<[u8]>::to_vec).collect();
    let any = rng.usize(..parts.len());
    let at = if rng.bool() { parts.len() - 1 } else { any };
    let damage = |part: &mut Vec<u8>, rng: &mut Rng| {
        if !part.is_empty() && rng.bool() { renumber(part, rng) } else { plain(part) }
    };
    match rng.u8(..16) {
        0 if parts.len() > 1 => drop(parts.remove(any)),
        1 if parts.len() > 1 => parts.push(parts[any].clone()),
        2 if parts.len() > 1 => parts.truncate(any + 1),
        // It takes far longer to bring a peer to this point of a tape than to give it one more step.
        3..8 if parts.len() > LONG_TAPE && !parts[at].is_empty() => {
            parts.truncate(at + 1);
            for _ in 0..VOLLEY {
                let mut copy = [&[0], &parts[parts.len() - 1][1..]].concat();
                damage(&mut copy, rng);
                parts.insert(parts.len() - 1, copy);
            }
        }
        _ => damage(&mut parts[at], rng),
    }
    parts.join(NEXT)
}

/// Puts a number that is close to the old one, or to some limit, in the place of one in postcard.
fn renumber(bytes: &mut Vec<u8>, rng: &mut Rng) {
    let at = rng.usize(..bytes.len());
    let (old, old_len) = number_at(bytes, at).unwrap_or((0, 1));
    let near = if rng.bool() { old } else { u64::MAX >> [0, 0, 1, 2, 32, 48, 56, 63][rng.usize(..8)] };
    let new = wire::encode(&near.wrapping_add_signed(rng.i64(-2..=2)));

    // Commands and states travel as strings of bytes inside a message, and a string's length must follow its contents.
    let encloses = |start: &usize| {
        number_at(bytes, *start).is_some_and(|(len, own)| {
            start + own <= at
                && ((at + old_len - start - own) as u64..=(bytes.len() - start - own) as u64).contains(&len)
        })
    };
    let string = (0..at).filter(encloses).nth(rng.usize(..4)).and_then(|start| Some((start, number_at(bytes, start)?)));
    bytes.splice(at..at + old_len, new.iter().copied());
    if let Some((start, (len, own))) = string {
        bytes.splice(start..start + own, wire::encode(&(len as usize + new.len() - old_len)));
    }
}

/// The number, and how many bytes it takes.
fn number_at(bytes: &[u8], at: usize) -> Option<(u64, usize)> {
    postcard::take_from_bytes(&bytes[at..]).ok().map(|(number, rest)| (number, bytes.len() - at - rest.len()))
}
