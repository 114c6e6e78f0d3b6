use super::*;

#[test]
fn a_relay_cannot_make_its_child_keep_much_that_nobody_has_signed() {
    for len in [60 << 10, link::MAX_MESSAGE - 100] {
        let (mut net, relay) = (Net::of_a_lone_peer(), Contact::new(PeerId([7; 32]), ([10, 0, 0, 7], 7).into()));
        let mut feed = Feed { parent: Some(relay), ..Feed::new(&net, CellId(0)) };
        let sealed = SealedBatch { batch: vec![255; len].into(), signature: Some(net.identity.sign("anything", &[])) };
        (0..MAX_EARLY).for_each(|_| feed.on_batch(&mut net, relay, sealed.clone(), None));
        let kept: usize = feed.unvouched.iter().map(|(_, sealed)| sealed.batch.len()).sum();
        assert!(kept <= 1 << 20, "it keeps {kept} bytes");
    }
}
