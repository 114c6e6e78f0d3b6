//! The owner's limits on upload and disk, as people spell them.

use std::num::NonZeroU32;
use std::str::FromStr;

/// Repair alone takes about 200 kbit/s on an ordinary evening, and a peer gives it only half of its uplink.
const LEAST_UPLOAD_KBIT: f64 = 400.0;
/// The log alone may take 5 MB, and a peer should have room for a few cells.
const LEAST_DISK_MB: f64 = 16.0;

#[derive(Clone, Copy)]
pub struct Upload(NonZeroU32);

impl Upload {
    pub fn kbit(self) -> NonZeroU32 {
        self.0
    }
}

impl FromStr for Upload {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.contains("Bps") || quantity(text, &["b", "b/s"]).is_some() {
            return Err(format!("{text} could mean bits or bytes. Give it in bits, as in 2mbit or 800 kbit/s"));
        }
        let bits = quantity(text, &["bit", "bits", "bit/s", "bits/s", "bps"]);
        let kbit = bits.ok_or("a rate looks like 2mbit, 1.5 Mbit/s or 800kbit")? / 1e3;
        let enough = NonZeroU32::new(kbit as u32).filter(|_| kbit >= LEAST_UPLOAD_KBIT);
        enough.map(Self).ok_or(format!("a peer needs at least {LEAST_UPLOAD_KBIT}kbit to do its share"))
    }
}

/// A number of bytes.
#[derive(Clone, Copy)]
pub struct Size(pub u64);

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bytes = quantity(text, &["", "b", "byte", "bytes"]).ok_or("a size looks like 500MB, 1.5 GB or 1GiB")?;
        let enough = (bytes >= LEAST_DISK_MB * 1e6).then_some(Self(bytes as u64));
        enough.ok_or(format!("a peer needs at least {LEAST_DISK_MB}MB to do its share"))
    }
}

/// A number, a decimal or binary prefix, and one of the `units`.
fn quantity(text: &str, units: &[&str]) -> Option<f64> {
    let text = text.trim().to_lowercase();
    let (power, (number, rest)) =
        (1..).zip("kmgt".chars()).find_map(|(power, it)| Some(power).zip(text.split_once(it)))?;
    let (base, unit) = rest.strip_prefix('i').map_or((1000f64, rest), |unit| (1024.0, unit));
    let amount = number.trim().parse::<f64>().ok()? * base.powi(power);
    (units.contains(&unit) && amount.is_finite()).then_some(amount.round())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_is_read_as_status_and_providers_spell_it_unless_it_could_be_in_bytes() {
        let kbit = |text: &str| text.parse::<Upload>().map(|upload| upload.kbit().get());
        for text in ["2mbit", "2 Mbit/s", "2.0 Mbit/s", " 2\u{a0}Mbps ", "2000 KBIT", "0.002gbit"] {
            assert_eq!(kbit(text), Ok(2000), "{text}");
        }
        for text in ["2 MB/s", "2mb", "2MBps"] {
            assert!(kbit(text).unwrap_err().contains("bits or bytes"), "{text}");
        }
        for text in ["2000", "1,500 kbit", "infmbit", "-2mbit", "mbit"] {
            assert!(kbit(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_size_is_read_in_decimal_and_binary_units() {
        let bytes = |text: &str| text.parse::<Size>().ok().map(|size| size.0);
        assert_eq!(["1GiB", "1024 mib"].map(bytes), [Some(1 << 30); 2]);
        assert_eq!(["1.5 GB", "1500M", "0.0015TB", "1500000 kB"].map(bytes), [Some(1_500_000_000); 4]);
        assert_eq!(["500", "1,500 MB", "2 Gbit", "1MB"].map(bytes), [None; 4]);
    }
}
