# The manual chose a history by its end time

`halt_times_invert_histories`. Found by an independent model tester of the halt's fixes.

**Symptom.** The original history ran again after a mistaken restore, and so ended last. The operator kept the other one, and lost 50 of 50 keys.

**Cause.** The manual inferred the original from the times in the status. These are correct, but an idle group commits entries too.

**Fix.** The manual says that neither time nor index identifies the original, and decides by which disks were restored. No code changed.

**Not tried.** Reporting when each history left the common prefix, which a compacted log no longer shows.

**Test.** The script, whose operator follows the new rule.
