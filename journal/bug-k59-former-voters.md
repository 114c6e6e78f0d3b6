# K59. Former voters sign for a false group (open)

**Found by** a reader of the code, which is a model.

**How it shows.** A receiver that knows nine signers takes a certificate by three of them, as a group of three. `routes/signers.rs` has that as a test that is expected to fail.
We have not shown the first step in a run, in which a liar gets two who have left to take seats in its false group.

**Why the receiver cannot tell by today's certificate.** An honest group that has shrunk to the same three gives the same certificate, and must be able to deliver while the other six are offline.
Asking for more known signers only moves the line, since honest groups replace any number.

**What would.** The chain of changes since the signers were learnt, or former voters who keep the certificate of their removal and take no seat that does not follow from it. Neither was attempted.

**Tried, and not kept.** A certificate needed a majority of the known signers, with no cap of three. In a probe of `Signers::cover`, three of nine were refused, but three of five and five of nine still passed. It only moves the line. No story was run with it.
