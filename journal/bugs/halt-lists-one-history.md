# The status of a halted group listed lagging voters as holders of its history

`halt_lists_one_history`. Found by an independent model tester of the halt's fixes.

**Symptom.** Three of five voters restarted on a backup. The group stayed halted, and the status listed all five under one history.

**Cause.** A lagging majority could elect a leader without the last entries, so the halt is right. `describeHistories` ignored that condition.

**Fix.** The status lists only the voters that have the last entry, names the lagging majority, and says to declare it lost. No cost.

**Test.** `TestLogSurvey/lagging_majority`. The script now also applies that remedy, and reads every key.
