use super::*;

fn parse(text: &str) -> Result<Scenario, BadScenario> {
    Scenario::parse(text, Overrides::default())
}

#[test]
fn every_example_parses_and_survives_being_written_out() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scenarios");
    let files = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files: Vec<_> = files.filter(|path| path.is_file()).collect();
    assert!(files.len() >= 25);
    for path in files {
        let scenario = parse(&std::fs::read_to_string(&path).unwrap()).unwrap();
        assert_eq!(parse(&scenario.to_toml()), Ok(scenario));
    }
}

#[test]
fn a_bad_file_is_refused_by_the_name_of_its_key() {
    for (text, name) in [
        ("colour = 1", "colour"),
        ("[peers]\nonlin = 3", "onlin"),
        ("[players]\nmix = { fly = 1 }", "fly"),
        ("[network]\nloss = 2", "network.loss"),
        ("[peers]\ncores = [[1, 0]]", "peers.cores"),
        ("[[event]]\nkind = 'flood'", "flood"),
        ("[[event]]\nkind = 'pause'", "who"),
        ("[[event]]\nkind = 'pause'\nwho = { count = 1 }\ndisk = 'old'", "disk"),
        ("[[event]]\nkind = 'pause'\nwho = { count = 1, near = 2 }", "near"),
        ("[[event]]\nkind = 'pause'\nwho = { count = 'minority' }", "count"),
        ("[[event]]\nkind = 'pause'\nwho = { of = 'region:mars' }", "mars"),
        ("[[event]]\nkind = 'pause'\nwho = { of = 'continent:atlantis' }", "atlantis"),
        ("[[event]]\nkind = 'order'\nwho = { count = 1 }", "no key `who`"),
        ("[[event]]\nkind = 'lie'\nwho = { count = 1 }\nonly = ['fib']", "unknown variant `fib`"),
        ("[[event]]\nkind = 'pause'\nwho = { of = 'line:pigeon' }", "pigeon"),
        ("[[peers.lines]]\nname = 'mobile'\nshare = 1\nloss = 2", "\"mobile\": `loss`"),
        ("[players]\naffinity = 1.5", "players.affinity"),
        ("[expect]\n'seen_ms.p99' = { most = 1 }", "most"),
    ] {
        let BadScenario(why) = parse(text).unwrap_err();
        assert!(why.lines().last().unwrap().contains(name), "{why}");
    }
}

#[test]
fn cells_follow_the_number_of_peers() {
    let scenario = Scenario::parse("", Overrides { peers: Some(400), ..Overrides::default() }).unwrap();
    assert_eq!((scenario.peers.online, scenario.cells()), (400, 2000));
}

#[test]
fn a_mix_has_only_what_it_names() {
    assert_eq!(parse("[players]\nmix = { say = 1 }").unwrap().players.mix, Mix { say: 1.0, ..Mix::default() });
}
