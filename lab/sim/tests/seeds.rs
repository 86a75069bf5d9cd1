//! The promises hold over a sweep of seeds, and on each seed that once broke one.

use floodwatch_sim::{Detector, Outcome};
use rayon::prelude::*;

const SWEEP: u64 = 2000;

fn run(seed: u64) -> Outcome {
    floodwatch_sim::run(seed, Detector::of(seed), None)
}

#[test]
fn every_promise_holds_over_a_sweep() {
    let check = |seed| {
        let outcome = run(seed);
        assert_eq!(outcome.breaches, [], "trace it with: cargo run --release -p floodwatch-sim -- {seed} -v");
        outcome.floods
    };
    let timed_floods: usize = (0..SWEEP).into_par_iter().map(check).sum();
    assert!(timed_floods > SWEEP as usize / 2, "the sweep has stopped testing much");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 70..90 {
        assert!(run(seed) == run(seed), "seed {seed}");
        assert!(run(seed) != run(seed + 1), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "never recorded")]
fn known_bug_a_woken_judge_drops_the_only_sight_of_a_flood() {
    assert_eq!(run(93009280).breaches, []);
}

/// A seed fixes the plan, but the course of a run shifts with the code. So each of these bugs also has
/// a direct test in the crate that had it.
macro_rules! once_failed {
    ($($name:ident: $($seed:literal),+;)*) => {$(
        #[test]
        fn $name() {
            for detector in [Detector::Real, Detector::Scripted] {
                $(assert_eq!(floodwatch_sim::run($seed, detector, None).breaches, [], "seed {}", $seed);)+
            }
        }
    )*};
}

once_failed! {
    a_slow_clock_at_a_restart_backdates_no_kept_run: 93008658;
    a_flood_on_whole_links_keeps_no_handover_from_the_collectors: 93016837;
    a_judge_is_not_doubted_for_an_earlier_flood: 93015116;
    a_quiet_link_in_a_small_cell_delays_no_alarm: 10593373, 70137939, 9557846;
    no_flood_waits_long_for_clocks_that_were_ahead_for_a_moment: 12004261, 12005421;
    a_guest_takes_no_revision_that_is_out_of_force: 12000649;
    a_judge_that_is_restored_before_it_knew_the_time_redates_no_flood: 625;
    a_restored_server_whose_clock_is_set_back_revives_no_lease: 9102300;
    a_restarted_collector_listens_for_its_kept_floods_at_once: 9104375;
    a_judge_dates_samples_from_before_its_start: 341, 100018, 100253, 100347, 100829, 101341, 101365;
    no_end_waits_for_the_judge_on_a_removed_server: 8005241, 8006532;
    a_silence_is_no_part_of_the_calm_that_an_end_needs: 3101018;
    a_server_that_stood_still_dates_nothing_before_the_time_that_its_sender_was_told: 9001372;
    a_judge_that_stood_still_takes_its_backlog_for_no_new_flood: 9003435;
    a_peers_wrong_clock_dates_no_flood_on_whole_links: 5000577, 5002684;
    no_liars_stamp_renews_an_alarms_lease: 7000412;
    kept_floods_that_are_just_over_two_seconds_apart_are_two: 63032138;
    a_flood_beside_a_carpet_outlasts_all_servers: 70012707, 70074581;
    a_region_reads_unknown_only_with_a_cause: 70035283;
    a_wrong_clock_in_an_outage_records_a_flood_once: 70112922;
    a_carpet_stands_for_no_flood_that_was_confirmed_before_it: 50251522, 50260225, 50311241;
    a_flood_is_named_without_a_router_that_is_removed: 42004608, 42005379;
    a_flood_that_was_stamped_ahead_is_recorded_once: 50334104;
    overlapping_floods_name_no_innocent_wide_prefix: 6, 13, 413;
    rival_alarms_do_not_duel_past_the_deadline: 58;
    a_member_between_two_that_are_cut_apart_settles_their_duel: 171405;
    old_findings_after_a_restart_revive_no_lease: 15502, 22515;
    a_backlog_sets_no_clock_back: 4296;
    a_slow_server_clock_stretches_no_readers_lease: 11233, 17345, 19125, 27042;
    a_regions_traffic_moving_to_udp_is_no_flood: 182408;
    a_server_that_lost_the_time_revives_no_lease_on_a_screen: 644235, 945654;
    reports_revived_by_a_clock_step_set_no_other_clock_back: 3907424;
    a_member_that_only_some_hear_keeps_no_duel_going: 4120803;
    a_flood_kept_through_an_outage_may_lend_its_target_to_a_later_alarm: 4450650;
    votes_that_cross_in_flight_make_nobody_wait: 7011566;
    a_slow_clock_stays_corrected_while_its_quorum_lasts: 7102397;
    a_restart_beside_a_deaf_member_lasts_until_that_hears: 60484568;
    a_server_that_missed_an_end_loses_no_new_flood: 1310;
    a_slow_clock_beside_a_dead_member_dates_no_attack: 19, 1214;
    rounding_lets_no_lease_outlast_its_end: 909;
    an_empty_member_asks_a_voter_for_its_checkpoint: 295, 448, 1927;
    a_checkpoint_lowers_no_peak: 16, 5118;
    clocks_that_disagree_open_no_victim_twice: 7730;
    a_member_that_was_away_dates_no_end_early: 14376, 70, 2475;
    a_flood_that_goes_on_is_not_recorded_as_over: 110266, 152754;
    a_dead_members_clock_is_soon_forgotten: 132254, 140254;
    a_flood_whose_middle_is_heard_last_is_one: 703571;
    an_attack_with_stamps_from_the_future_ends: 359085, 442241;
    a_restored_learner_counts_no_old_answer: 3702;
    a_paused_source_delays_no_copy: 1109384;
    a_slow_clock_dates_no_end_before_its_calm: 3098822, 3307753;
    two_hosts_of_one_prefix_are_two_victims: 3386453;
    an_end_is_dated_though_every_server_forgot_its_flood: 3449225;
    a_jump_of_the_stamps_loses_no_flood_and_repeats_none: 1880578, 1390461;
    a_flood_that_returns_has_its_own_date: 1359269, 1411037, 4111390;
    a_short_pause_makes_no_server_vouch_too_long: 3085952, 1522624;
    a_restart_with_a_fast_clock_is_nobodys_pause: 1297656, 1581672;
    a_woken_machine_heeds_a_restarted_peer: 2159085, 2342078, 2903403;
    a_carpet_ends_with_what_is_left_of_it_after_a_restart: 2161819;
    stalled_messages_make_no_kept_flood_look_early: 6869414;
    a_restored_machine_dates_no_flood_by_its_old_time: 40020544;
    rounding_hides_no_loss_of_a_fifth_of_a_second: 9082946;
    a_flood_that_is_told_of_last_has_time_to_be_recorded: 9305957;
    a_later_carpet_stands_for_no_kept_flood: 2849;
    a_kept_flood_from_the_future_is_neither_lost_nor_dated_anew: 31007707, 33011825;
    a_flood_that_was_stamped_ahead_and_has_stopped_waits_for_the_time: 40146365;
    a_misdated_attack_stands_for_the_start_of_its_flood: 40043025;
    a_lease_on_the_ledger_ends_when_the_time_leaps_past_it: 50016240;
    a_restart_records_no_kept_flood_from_the_future: 50193189;
    a_kept_flood_may_list_no_entrances: 50099089;
    a_restored_machine_takes_no_later_attack_for_its_kept_flood: 50202002;
    the_cell_that_carried_a_flood_last_holds_its_attack: 40078074;
}
