# Former names of reproduction scripts

Scripts were named after their number in a list of known bugs ("KB"), and "dispute" meant both an uncertain clock and a diverged replica. Neither told a reader anything, so the scripts were renamed.
The journal keeps the old names and numbers. Its ids such as G29 or X34 numbered the promises of release 77eb4b2 in a review; the scripts now state the promise that they check.

| former name | now, in `test/reproductions` |
|---|---|
| `kb1_wrong_clocks_count_as_downtime` | `exceptions/wrong_clocks_count_as_downtime.py` |
| `kb2_clock_step_expires_keys_early` | `exceptions/clock_step_expires_keys_early.py` |
| `kb4_rollback_with_gateway_restart` | `exceptions/rollback_with_gateway_restart.py` |
| `kb4_short_rollback_undetected` | `exceptions/short_rollback_undetected.py` |
| `kb6_declared_nodes_acknowledge_writes` | `exceptions/declared_nodes_acknowledge_writes.py` |
| `kb7_copy_replaces_stopped_nodes` | `exceptions/copy_replaces_stopped_nodes.py` |
| `kb7_current_copy_replaces_stopped_nodes` | `exceptions/current_copy_replaces_stopped_nodes.py` |
| `kb11_unmarked_write_applies_late` | `exceptions/unmarked_write_applies_late.py` |
| `kb12_corrupt_copy_counts_again` | `loss/corrupt_copy_counts_again.py` |
| `kb12_previous_member_released` | `loss/previous_member_released.py` |
| `kb13_single_voter_rollback` | `exceptions/single_voter_rollback.py` |
| `kb14_stale_table_blocks` | `exceptions/stale_table_blocks.py` |
| `kb17_partial_restore_without_gateway` | `exceptions/partial_restore_without_gateway.py` |
| `kb18_wrong_expires_at` | `exceptions/wrong_expires_at.py` |
| `kb26_sdk_nests_dotted_metadata` | `tools/sdk_nests_dotted_metadata.py` |
| `kb27_control_node_refused_as_copy` | `availability/control_node_refused_as_copy.py` |
| `kb28_domain_loss_overloads_control_links` | `repair/domain_loss_overloads_control_links.py` |
| `kb30_starved_gateway_fails_late` | `availability/starved_gateway_fails_late.py` |
| `kb31_overload_excludes_healthy_nodes` | `repair/overload_excludes_healthy_nodes.py` |
| `kb31_recovered_node_stays_excluded` | `repair/recovered_node_stays_excluded.py` |
| `kb32_damaged_table_panics_compaction` | `availability/damaged_table_panics_compaction.py` |
| `kb33_wrong_replica_stops_group` | `availability/wrong_replica_stops_group.py` |
| `kb33_wrong_replica_stops_writes` | `availability/wrong_replica_stops_writes.py` |
| `kb34_previous_member_keeps_garbage` | `repair/previous_member_keeps_garbage.py` |
| `kb37_corrected_clock_delays_expiry` | `exceptions/corrected_clock_delays_expiry.py` |
| `kb39_moving_range_without_root` | `availability/moving_range_without_root.py` |
| `kb42_clock_jump_refuses_certificates` | `availability/clock_jump_refuses_certificates.py` |
| `kb42_start_with_clock_past_certificates` | `availability/start_with_clock_past_certificates.py` |
| `kb43_partitioned_gateway_accepts_revoked_token` | `exceptions/partitioned_gateway_accepts_revoked_token.py` |
| `kb44_minority_accepts_revoked_admin_token` | `exceptions/minority_accepts_revoked_admin_token.py` |
| `kb46_sdk_rewrites_key` | `tools/sdk_rewrites_key.py` |
| `kb47_disk_cache_reveals_reads` | `security/disk_cache_reveals_reads.py` |
| `kb50_body_collected_during_download` | `exceptions/body_collected_during_download.py` |
| `kb53_bulk_put_exceeds_quota` | `tools/bulk_put_exceeds_quota.py` |
| `kb54_killed_gateway_loses_request_counts` | `tools/killed_gateway_loses_request_counts.py` |
| `kb54_machine_crash_loses_request_counts` | `tools/machine_crash_loses_request_counts.py` |
| `kb57_degraded_groups_raise_no_alert` | `loss/degraded_groups_raise_no_alert.py` |
| `kb59_overwrites_outpace_collection` | `repair/overwrites_outpace_collection.py` |
| `kb59_repair_fills_disks` | `repair/repair_fills_disks.py` |
| `kb73_reconcile_overloads_control_links` | `repair/reconcile_overloads_control_links.py` |
| `delayed_gateway_samples_dispute_outage` | `availability/delayed_gateway_samples_leave_time_uncertain.py` |
| `disputed_ttl_outlasts_outage` | `loss/uncertain_ttl_outlasts_outage.py` |
| `drifted_gateway_disputes_downtime` | `availability/drifted_gateway_leaves_time_uncertain.py` |
| `gateway_ahead_disputes_counted_downtime` | `exceptions/gateway_ahead_makes_downtime_uncertain.py` |
| `restarted_gateway_behind_disputes_outage` | `availability/restarted_gateway_behind_leaves_time_uncertain.py` |
