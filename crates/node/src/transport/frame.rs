//! A packet as bytes: `varint(2 * head length + has body) [varint(body length)] head body`.
//!
//! Most packets have a head of under 64 bytes and no body, and pay one byte.

use wire::{Blob, Bytes, Lane, Malformed, Packet};

/// `None` for a packet that no transport can carry.
pub fn encode(packet: &Packet) -> Option<Bytes> {
    let Blob::Bytes(body) = &packet.body else { return None };
    if packet.size() > packet.lane.max_len() {
        return None;
    }
    let mut frame = Vec::with_capacity(packet.size() + 6);
    frame = postcard::to_extend(&(2 * packet.head.len() as u32 + u32::from(!body.is_empty())), frame).ok()?;
    if !body.is_empty() {
        frame = postcard::to_extend(&(body.len() as u32), frame).ok()?;
    }
    frame.extend_from_slice(&packet.head);
    frame.extend_from_slice(body);
    Some(frame.into())
}

/// Takes one packet off the front of `bytes`, if the whole of it is there.
pub fn decode(lane: Lane, bytes: &mut &[u8]) -> Result<Option<Packet>, Malformed> {
    let mut rest = *bytes;
    let Some(first) = varint(&mut rest)? else { return Ok(None) };
    let Some(body_len) = (if first % 2 == 1 { varint(&mut rest)? } else { Some(0) }) else { return Ok(None) };
    let len = body_len.saturating_add(first / 2);
    if len > lane.max_len() {
        return Err(Malformed);
    }
    let Some(contents) = rest.split_off(..len) else { return Ok(None) };
    *bytes = rest;
    let mut head = Bytes::copy_from_slice(contents);
    let body = Blob::Bytes(head.split_off(first / 2));
    Ok(Some(Packet { lane, head, body }))
}

fn varint(bytes: &mut &[u8]) -> Result<Option<usize>, Malformed> {
    match postcard::take_from_bytes::<u32>(bytes) {
        Ok((value, rest)) => {
            *bytes = rest;
            Ok(Some(value as usize))
        }
        Err(postcard::Error::DeserializeUnexpectedEnd) => Ok(None),
        Err(_) => Err(Malformed),
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_packet_is_decoded_once_it_is_whole(head in vec(any::<u8>(), 0..200), body in vec(any::<u8>(), 0..200)) {
            let packet = Packet { lane: Lane::Bulk, head: head.into(), body: Blob::Bytes(body.into()) };
            let frame = encode(&packet).unwrap();
            for cut in 0..frame.len() {
                prop_assert_eq!(decode(Lane::Bulk, &mut &frame[..cut]), Ok(None));
            }
            let mut bytes = &frame[..];
            prop_assert_eq!(decode(Lane::Bulk, &mut bytes), Ok(Some(packet)));
            prop_assert!(bytes.is_empty());
        }
    }

    #[test]
    fn an_overlong_packet_is_refused_before_it_is_buffered() {
        let length = wire::encode(&(2 * (Packet::MAX_LEN as u32 + 1)));
        assert_eq!(decode(Lane::Prompt, &mut &length[..]), Err(Malformed));
        assert_eq!(decode(Lane::Prompt, &mut &[0xff; 8][..]), Err(Malformed));
    }
}
