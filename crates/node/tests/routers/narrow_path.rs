//! A path that drops long packets without a word.

use crate::internet::{Internet, Line, eventually};
use crate::{talk, until};

#[test]
fn a_long_action_is_saved_over_a_narrow_path_which_doctor_names_and_a_restart_gets_through() {
    let Some(mut net) = Internet::new() else { return };
    let founder = net.settle(Line::Open, &["new", "--sandbox"]);
    let friend = net.join(Line::Open, founder);
    until(&net, friend, "to have a partner", |it| it.partners == 1);
    for house in &net.houses {
        house.machine.run(
            "nft 'table inet narrow { chain long { type filter hook input priority 0; iifname wan meta length > 1124 drop; }; }'",
        );
    }
    let (mural, mut rng) = (net.folder(friend).with_extension("mural"), wire::Rng::with_seed(1));
    std::fs::write(&mural, Vec::from_iter((0..8000).map(|_| rng.u8(..)))).unwrap();
    assert!(net.cli(friend, &["act", "paint", mural.to_str().unwrap()]).is_some());
    eventually("doctor to name the cause", || net.cli(friend, &["doctor"]).filter(|said| said.contains("MTU")));

    net.kill(friend);
    net.start(friend, &["run"]);
    talk(&net, &mut Vec::new());
}
