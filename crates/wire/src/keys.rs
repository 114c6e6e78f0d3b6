//! Who is who: an installed peer, and the player at it, are one Ed25519 key.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use crate::codec::hex_bytes;
use crate::signing_key::SigningKey;
use crate::{Hash, Lender, Loan};

/// A peer's public key.
#[derive(Clone, Copy, PartialEq, Eq, Hash, TS)]
#[ts(type = "string")]
pub struct PeerId(pub [u8; 32]);
hex_bytes!(PeerId);

/// A player is known by the key of the peer that they play through.
pub type PlayerId = PeerId;

impl PeerId {
    /// Whether this peer signed `message` for `purpose`.
    pub fn signed(&self, purpose: &str, message: &[u8], signature: &Signature) -> bool {
        // A hostile peer signs whatever it likes, which a fuzzer cannot. Only the fuzzer's `instrument.sh` sets this.
        if cfg!(driftmoor_fuzzer_signs) && signature.0 != [0; 32] {
            return true;
        }
        let bound = bind(purpose, message);
        if STAND_INS_HOLD.load(Ordering::Relaxed) && *signature == self.stand_in(bound) {
            report(SignatureWork::Checked(Hash(bound).short() ^ Hash(self.0).short()));
            return true;
        }
        let claim = self.claim(bound, signature);
        report(SignatureWork::Checked(claim.short()));
        if *place_of(claim) == Some(claim) {
            return true;
        }
        let signature = ed25519_dalek::Signature::from_components(signature.0, signature.1);
        let holds = crate::verifying::holds(&self.0, &bound, &signature);
        if holds {
            *place_of(claim) = Some(claim);
        }
        holds
    }

    fn claim(&self, bound: [u8; 32], signature: &Signature) -> Hash {
        Hash::of([self.0, bound, signature.0, signature.1].as_flattened())
    }

    fn stand_in(&self, bound: [u8; 32]) -> Signature {
        Signature(bound, self.0)
    }
}

/// The hashes of claims that were lately found true: key, message and signature together. It changes no answer, only
/// how long one takes. A peer checks a log's signatures again whenever it wakes the cell.
static PROVEN: OnceLock<Box<[Mutex<Option<Hash>>]>> = OnceLock::new();
const PROVEN_BY_A_PEER: usize = 4096;
/// All peers of a simulation share them.
const PROVEN_BY_A_WORLD: usize = 1 << 17;

fn proven(room: usize) -> &'static [Mutex<Option<Hash>>] {
    PROVEN.get_or_init(|| (0..room).map(|_| Mutex::default()).collect())
}

fn place_of(claim: Hash) -> MutexGuard<'static, Option<Hash>> {
    let proven = proven(PROVEN_BY_A_PEER);
    proven[claim.short() as usize % proven.len()].lock().unwrap_or_else(PoisonError::into_inner)
}

/// How a simulated peer saves its process the work of signatures. A real peer takes no shortcut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortcut {
    /// Its signatures are real, and are noted as proven when they are made. So only forgeries and old ones are checked.
    Remember,
    /// It signs with a stand-in of the same size, which holds for one signer, message and purpose. Anybody could forge
    /// one, and only a process that has taken this shortcut accepts it.
    StandIn,
}

static STAND_INS_HOLD: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy, Debug)]
pub enum SignatureWork {
    Made,
    /// With a hash of the claim, by which a repeat can be told.
    Checked(u64),
}

static METER: OnceLock<fn(SignatureWork)> = OnceLock::new();

/// From now on `meter` hears of each signature, on the thread that makes or checks it. The simulator charges for them so.
pub fn meter_signatures(meter: fn(SignatureWork)) {
    METER.get_or_init(|| meter);
}

fn report(work: SignatureWork) {
    if let Some(meter) = METER.get() {
        meter(work);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature([u8; 32], [u8; 32]);

impl Signature {
    /// Holds for nothing.
    pub(crate) const VOID: Self = Self([0; 32], [0; 32]);
}

/// A peer's private key, or the key that a door has been [lent](Loan) in place of a visitor's.
#[derive(Clone)]
pub struct Identity(pub(crate) SigningKey, Option<Shortcut>, pub(crate) Option<Arc<Lender>>);

impl Identity {
    pub fn from_secret(secret: [u8; 32]) -> Self {
        Self(SigningKey::new(secret), None, None)
    }

    /// This key, standing in for the player's. `None` unless the player has lent that to it.
    pub fn borrowing(self, player: PlayerId, world: Hash, loan: Loan) -> Option<Self> {
        let is_lent = loan.key == self.id() && loan.is_from(player, world);
        is_lent.then(|| Self(self.0, self.1, Some(Arc::new(Lender::new(player, loan)))))
    }

    pub fn lender(&self) -> Option<&Lender> {
        self.2.as_deref()
    }

    /// The result of some signing or sealing, unless that is void because the lender has yet to answer.
    pub fn attempt<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        let misses = || self.lender().map(Lender::misses);
        let before = misses();
        Some(work()).filter(|_| misses() == before)
    }

    /// Only for the simulator.
    pub fn simulated(self, shortcut: Shortcut) -> Self {
        match shortcut {
            Shortcut::Remember => _ = proven(PROVEN_BY_A_WORLD),
            Shortcut::StandIn => STAND_INS_HOLD.store(true, Ordering::Relaxed),
        }
        Self(self.0, Some(shortcut), self.2)
    }

    pub fn secret(&self) -> [u8; 32] {
        self.0.secret
    }

    pub fn id(&self) -> PeerId {
        self.lender().map_or_else(|| self.own_key(), |lender| lender.player)
    }

    /// Its peer's id on the network. That is the player's key, unless this one is borrowed.
    pub fn machine(&self) -> PeerId {
        self.id().machine(self.lender().map(|_| self.own_key()))
    }

    fn own_key(&self) -> PeerId {
        PeerId(self.0.public.to_bytes())
    }

    /// Signs `message`. The signature is good for no other `purpose`. A borrower can only [attempt](Self::attempt) it.
    pub fn sign(&self, purpose: &str, message: &[u8]) -> Signature {
        self.lender().map_or_else(|| self.sign_with_own_key(purpose, message), |lender| lender.sign(purpose, message))
    }

    /// The same, but a borrower signs with the lent key.
    pub fn sign_with_own_key(&self, purpose: &str, message: &[u8]) -> Signature {
        report(SignatureWork::Made);
        let bound = bind(purpose, message);
        if self.1 == Some(Shortcut::StandIn) {
            return self.own_key().stand_in(bound);
        }
        let signature = self.0.sign(&bound);
        let signature = Signature(*signature.r_bytes(), *signature.s_bytes());
        if self.1 == Some(Shortcut::Remember) {
            let claim = self.own_key().claim(bound, &signature);
            *place_of(claim) = Some(claim);
        }
        signature
    }

    /// What only this peer and `other` can work out, by X25519 of their keys. `None` if that is no key that keeps a secret.
    pub fn pair_key(&self, purpose: &str, other: PeerId) -> Option<PairKey> {
        // It takes about as long as checking a signature.
        report(SignatureWork::Checked(Hash::of([self.id().0, other.0].as_flattened()).short()));
        if self.1 == Some(Shortcut::StandIn) {
            let pair = [self.own_key().min(other).0, self.own_key().max(other).0];
            return Some(PairKey(bind(purpose, pair.as_flattened())));
        }
        let other = VerifyingKey::from_bytes(&other.0).ok().filter(|it| !it.is_weak())?;
        Some(PairKey(bind(purpose, other.to_montgomery().mul_clamped(self.0.scalar()).as_bytes())))
    }
}

/// A secret of two peers.
pub struct PairKey([u8; 32]);

impl PairKey {
    /// Shows the other of the two who wrote `message`. It is short, since a forger can try a guess only by sending it.
    pub fn code(&self, message: &[u8]) -> [u8; 8] {
        *blake3::keyed_hash(&self.0, message).as_bytes().first_chunk().expect("32 bytes hold 8")
    }

    /// A cipher's key, for one use that `context` names.
    pub fn derive(&self, context: &[u8]) -> [u8; 16] {
        *blake3::keyed_hash(&self.0, context).as_bytes().first_chunk().expect("32 bytes hold 16")
    }
}

fn bind(purpose: &str, message: &[u8]) -> [u8; 32] {
    *blake3::Hasher::new().update(purpose.as_bytes()).update(&[0]).update(message).finalize().as_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_holds_for_one_signer_message_and_purpose() {
        let (ada, bob) = (Identity::from_secret([1; 32]), Identity::from_secret([2; 32]));
        let signature = ada.sign("trade", b"an axe");
        assert!(ada.id().signed("trade", b"an axe", &signature));
        assert!(!bob.id().signed("trade", b"an axe", &signature));
        assert!(!ada.id().signed("trade", b"a boat", &signature));
        assert!(!ada.id().signed("drop", b"an axe", &signature));
    }

    #[test]
    fn a_stand_in_holds_only_in_a_process_that_simulates_and_for_one_claim() {
        let [ada, bob] = [1, 2].map(|it| Identity::from_secret([it; 32]));
        let forged = ada.id().stand_in(bind("trade", b"an axe"));
        assert!(!ada.id().signed("trade", b"an axe", &forged));
        let ada = ada.simulated(Shortcut::StandIn);
        let signature = ada.sign("trade", b"an axe");
        assert!(ada.id().signed("trade", b"an axe", &signature));
        assert!(!bob.id().signed("trade", b"an axe", &signature));
        assert!(!ada.id().signed("trade", b"a boat", &signature));
        assert!(!ada.id().signed("drop", b"an axe", &signature));
    }

    #[test]
    fn a_remembered_signature_is_the_real_one() {
        let ada = Identity::from_secret([4; 32]);
        let signature = ada.clone().simulated(Shortcut::Remember).sign("trade", b"an axe");
        assert_eq!(signature, ada.sign("trade", b"an axe"));
        assert!(!ada.id().signed("trade", b"a boat", &signature));
    }

    #[test]
    fn two_peers_make_the_same_codes_and_a_third_cannot() {
        let [ada, bob, eve] = [1, 2, 3].map(|it| Identity::from_secret([it; 32]));
        let code = |own: &Identity, other: &Identity| own.pair_key("trade", other.id()).unwrap().code(b"an axe");
        assert_eq!(code(&ada, &bob), code(&bob, &ada));
        assert!([code(&eve, &ada), code(&eve, &bob)].iter().all(|it| *it != code(&ada, &bob)));
        assert_ne!(ada.pair_key("trade", bob.id()).unwrap().code(b"a boat"), code(&ada, &bob));
    }

    #[test]
    fn checking_again_changes_no_answer() {
        let ada = Identity::from_secret([3; 32]);
        let (true_one, other) = (ada.sign("trade", b"an axe"), ada.sign("trade", b"a boat"));
        let forged = [other, Signature(true_one.0, other.1), Signature(other.0, true_one.1)];
        for _ in 0..2 {
            assert!(ada.id().signed("trade", b"an axe", &true_one));
            assert!(forged.iter().all(|signature| !ada.id().signed("trade", b"an axe", signature)));
        }
    }

    #[test]
    fn an_id_is_hex_in_json_and_32_bytes_on_the_wire() {
        let id = PeerId([0xab; 32]);
        let json = serde_json::to_string(&id).unwrap();
        assert_eq!(json, format!("\"{}\"", "ab".repeat(32)));
        assert_eq!(serde_json::from_str::<PeerId>(&json).unwrap(), id);
        assert_eq!(crate::encode(&id).len(), 32);
    }
}
