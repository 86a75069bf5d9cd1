# The tests that went with the claims

219 test names of 0.6.0 are not in the tree of runs. A vanished test can hide a regression, so each was matched to the test that plays its scene now, or to code that is gone.

**The matches go by names, and by the bodies of a dozen.** They show that a scene is still played, not that its bounds are as strict. [The switch](the-switch.md#ports-that-are-looser-than-their-originals) lists the ports that are known to be looser.
Most of the regressions that independent tests found were in scenes that no old test had played either.

## Ported last

| 0.6.0 | now |
|---|---|
| `an_overrun_router_vouches_for_no_calm_beside_a_flood_that_could_be_a_service` | `they_vouch_for_no_calm_beside_a_flood_that_could_be_a_service`, and at its size `also_with_room_for_16_640_keys` |
| `one_prefixs_low_floor_gets_no_other_prefixs_hosts_followed` | The same |
| `nor_are_the_first_records_of_a_router_that_turns_out_to_have_no_cache` | `the_first_records_of_a_router_that_turns_out_to_have_no_cache_are_not_played_for_a_minute` |
| `the_eldest_router_cannot_make_the_others_cold` | The same, with UDP of one size, since a slow ramp of SYNs is now named |
| `headers_that_could_not_be_read_were_no_lull` | The same. The decoder now tells the tracker which time it could not read, and the test gives that word itself |
| `nor_do_they_beside_twice_as_many_decoys_as_there_is_room_for` | `nor_do_they_beside_more_decoys_than_there_is_room_for` |
| `a_storm_on_100_000_hosts_is_not_all_shown_in_five_seconds` | The same. It takes minutes, so it is ignored by default |

## Of code that is gone

These tested the claims' pages, pacer, notes, gauges and measures of loss, or the first try's runs.

- `a_backlog_gets_most_of_the_time_and_calm_never_waits`
- `a_note_tells_of_a_twin_only_while_that_has_long_heard_the_routers`
- `a_router_is_impaired_by_unread_records_or_by_losing_most_datagrams`
- `a_loss_only_thins_the_samples_where_their_weights_make_up_for_it`
- `thousands_of_unrecorded_floods_are_repeated_in_turns`
- `a_replaced_judge_finds_no_calm`
- `a_full_page_reads_back_with_modest_figures`
- `a_damaged_page_is_refused_or_well_formed`
- `a_gauge_keeps_its_level_while_its_router_keeps_a_normal`
- `with_one_page_at_a_time_every_claim_has_its_turn`
- `a_flood_inside_an_open_attack_awaits_no_answer_of_its_own`
- `lone_liars_that_write_any_claim_change_nothing`
- `calm_traffic_costs_no_pages`
- `a_kept_flood_is_recorded_three_seconds_after_the_servers_return`

## Matched

Names of 0.6.0 lack their prefix `known_bug_`. Where the two names say the opposite, runs cured that bug.

| 0.6.0 | now |
|---|---|
| `a_judge_that_misses_the_claims_finds_no_clear_in_their_flood` | `a_judge_that_misses_the_runs_finds_no_clear_in_their_flood` |
| `a_judge_that_misses_the_claims_of_a_split_cell_finds_no_clear_either` | `a_judge_that_misses_the_runs_of_a_split_cell_finds_no_clear_either` |
| `a_new_judge_hears_a_floods_victim_before_it_tells_of_the_links` | `a_server_that_starts_in_a_flood_records_its_victim_and_no_flood_on_whole_links` |
| `a_new_judge_tells_of_the_links_only_after_450_ms` | `a_new_judge_tells_of_flooded_links_as_soon_as_the_ledger_holds_their_victims` |
| `a_lumpy_router_is_back_in_the_quorum_for_a_flood_but_not_for_a_crowd` | `behind_lumpy_routers_a_crowd_reads_clear_and_a_flood_of_the_usual_mix_does_not` |
| `a_caches_sweep_is_taken_whole_by_a_collector_that_is_behind` | `a_sweep_of_200_000_flows_is_taken_whole_by_a_collector_that_is_behind` |
| `a_flood_at_the_end_of_a_long_sweep_is_claimed_by_a_collector_that_is_behind` | `a_flood_at_the_end_of_a_long_sweep_is_named_although_it_is_thinned` |
| `nor_does_a_longer_gap_on_a_path_that_always_loses_some` | `on_a_path_that_always_loses_some_the_loss_of_all_long_flows_ends_no_attack` |
| `nor_does_one_more_lost_datagram_on_such_a_path` | `on_a_path_that_always_loses_some_the_loss_of_all_long_flows_ends_no_attack` |
| `a_new_judge_tells_of_flooded_links_only_after_450_ms` | `a_new_judge_tells_of_flooded_links_as_soon_as_the_ledger_holds_their_victims` |
| `a_hidden_cap_shows_within_half_a_second_on_a_link_with_few_destinations` | `a_hidden_cap_shows_on_a_link_with_few_destinations` |
| `an_overdue_rate_outlasts_a_very_large_flood_on_a_link_with_few_destinations` | `limit_an_overdue_rate_ends_in_a_very_large_flood_that_copies_all_of_a_links_traffic` |
| `a_packet_between_exactly_two_lags_counts_once_from_the_second_poll` | `limit_a_packet_on_a_hairpin_counts_twice_until_a_new_routers_second_poll` |
| `a_packet_on_a_hairpin_counts_once_from_the_second_poll` | `limit_a_packet_on_a_hairpin_counts_twice_until_a_new_routers_second_poll` |
| `a_judge_that_hears_nothing_holds_an_attack_only_where_it_was_confirmed` | `a_judge_that_goes_deaf_before_an_end_delays_it_little` |
| `a_judge_of_another_cell_does_not_find_the_victim_calm` | `a_calm_cell_ends_no_attack_of_a_silent_one_even_if_it_saw_an_earlier_flood` |
| `nor_does_it_for_having_seen_an_earlier_flood_there` | `a_calm_cell_ends_no_attack_of_a_silent_one_even_if_it_saw_an_earlier_flood` |
| `any_cell_will_do_once_the_witnesses_have_left_the_roster` | `routers_that_have_moved_no_longer_need_their_old_collectors` |
| `a_window_that_reaches_back_to_the_last_attack_does_not_date_the_next` | `a_second_flood_soon_after_an_end_has_its_own_date` |
| `a_collectors_memory_of_a_whole_block_overrules_no_sighting_of_one_carpet` | `two_carpets_far_apart_keep_their_own_vectors_sizes_and_ends` |
| `after_ten_minutes_its_calm_says_that_it_has_only_given_up` | `silent_witnesses_are_given_up_ten_minutes_after_they_fell_silent` |
| `a_judge_says_that_it_holds_an_attack_from_within_a_second_of_silence_for_ten_minutes` | `witnesses_that_fall_silent_keep_an_attack_open_until_they_are_heard_calm` |
| `a_liars_decoys_fill_only_its_own_share_of_a_judge` | `a_liars_decoys_are_unconfirmed_and_delay_no_victim` |
| `open_attacks_take_no_room_from_a_new_flood` | `many_hosts_that_are_hit_at_once_are_each_named_and_delay_no_large_flood` |
| `a_page_from_before_a_revision_does_not_speak_for_the_routers_that_it_added` | `no_end_waits_for_routers_that_have_just_been_added` |
| `a_new_judge_holds_an_attack_before_its_server_may_end_it` | `a_restarted_server_waits_for_the_witnesses_of_every_cell` |
| `a_judge_that_is_newer_than_an_attack_waits_for_every_cell_to_which_its_flood_may_have_moved` | `witnesses_that_move_to_a_silent_collector_still_hold_their_attack` |
| `a_new_judge_believes_at_once_the_long_calm_of_a_sender_that_has_a_whole_cell` | `a_restart_of_the_servers_neither_delays_nor_misdates_an_end` |
| `a_page_of_an_unknown_roster_is_as_silence_to_an_open_attack_but_can_begin_one` | `a_roster_that_is_a_revision_apart_still_counts` |
| `after_a_revision_a_deaf_judge_holds_an_attack_only_where_those_who_confirmed_it_may_be` | `a_revision_in_mid_flood_keeps_the_flood_and_the_regions_status` |
| `a_flood_that_moves_between_cells_is_not_added_to_itself` | `a_flood_that_moves_between_cells_and_back_is_not_added_to_itself` |
| `nor_is_one_that_comes_back` | `a_flood_that_moves_between_cells_and_back_is_not_added_to_itself` |
| `a_new_judge_that_sees_the_flood_in_one_cell_still_waits_for_its_recorded_witnesses_in_another` | `a_restarted_server_waits_for_the_witnesses_of_every_cell` |
| `a_new_judge_asks_the_longest_calm_of_a_small_flood_that_was_well_sampled` | `a_restart_of_the_servers_neither_delays_nor_misdates_an_end` |
| `a_new_judge_dates_an_end_by_the_cell_that_the_flood_left_last` | `a_restarted_server_dates_an_end_by_the_cell_that_the_flood_left_last` |
| `a_ramp_that_wavers_just_under_its_limit_closes_its_alarm` | `a_ramp_that_wavers_keeps_its_alarm_and_a_flood_that_ends_in_a_crowd_does_not` |
| `cells_are_added_but_not_one_that_sees_the_packets_again_at_the_guard` | `a_guard_in_the_cell_of_the_entrances_does_not_double_the_size` |
| `a_cell_whose_word_is_newer_is_still_added_to_the_others` | `cells_are_added_also_if_one_is_heard_later` |
| `a_full_list_makes_room_for_another_cell` | `a_quiet_cell_keeps_its_place_among_the_entrances_of_a_loud_one` |
| `a_kept_flood_is_recorded_once_under_clocks_that_are_set_back_together_as_the_quorum_returns` | `a_kept_flood_waits_for_clocks_that_are_set_back_together_unless_its_owner_restarts_under_them` |
| `a_short_flood_of_the_usual_mix_just_after_a_silence_is_missed` | `limit_a_short_flood_of_the_usual_mix_just_after_a_silence_with_no_loss_is_missed` |
| `a_flood_that_grows_by_half_a_per_cent_a_minute_is_learned` | `no_ramp_of_a_hostile_class_is_slow_enough_to_be_learned` |
| `a_link_whose_judges_have_lost_its_level_too_misses_the_floods_end_for_good` | `limit_a_link_whose_judges_have_lost_its_level_too_cannot_tell_that_the_flood_has_ended` |
| `version_4_is_what_this_release_speaks` | `version_5_is_what_this_release_speaks` |
| `a_folder_of_format_2_is_labelled_5_at_its_first_write` | `a_folder_of_format_2_is_labelled_6_at_its_first_write` |
| `a_template_that_never_comes_holds_an_attack_that_is_older_than_the_tracker` | `nor_one_that_is_older_than_the_collectors_state` |
| `lateness_hides_a_thin_flood_afterwards_for_as_long_as_it_took` | `after_an_outage_a_thin_flood_of_acknowledgements_has_the_time_to_show_again` |
| `a_victim_is_on_the_first_page_among_a_liars_decoys_even_if_the_liar_joins_it` | `a_liars_decoys_are_unconfirmed_and_delay_no_victim` |
| `a_peak_lasts_one_week_at_least_and_two_at_most` | `a_peak_counts_for_half_for_a_week_and_is_settled_after_two_days` |
| `looking_only_at_the_changed_rows_finds_all_that_a_walk_over_both_lists_does` | `one_changed_row_of_a_block_is_told_exactly_and_more_as_the_block` |
| `the_match_is_the_longest_prefix` | `a_wide_prefix_covers_the_gaps_of_later_chunks` |
| `a_baseline_outlasts_a_restart_among_decoys` | `decoys_take_no_baseline_from_a_service_and_no_room_from_a_flood` |
| `an_overrun_router_names_a_flood_far_above_the_services_that_had_no_room` | `overrun_routers_name_a_flood_whether_it_is_larger_or_smaller_than_their_services` |
| `a_liar_that_fills_the_common_room_hides_no_flood_from_routers_beyond_their_share` | `decoys_take_no_baseline_from_a_service_and_no_room_from_a_flood` |
| `an_overrun_router_names_floods_that_are_smaller_than_its_services_and_is_calm_beside_those` | `overrun_routers_name_a_flood_whether_it_is_larger_or_smaller_than_their_services` |
| `services_that_had_no_room_are_no_attacks_after_a_restart` | `nor_after_a_restart` |
| `nor_are_those_whose_trial_never_ended` | `services_that_had_no_room_are_no_attacks_when_they_get_some` |
| `an_overrun_router_names_a_small_flood_that_begins_as_its_collector_restarts` | `and_a_small_one_that_begins_as_their_collector_restarts` |
| `a_router_with_four_times_its_share_of_normals_raises_no_attack` | `services_that_had_no_room_are_no_attacks_when_they_get_some` |
| `a_liar_with_twice_its_room_for_samples_and_flows_thins_no_flood` | `a_liar_with_twice_its_room_for_samples_thins_no_flood` |
| `twice_the_carpets_that_a_block_tells_apart_are_all_named` | `sixteen_carpets_in_one_block_have_a_name_each` |
| `liars_whose_tables_fill_a_page_twice_hide_no_flood_in_a_split_cell` | `many_liars_with_a_shape_each_keep_no_flood_from_the_judges` |
| `cached_flows_show_one_steady_attack_of_its_true_size` | `cached_flows_show_one_attack_with_its_true_size_and_dates` |
| `a_sweep_counts_as_soon_as_it_arrives` | `a_cache_with_a_timeout_of_a_second_shows_a_flood_in_its_next_sweeps` |
| `a_new_service_below_the_ceiling_is_no_flood_however_seldom_the_cache_is_swept` | `a_new_service_below_the_ceiling_is_no_flood_whatever_the_timeout` |
| `a_flood_in_the_first_lump_after_a_restart_is_not_played_for_a_minute` | `a_flood_in_the_first_sweep_after_a_restart_is_not_stretched` |
| `a_thin_flood_of_cached_flows_is_named_within_2_s_of_the_timeout` | `limit_a_thin_flood_of_cached_flows_can_be_named_over_2_s_after_the_timeout` |
| `a_second_flood_in_its_block_neither_ends_a_carpet_nor_goes_unnamed` | `a_second_flood_in_its_block_neither_ends_a_flood_nor_goes_unnamed` |
| `two_carpets_far_apart_keep_their_own_names_vectors_sizes_and_ends` | `two_carpets_far_apart_keep_their_own_vectors_sizes_and_ends` |
| `two_carpets_of_one_kind_are_not_named_by_the_prefix_around_them` | `so_do_carpets_that_lie_apart_in_one_block` |
| `a_carpet_that_narrows_inside_its_block_ends_and_what_is_left_begins` | `a_carpet_that_narrows_ends_and_what_is_left_has_its_names_before_that` |
| `a_flood_on_one_host_of_a_carpet_is_among_its_vectors` | `a_host_in_a_carpet_is_an_attack_of_its_own_and_adds_nothing_to_the_carpet` |
| `so_is_a_very_heavy_one` | `a_host_in_a_carpet_is_an_attack_of_its_own_and_adds_nothing_to_the_carpet` |
| `so_is_one_under_the_carpets_limits_unless_it_is_spread_too` | `what_is_under_a_carpets_limits_is_named_inside_it_only_if_it_is_on_one_host` |
| `but_not_a_crowd_that_its_host_is_allowed` | `a_crowd_that_its_host_is_allowed_is_no_attack_inside_a_carpet` |
| `nor_do_floods_of_the_same_kind` | `a_host_in_a_carpet_is_an_attack_of_its_own_and_adds_nothing_to_the_carpet` |
| `behind_lone_vantages_two_carpets_that_fill_most_of_a_block_change_their_names` | `behind_lone_vantages_two_carpets_that_fill_most_of_a_block_keep_their_names` |
| `a_host_that_outlasts_its_carpet_is_named_as_the_carpet_ends` | `a_host_that_outlasts_its_carpet_is_under_a_name_throughout` |
| `a_flood_that_returns_in_a_cut_keeps_its_date_and_holds_calm_back` | `so_does_one_that_returns_in_a_cut_and_the_region_does_not_read_clear_meanwhile` |
| `a_cold_collector_takes_no_service_of_another_kind_for_the_open_attack` | `a_service_on_a_victim_is_no_attack_if_every_collector_loses_its_disk_in_the_flood` |
| `a_cold_collector_holds_no_attack_against_its_warm_twin` | `a_twin_that_returns_names_no_service_that_grew_meanwhile` |
| `nor_is_a_flood_learned_that_only_the_judges_sum_confirms_inside_a_carpet` | `a_flood_inside_a_carpet_that_only_the_judges_sum_confirms_is_not_learned` |
| `calls` | `calls_and_subscribers_may_use_many_ports` |
| `a_flood_of_twenty_minutes_is_not_learned_and_its_return_is_found` | `a_long_flood_is_not_learned_and_the_service_under_it_is_not_forgotten` |
| `a_carpet_that_has_stopped_takes_no_vector_from_a_flood_on_its_host` | `a_carpet_takes_no_size_or_vector_from_a_hosts_flood_before_it_or_after` |
| `a_narrower_carpet_takes_the_vector_of_one_that_has_just_stopped` | `a_carpet_takes_no_vector_of_one_that_has_just_stopped` |
| `a_hosts_flood_does_not_become_the_normal_of_its_prefix` | `a_hosts_flood_does_not_become_the_baseline_of_its_prefix` |
| `an_unconfirmed_flood_stays_listed_while_it_lasts` | `a_forged_flood_is_only_unconfirmed_and_stays_listed_while_it_lasts` |
| `silent_witnesses_are_given_up_after_ten_minutes` | `silent_witnesses_are_given_up_ten_minutes_after_they_fell_silent` |
| `a_silent_liar_holds_nothing_open` | `a_liar_that_falls_silent_or_behind_holds_nothing_open` |
| `nothing_that_follows_a_carpet_begins_it_again` | `nothing_that_follows_a_carpet_begins_it_again_or_is_hidden_by_it` |
| `a_flood_whose_attack_has_ended_is_not_listed_as_unconfirmed` | `the_last_router_of_a_flood_is_not_listed_as_unconfirmed` |
| `a_carpet_that_has_ended_hides_no_narrower_one` | `nothing_that_follows_a_carpet_begins_it_again_or_is_hidden_by_it` |
| `a_trickle_that_follows_a_flood_does_not_begin_it_again` | `a_trickle_neither_holds_a_flood_open_nor_begins_it_again` |
| `a_fault_that_begins_shortly_before_a_floods_end_holds_nothing` | `nor_does_one_that_begins_shortly_before_a_floods_end` |
| `nor_does_one_that_stood_before_a_restart_in_which_the_flood_ended` | `nor_one_that_stood_before_a_restart_in_which_the_flood_ended` |
| `normals_of_the_second_format_open_whole` | `those_of_the_second_format_tell_a_flood_from_a_service_at_once` |
| `a_loss_that_begins_as_a_flood_ends_holds_its_attack_only_if_it_could_hide_that` | `a_loss_that_begins_as_a_flood_ends_slows_its_end_in_proportion` |
| `nor_does_a_restart_whose_judges_return_late` | `a_restart_whose_server_returns_late_ends_no_attack` |
| `nor_does_a_move_of_the_caches_to_another_tracker` | `nor_does_a_move_of_the_caches_to_another_collector_or_cell` |
| `of_any_length` | `an_ack_does_not_excuse_flags_that_no_connection_sends` |
| `each_shape_is_named_within_100_ms_sized_and_ended` | `each_shape_is_named_within_100_ms_of_its_first_datagrams_sized_and_ended` |
| `one_burst_of_50_ms_raises_nothing` | `one_burst_of_50_ms_names_nothing` |
| `a_flood_that_no_router_samples_twice_a_second_is_found` | `a_flood_that_no_router_samples_twice_a_second_is_one_attack` |
| `a_carpet_gets_its_narrowest_name` | `a_carpet_has_one_exact_name` |
| `a_drowning_routers_calm_samples_do_not_make_a_carpet` | `a_drowning_routers_calm_samples_make_no_carpet` |
| `two_carpets_do_not_make_the_prefix_around_them_one` | `two_thin_carpets_do_not_make_the_prefix_around_them_one` |
| `acknowledgements_or_data_of_mixed_sizes_are_a_flood_if_nothing_else_comes` | `floods_that_border_on_services_are_named_and_ended_like_any_other` |
| `many_flooded_hosts_are_not_a_carpet` | `scattered_victims_each_have_their_own` |
| `a_few_samples_of_many_flooded_hosts_are_not_a_carpet_either` | `a_few_samples_of_many_flooded_hosts_are_no_carpet` |
| `thousands_of_hosts_that_are_hit_at_once_are_each_named_and_delay_no_new_victim` | `many_hosts_that_are_hit_at_once_are_each_named_and_delay_no_large_flood` |
| `a_carpet_hides_no_flood_beside_it_and_what_is_left_of_it_begins_anew` | `a_carpet_that_narrows_ends_and_what_is_left_has_its_names_before_that` |
| `a_customers_limits_replace_the_defaults` | `a_customers_limits_replace_the_defaults_and_change_nothing_for_another` |
| `a_flood_of_the_usual_mix_is_not_ended_when_it_sinks_below_the_share_that_named_it` | `it_is_not_ended_when_it_sinks_below_the_share_that_named_it` |
| `a_host_that_fills_most_links_with_the_usual_mix_is_named_late` | `known_bug_a_host_with_three_quarters_of_most_links_is_named_late` |
| `an_ntp_flood_is_also_udp_only_if_much_of_it_is_short` | `an_ntp_flood_is_also_udp_only_if_a_tenth_of_it_is_short` |
| `exports_that_come_and_go_leave_a_normal_as_it_was` | `exports_that_come_and_go_leave_a_baseline_as_it_was` |
| `a_forged_flood_is_only_unconfirmed` | `a_forged_flood_is_only_unconfirmed_and_stays_listed_while_it_lasts` |
| `no_known_trap_hides_widens_inflates_or_holds_a_flood` | `no_known_trap_hides_renames_inflates_or_holds_a_flood` |
| `a_liar_that_swells_a_busy_hosts_own_traffic_does_not_size_its_flood` | `a_liar_sets_no_peak_on_a_busy_host_nor_as_its_flood_stops` |
| `a_guards_size_counts_a_member_that_hides_the_flood_but_not_a_standby` | `a_guards_size_counts_a_router_that_hides_the_flood_but_not_a_standby` |
| `liars_that_forge_samples_at_random_change_nothing` | `liars_that_forge_samples_or_fall_silent_at_random_change_nothing` |
| `a_decoy_carpet_hides_no_other_in_its_block` | `a_liar_neither_widens_a_name_nor_hides_a_carpet_behind_a_decoy` |
| `a_liars_heavy_samples_do_not_fill_the_normal_that_routers_share` | `a_liars_heavy_samples_do_not_fill_the_baseline_that_routers_share` |
| `decoys_forged_services_silence_rates_and_pages_change_nothing` | `decoys_forged_services_silence_and_rates_change_nothing` |
| `a_small_flood_at_a_cold_start_is_learned` | `limit_a_small_flood_that_is_there_from_the_first_start_is_learned` |
| `so_is_one_through_routers_that_are_new_to_their_collector` | `limit_so_is_one_that_begins_as_its_routers_are_first_heard` |
| `a_thin_flood_on_a_host_is_named_after_its_carpet_has_ended` | `a_thin_flood_on_a_host_is_named_before_its_carpet_has_ended` |
| `three_carpets_in_a_block_are_named_by_the_prefix_around_them` | `so_do_carpets_that_lie_apart_in_one_block` |
| `a_thin_flood_can_be_named_after_its_last_samples` | `a_thin_flood_is_never_shown_open_for_long_after_its_last_samples` |
| `no_sender_withholds_calm_from_a_flood_that_only_the_judges_sum_confirms` | `nor_while_they_lack_the_rise_of_a_guard` |
| `a_flood_whose_samples_are_all_seconds_late_has_no_name` | `a_flood_whose_samples_are_all_seconds_late_is_named_as_they_come` |
| `in_lumps_it_never_gets_one` | `a_flood_in_lumps_five_seconds_apart_is_named_in_the_first` |
| `a_carpet_of_bare_acks_is_thinned_away` | `a_carpet_of_bare_acks_is_not_thinned_away` |
| `a_carpet_that_weakens_to_a_thin_one_ends_and_begins_again` | `a_carpet_that_weakens_to_a_thin_one_stays_one_attack` |
| `the_sites_of_a_thin_ipv6_carpet_end_in_mid_flood` | `a_carpet_on_a_few_ipv6_sites_stays_named` |
| `a_very_thin_carpet_is_now_and_then_named_by_its_half_first` | `a_thin_carpet_is_not_first_named_by_one_of_its_halves` |
| `a_service_that_is_larger_than_the_flood_on_its_new_row_stays_an_attack` | `a_service_that_is_larger_than_the_flood_on_its_new_row_does_not_stay_an_attack` |
| `so_does_a_service_of_its_floods_kind_after_a_cold_start` | `a_service_on_a_victim_is_no_attack_if_every_collector_loses_its_disk_in_the_flood` |
| `and_one_that_had_no_room_until_its_flood` | `and_one_on_such_a_service_which_ends_with_its_flood` |
| `an_overrun_router_misses_some_floods_of_under_twice_its_services` | `known_bug_overrun_routers_miss_floods_of_under_twice_their_services` |
| `a_table_for_each_of_many_liars_keeps_a_floods_off_the_page` | `many_liars_with_a_shape_each_keep_no_flood_from_the_judges` |
| `a_caches_last_sweep_can_begin_a_second_attack` | `a_caches_last_sweep_begins_no_second_attack` |
| `an_ntp_flood_with_a_twelfth_of_short_packets_is_also_udp` | `an_ntp_flood_is_also_udp_only_if_a_tenth_of_it_is_short` |
| `a_backlog_leaves_a_floods_peak_as_it_was` | `a_backlog_neither_raises_a_peak_nor_makes_a_flood_of_standing_traffic` |
| `a_backlog_makes_no_flood_of_standing_traffic` | `a_backlog_neither_raises_a_peak_nor_makes_a_flood_of_standing_traffic` |
| `a_backlog_does_not_raise_the_peak_of_a_flood_whose_routers_are_over_their_share_of_memory` | `a_backlog_does_not_raise_the_peak_of_a_flood_that_is_thinned` |
| `the_last_records_of_a_flood_add_little_to_its_peak` | `flows_whose_samples_are_seconds_apart_add_little_to_the_peak_as_they_end` |
| `a_restarted_judge_ends_an_attack_once_it_has_heard_calm` | `a_restarted_server_ends_an_attack_once_its_collector_has_heard_calm` |
| `a_new_judge_ends_an_attack_in_time_and_dates_it_by_the_collectors_memory` | `a_restart_of_the_servers_neither_delays_nor_misdates_an_end` |
| `a_flood_that_no_judge_has_answered_keeps_its_date` | `a_flood_that_no_server_has_answered_keeps_its_date` |
| `saved_normals_tell_a_new_flood_from_a_standing_service_at_once` | `saved_baselines_tell_a_new_flood_from_a_standing_service_at_once` |
| `damaged_normals_are_refused` | `damaged_ones_are_refused_or_else_safe_to_run_on` |
| `a_pause_of_minutes_leaves_the_normals_as_they_were` | `a_silence_or_a_stall_of_minutes_is_no_lull` |
| `a_cold_start_names_no_service_beside_an_open_carpet_nor_one_of_another_kind_inside_it` | `nor_a_service_that_it_covered_or_one_beside_it` |
| `a_service_that_returns_is_no_attack` | `a_service_that_pauses_for_ten_minutes_returns_as_itself` |
| `its_length_is_remembered_beside_other_traffic_of_its_class` | `a_paused_service_is_remembered_beside_other_traffic_of_its_class_and_across_a_restart` |
| `it_is_remembered_across_a_restart` | `a_paused_service_is_remembered_beside_other_traffic_of_its_class_and_across_a_restart` |
| `three_times_as_much_is_a_flood_of_its_whole_size` | `a_paused_service_hides_neither_three_times_as_much_nor_a_flood_of_handshakes` |
| `a_paused_services_handshakes_excuse_no_syn_flood` | `a_paused_service_hides_neither_three_times_as_much_nor_a_flood_of_handshakes` |
| `nor_do_more_of_them_than_a_claim_lists` | `nor_do_more_of_them_than_a_run_lists` |
| `routers_in_maintenance_hold_nothing_and_do_not_learn_their_flood` | `routers_in_maintenance_do_not_learn_their_flood` |
| `routers_that_move_to_another_cell_keep_their_normals` | `baselines_follow_routers_to_other_collectors_and_to_another_cell` |
| `moves_wear_no_normal_down` | `moves_wear_no_baseline_down` |
| `a_service_that_is_spread_thinly_over_the_movers_keeps_its_normal` | `a_service_that_is_spread_thinly_over_the_routers_that_move_keeps_its_baseline` |
| `traffic_that_a_new_list_counts_for_another_key_is_no_rise` | `traffic_that_a_new_list_counts_for_another_key_is_no_rise_whatever_fails_meanwhile` |
| `nor_is_it_after_a_silence_at_the_revision` | `traffic_that_a_new_list_counts_for_another_key_is_no_rise_whatever_fails_meanwhile` |
| `it_is_a_rise_after_a_crash_at_the_revision` | `traffic_that_a_new_list_counts_for_another_key_is_no_rise_whatever_fails_meanwhile` |
| `and_after_a_restart_before_its_first_samples` | `traffic_that_a_new_list_counts_for_another_key_is_no_rise_whatever_fails_meanwhile` |
| `a_restart_after_a_new_row_learns_no_flood_on_an_old_prefix` | `a_crash_after_a_new_row_learns_no_flood_on_an_old_prefix` |
| `nor_does_a_cold_start_in_a_carpet_name_a_service_that_it_covered` | `nor_a_service_that_it_covered_or_one_beside_it` |
| `a_flood_is_not_learned_while_its_prefix_is_off_the_list_or_exempt` | `a_flood_ends_while_its_prefix_is_off_the_list_or_exempt_and_is_not_learned` |
| `usual_traffic_above_a_new_ceiling_has_a_size_and_witnesses` | `usual_traffic_above_a_new_ceiling_has_witnesses_whose_silence_holds_it` |
| `a_much_lower_floor_names_no_standing_traffic_and_hides_no_flood` | `a_much_lower_floor_names_no_standing_traffic` |
| `a_new_prefixs_cached_flows_are_no_rise_however_long_after_the_revision_they_are_exported` | `a_new_prefixs_cached_flows_are_no_rise_however_late_they_are_exported` |
| `a_flood_that_takes_a_busy_host_over_its_ceiling_is_sized_by_its_rise` | `a_flood_that_takes_a_busy_host_over_its_ceiling_counts_once` |
| `so_is_one_whose_host_stays_near_its_ceiling_afterwards` | `a_flood_on_a_host_near_its_ceiling_is_sized_by_its_rise_and_has_only_its_own_entrances` |
| `a_new_row_beside_a_busy_neighbour_loses_its_attack_if_its_flood_halves` | `a_new_row_beside_a_busy_neighbour_keeps_its_attack_if_its_flood_halves` |
| `a_scan_through_one_router_does_not_borrow_the_sources_of_the_others` | `a_scan_does_not_borrow_the_sources_of_calm_traffic` |
| `tolerated_routers_that_are_silent_hold_nothing_however_they_are_scattered` | `tolerated_routers_that_are_silent_hold_nothing` |
| `a_new_judge_does_not_take_the_first_entrances_for_those_that_carry_the_flood_now` | `a_restart_does_not_take_the_first_entrances_for_those_that_carry_the_flood_now` |
| `ten_minutes_count_from_the_silence_and_not_from_the_start` | `silent_witnesses_are_given_up_ten_minutes_after_they_fell_silent` |
| `a_revision_neither_ends_an_attack_nor_makes_it_wait_for_routers_that_never_saw_it` | `routers_that_never_saw_the_flood_or_no_longer_do_hold_nothing` |
| `witnesses_whose_samples_come_late_or_blurred_neither_end_an_attack_nor_learn_its_flood` | `lost_or_late_exports_neither_end_a_flood_nor_change_its_size` |
| `stalls_that_lose_nothing_neither_end_a_thin_floods_attack_nor_hold_it` | `stalls_that_lose_nothing_neither_end_a_thin_flood_nor_hold_it` |
| `a_carpet_takes_no_size_from_a_hosts_flood_that_came_before_it_or_comes_after` | `a_carpet_takes_no_size_or_vector_from_a_hosts_flood_before_it_or_after` |
| `its_collectors_name_a_flood_together_while_the_liars_hide_it` | `the_collectors_of_a_large_cell_name_a_flood_together_while_its_liars_hide_it` |
| `it_can_carry_on_an_attack_that_its_twin_began_before_or_after_its_return` | `it_carries_on_a_flood_that_its_twin_named_or_died_before_naming` |
| `a_small_flood_is_named_if_the_twin_dies_before_it_can` | `it_carries_on_a_flood_that_its_twin_named_or_died_before_naming` |
| `it_leaves_no_unconfirmed_flood_to_its_twin` | `a_twin_that_returns_names_a_flood_that_was_unconfirmed_while_it_was_away` |
| `no_company_hides_a_flood` | `no_service_beside_a_flood_hides_it` |
| `a_crowd_elsewhere_in_its_block_hides_a_new_carpet` | `known_bug_a_crowd_elsewhere_in_its_block_hides_a_carpet_of_gre` |
| `usual_traffic_of_its_class_elsewhere_in_its_block_hides_a_carpet` | `usual_traffic_of_its_class_elsewhere_in_its_block_hides_no_carpet` |
| `nor_does_a_carpet_take_the_vector_of_one_that_has_just_stopped` | `a_carpet_takes_no_vector_of_one_that_has_just_stopped` |
| `sflow_that_was_made_up_for_does_not_count_again_when_it_turns_up` | `sflow_that_was_overtaken_counts_once` |
| `sflow_that_is_overtaken_by_seconds_passes_for_another_senders` | `sflow_that_was_overtaken_counts_once` |
| `a_server_resumed_from_a_snapshot_shows_an_expired_status_for_a_moment` | `a_restored_server_whose_clock_is_set_back_revives_no_lease` |
| `with_runs_a_late_page_opens_an_attack_almost_three_seconds_after_its_flood` | `known_bug_a_late_page_opens_an_attack_almost_three_seconds_after_its_flood` |
