# `joint_configuration_with_lost_domain`, `lead_damage_spreads_and_rejoin_deadlocks`

- **Found by:** An independent model tester of the consensus layer, and the simulation (seed 3001060 on 77eb4b2).
- **Symptom:** Two voters were empty and a third restarted. The group had no leader, although an intact majority ran.
- **Cause:** Without a leader, an empty replica needed reports from all other voters, and gave none before. Two can be empty within the fault model: a joint configuration
  can have two in one domain, and the scrub can empty a leader and the receiver of its snapshot.
- **Fix:** A poll shows that its sender is empty. An empty replica is confirmed once every other voter has reported or is empty, and a rejoin quorum has reported.
  It counts no report of an empty voter until that has an entry of its current term. That also stops two empty voters from electing a candidate that lacks an entry which they had committed.
- **Model:** The model of rejoin got confirmations, and faults that empty two voters at once. With 5 voters and membership changes, the previous rule lost an entry in 7 of 10,000 schedules and stalled in 4,233.
  The new rule had no violation in 34,500 schedules with 3 and 5 voters.
- **Failed attempts:** Confirming without excluding the other empty voter lost entries in the model.
- **Cost:** Two empty voters of five need all three others. No message changes.
- **Test:** `TestJointConfigurationSurvivesLossOfBothMovingVoters`, `TestThreeIntactVotersOfFiveElectLeaderAfterRestart`, `TestEmptyVotersDoNotCountEachOther`.
