//! The signed part of an invite.
//!
//! An invite's private key is made of two halves. The *code* is in the text that its maker hands out. The *share* is in
//! the *permit*, which the maker leaves with a cell. So neither can sign for a newcomer alone. The newcomer proves to the
//! cell that it has the code, without telling it. The cell counts the use in its log, and only then gives out the share.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Chain, Grant, Identity, Lineage, PeerId, Screening, Secrets, Signature, World, encode};

const PURPOSE: &str = "driftmoor permit";
const PROOF: &str = "driftmoor proof of a code";
/// Begins a share whose next four bytes are a date, for which the format has no field. That leaves it 80 secret bits.
const DATED: [u8; 2] = *b"on";
/// The same under protocol 23, beside which peers could still sign expulsions without a date.
const DATED_EARLIER: [u8; 2] = *b"at";

/// The secret in an invite's text. It has 96 bits, since players can read its [id](Self::id).
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Code(pub [u8; 12]);

/// Names a code, and checks proofs of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ts_rs::TS)]
pub struct CodeId(pub PeerId);

/// The limits that its maker has put on an invite.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// How many keys it admits.
    pub uses: Option<u32>,
    /// In seconds since 1970.
    pub expires: Option<u64>,
    /// Whom it is meant for, in its maker's words. Any player can read it.
    pub label: String,
}

/// All that a cell keeps of one invite, but for its maker's lineage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stub {
    pub grant: Grant,
    pub terms: Terms,
    pub code: CodeId,
    share: [u8; 16],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit {
    pub maker: Chain,
    pub stub: Stub,
    signature: Signature,
}

impl Code {
    pub fn id(&self) -> CodeId {
        CodeId(self.prover().id())
    }

    /// Shows that `applicant` has this code. It is of no use to any other key.
    pub fn prove(&self, applicant: PeerId) -> Signature {
        self.prover().sign(PROOF, &applicant.0)
    }

    fn prover(&self) -> Identity {
        Identity::from_secret(blake3::derive_key("driftmoor invite code", &self.0))
    }

    fn key(&self, share: [u8; 16]) -> Identity {
        Identity::from_secret(blake3::derive_key("driftmoor invite key", &[&self.0[..], &share].concat()))
    }
}

impl CodeId {
    pub fn is_held_by(&self, applicant: PeerId, proof: &Signature) -> bool {
        self.0.signed(PROOF, &applicant.0, proof)
    }
}

impl fmt::Debug for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Code({:?})", self.id().0)
    }
}

impl Permit {
    pub fn issue(maker: &Identity, lineage: &Lineage, terms: Terms, secrets: &mut Secrets) -> (Code, Self) {
        Self::issue_with(maker, lineage, terms, Screening::None, None, secrets)
    }

    pub fn issue_with(
        maker: &Identity,
        lineage: &Lineage,
        terms: Terms,
        screening: Screening,
        last_expulsion: Option<u32>,
        secrets: &mut Secrets,
    ) -> (Code, Self) {
        let mut draw = || (u128::from(secrets.u64()) << 64 | u128::from(secrets.u64())).to_le_bytes();
        let ([code @ .., _, _, _, _], mut share) = (draw(), draw());
        if let Some(date) = last_expulsion {
            share[..6].copy_from_slice(&[&DATED[..], &date.to_le_bytes()].concat());
        }
        let code = Code(code);
        let grant = lineage.grant_with(maker, code.key(share).id(), screening);
        let stub = Stub { grant, terms, code: code.id(), share };
        (code, Self { maker: lineage.chain(), signature: maker.sign(PURPOSE, &encode(&stub)), stub })
    }

    /// Its maker's lineage, if every signature holds.
    pub fn verify(&self, world: &World) -> Option<Lineage> {
        self.maker.verify(world).filter(|maker| {
            maker.screening_of(&self.stub.grant).is_some()
                && maker.peer().signed(PURPOSE, &encode(&self.stub), &self.signature)
        })
    }
}

impl Stub {
    /// The date of the latest expulsion that its maker knew of. `None` if it knew none, or ran protocol 22.
    pub fn last_expulsion(&self) -> Option<u32> {
        let rest = self.share.strip_prefix(&DATED).or(self.share.strip_prefix(&DATED_EARLIER))?;
        rest.first_chunk().copied().map(u32::from_le_bytes)
    }

    /// Whether it was made in a world where every new expulsion has a date.
    pub fn follows_undated_expulsions(&self) -> bool {
        self.share.starts_with(&DATED)
    }

    /// The lineage of `peer` as a guest of this invite. `None` if the code is another's, or the world refuses the key.
    pub fn admit(&self, world: &World, maker: &Lineage, code: Code, peer: PeerId) -> Option<Lineage> {
        maker.admit(world, self.grant, &code.key(self.share), peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Admission;

    #[test]
    fn a_permit_admits_only_with_its_code_and_on_its_makers_terms() {
        let (ada, bob) = (Identity::from_secret([1; 32]), Identity::from_secret([2; 32]).id());
        let world = World { admission: Admission::Relaxed, ..World::new([1; 32], 0, 1) }.founded_by(ada.id());
        let (founder, secrets) = (Lineage::of_founder(&world, ada.id()).unwrap(), &mut Secrets::from_seed(b"seed"));
        let mut issue = || Permit::issue(&ada, &founder, Terms { uses: Some(1), ..Terms::default() }, secrets);
        let ((code, mut permit), (other, _)) = (issue(), issue());

        assert_eq!(permit.verify(&world), Some(founder.clone()));
        assert_eq!(permit.stub.admit(&world, &founder, code, bob).unwrap().inviter(), Some(&founder));
        assert_eq!(permit.stub.admit(&world, &founder, other, bob), None);
        assert!(permit.stub.code.is_held_by(bob, &code.prove(bob)));
        assert!([other.prove(bob), code.prove(ada.id())].iter().all(|it| !permit.stub.code.is_held_by(bob, it)));
        permit.stub.terms.uses = None;
        assert_eq!(permit.verify(&world), None);
    }
}
