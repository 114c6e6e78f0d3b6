//! Reading public routing data into a table of providers, for `driftmoor new --providers`. See `docs/ARCHITECTURE.md`.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use wire::{Block, ProviderTable};

/// A prefix that is shorter than a block's by more than this is a default route, or a mistake.
const WIDEST: u32 = 16 - 1;

pub fn read(path: &Path) -> Result<ProviderTable> {
    let table =
        std::fs::read(path).map_err(Into::into).and_then(|bytes| parse(&crate::text_file::decode_for_ascii(&bytes)));
    table.with_context(|| format!("cannot use {} as a table of providers", path.display()))
}

/// Each block goes to the provider that announces most of it. What no longer prefix claims belongs to the longest that
/// covers the whole block.
fn parse(text: &str) -> Result<ProviderTable> {
    let (mut covers, mut parts) = (BTreeMap::<Block, (u32, u32)>::new(), BTreeMap::<Block, BTreeMap<u32, f64>>::new());
    let lines = (1..).zip(text.lines().map(|line| line.split('#').next().unwrap_or_default().trim()));
    for (number, line) in lines.filter(|(_, line)| !line.is_empty()) {
        let expected = || format!("line {number} should be a prefix and its AS number, as in 192.0.2.0/24 AS64496");
        let (ip, len, provider) = route(line).with_context(expected)?;
        let (block, block_len) = (Block::of(ip), Block::prefix_len(ip));
        if len > block_len {
            *parts.entry(block).or_default().entry(provider).or_default() += 0.5f64.powi((len - block_len) as i32);
        } else if block_len - len <= WIDEST {
            for block in block.onwards().take(1 << (block_len - len)) {
                covers.entry(block).and_modify(|cover| *cover = (len, provider).max(*cover)).or_insert((len, provider));
            }
        }
    }
    for (block, (_, provider)) in covers {
        let shares = parts.entry(block).or_default();
        let rest = (1.0 - shares.values().sum::<f64>()).max(0.0);
        *shares.entry(provider).or_default() += rest;
    }
    let owner = |(block, shares): (_, BTreeMap<u32, f64>)| {
        shares.into_iter().max_by(|one, other| one.1.total_cmp(&other.1)).map(|(provider, _)| (block, provider))
    };
    let table = ProviderTable::new(&parts.into_iter().filter_map(owner).collect());
    ensure!(table != ProviderTable::default(), "no provider in it has more than one block, so it would change nothing");
    let (kb, most_kb) = (wire::encoded_len(&table) >> 10, ProviderTable::MAX_BYTES >> 10);
    ensure!(
        kb < most_kb,
        "it comes to {kb} KB, and {most_kb} is the most. Leave out providers that your players do not use"
    );
    Ok(table)
}

/// `192.0.2.0/24 AS64496`, or `192.0.2.0 24 64496`. Of several origins, the first counts.
fn route(line: &str) -> Option<(IpAddr, u32, u32)> {
    let mut words = line.split(['/', ' ', '\t', '_', ',']).filter(|word| !word.is_empty());
    let (ip, len): (IpAddr, u32) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
    let provider = words.next()?.trim_start_matches("AS").parse().ok()?;
    (len <= if ip.is_ipv4() { 32 } else { 128 }).then_some((ip, len, provider))
}

#[cfg(test)]
mod tests {
    use wire::Provider;

    use super::*;

    #[test]
    fn a_block_goes_to_whoever_announces_most_of_it() {
        let routes = "# a comment\n0.0.0.0/0 AS9\n10.0.0.0/14 AS1\n10.1.0.0/16 AS2\n10.2.0.0/24 AS2\n\n\
                      10.3.0.0\t17\t2_5\n10.3.128.0\t18\t2\n2001:db8::/31 AS1\n";
        let table = parse(routes).unwrap();
        let provider = |ip: &str| table.provider_of(ip.parse().unwrap());
        assert_eq!(["10.0.0.1", "10.2.0.1", "2001:db9::1"].map(provider), [Provider::Listed(1); 3]);
        assert_eq!(["10.1.0.1", "10.3.255.1"].map(provider), [Provider::Listed(2); 2]);
        assert!(matches!(provider("10.4.0.1"), Provider::Unlisted(_)));
    }

    #[test]
    fn a_bad_line_is_named() {
        assert!(parse("10.0.0.0/8 AS1\n10.0.0.0/33 AS1").unwrap_err().to_string().starts_with("line 2 "));
    }
}
