//! Policies for customers whose names differ only in case, through reloads and through the upgrade from 0.8.0.

use floodwatch_model::mitigation::DiversionState::Proposed;
use smol_str::StrExt;

use super::A;
use super::rig::Rig;

const HOST: &str = "10.0.1.7/32 blackhole";
const BOTH: &[(&str, &str)] = &[(A, "acme"), ("10.0.2.0/24", "ACME")];

fn policy(name: &str, action: &str) -> String {
    format!("[[policy]]\ncustomers = ['{name}']\naction = '{action}'\n")
}

fn attacked(rules: &str, list: &[(&str, &str)]) -> Rig {
    let mut rig = Rig::new(rules);
    rig.list(list);
    rig.begin_with("r0", "10.0.1.7", |began| began.customer = Some(list[0].1.into()));
    rig
}

/// Restarts on the state that 0.8.0 would have left with these rules. The prefix list is not read yet.
fn upgrade(rig: &mut Rig, rules: &str) {
    let customers = &mut rig.saved.customers;
    customers.names = customers.names.iter().map(|name| name.to_ascii_lowercase_smolstr()).collect();
    for name in customers.prefixes.iter_mut().filter_map(|row| row.customer.as_mut()) {
        *name = name.to_ascii_lowercase_smolstr();
    }
    rig.saved.rules = Some(crate::state::SavedRules::of(&super::rig::rules(rules)));
    rig.saved.mark_folded_customers();
    rig.prefixes = None;
    rig.restart_with(rules);
}

#[test]
fn a_reload_never_blackholes_a_namesake() {
    for (is_upgraded, list) in [(false, BOTH), (true, BOTH), (false, &BOTH[..1]), (true, &BOTH[..1])] {
        let mut rig = attacked(&policy("acme", "divert"), list);
        if is_upgraded {
            upgrade(&mut rig, &policy("acme", "divert"));
        }
        rig.prefixes = None;
        rig.reload(&policy("ACME", "blackhole"));
        rig.list(list);
        assert_eq!(rig.count("blackhole"), 0, "upgraded: {is_upgraded}, {list:?}");
    }
}

#[test]
fn an_upgrade_keeps_the_whole_policy_of_the_only_customer_that_a_name_fits() {
    for (written, listed) in [("Acme", "acme"), ("acme", "Acme"), ("Acme", "Acme"), ("Acme", "ACME")] {
        let mut rig = attacked(&policy(listed, "blackhole"), &[(A, listed)]);
        upgrade(&mut rig, &policy(written, "blackhole"));
        rig.has(&[HOST]);
        rig.list(&[(A, listed)]);
        rig.restart();
        rig.reload(&policy(written, "blackhole"));
        rig.list(&[(A, listed), ("10.0.2.0/24", "aCME")]);
        rig.begin_with("r0", "10.0.1.8", |began| began.customer = Some(listed.into()));
        rig.begin_with("r0", "10.0.2.7", |began| began.customer = Some("aCME".into()));
        rig.has(&[HOST, "10.0.1.8/32 blackhole", "10.0.2.0/24"]);
        assert_eq!(rig.count("unblackhole"), 0, "{written} for {listed}");
        let trouble = rig.plan.misnamed().unwrap_or_default();
        assert_eq!(trouble.contains("as before the upgrade"), written != listed, "{trouble}");
    }
}

#[test]
fn a_namesake_does_not_inherit_the_blackhole_that_an_upgrade_has_kept() {
    let mut rig = attacked(&policy("acme", "blackhole"), &BOTH[..1]);
    upgrade(&mut rig, &policy("Acme", "blackhole"));
    rig.list(&BOTH[..1]);
    rig.list(&[(A, "ACME")]);
    rig.has(&[]);
    assert_eq!(rig.reasons(Proposed).len(), 1);
}
