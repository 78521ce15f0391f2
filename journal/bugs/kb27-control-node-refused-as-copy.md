# `kb27_control_node_refused_as_copy` (KB27), `restored_domain_refused_as_copy`

- **Found by:** The simulation (seed 930246 on 77eb4b2), and an independent model tester of the consensus layer on real processes.
- **Symptom:** Healthy nodes were permanently refused as a copy of the cluster.
- **Cause:** One dead process with a higher generation in the client's vector sufficed for the refusal, and so did two restored nodes of one domain.
  A node also saved its own generation only together with a peer's new one, so its next start could reuse it.
- **Fix:** Dead processes and forks count only if the two vectors have different addresses in 3 domains, or in most domains, and forks count by domain.
  A copy has a history of its own only once 3 voters of distinct domains have started in it, so such a copy is refused as before.
  A running process that a dead one outranks starts again with a higher generation. A node saves its generation at its first handshake.
- **Rejected:** Admitting the client without merging the dead entry. The client would keep refusing the running process.
- **Cost:** One restart of the outranked node's replicas, and one write per start. Replacements in that many domains during one partition still look like a copy.
- **Test:** `TestDeadProcessesDoNotDisqualifyTheirPeer`, `TestRestoredDomainJoinsAtNewAddresses`, `TestAdmittedGenerationIsNotReused`, and for the refusal `TestDeadProcessesOfThreeDomainsAreACopy`.
