# 178. Permits and letters went to whomever a believed route named

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** Following up bug 167: a guest among friends named a caller as the coordinator of a maker's home, and that caller was sent the next permit.

**Cause.** A known voter was exempt from showing a lineage, and a route can name a caller, or somebody who has been expelled since.

**Fix.** A letter, or a permit to record, goes only to an admitted peer. An application with a long invite does not wait: its permit is of use only with the invite's text, which has it already.

**Test.** `pretenders::a_permit_is_not_sent_to_a_caller_whom_a_believed_route_names`.

**Cost.** A round trip, the first time that a peer writes to a coordinator whose lineage it has not seen.
