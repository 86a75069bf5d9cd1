use floodwatch_model::listed::Listed;

use super::*;

#[test]
fn a_save_that_fails_is_tried_again() {
    let mut task = Task::default();
    task.on_saved(Err(anyhow::anyhow!("the disk is full")));
    assert!(task.is_unsaved && task.save_error.is_some());
}

#[test]
fn a_state_of_format_1_keeps_its_open_incident_and_its_unsent_message() {
    use crate::notify::notice::Step;

    let mut notifier =
        load("tests/fixtures/notifications-v1.json".as_ref()).unwrap().notifiers.remove("noc").unwrap();
    let (keys, mut now) = Default::default();
    let all_over = Change { lane: Lane::Attacks, floods: Vec::new(), is_replaced: true };
    notifier.on_change(&all_over, &Default::default(), &Default::default(), &keys, now);
    notifier.poll(Lane::Attacks, &Default::default(), &Default::default(), &keys, now, Default::default());
    for step in [Step::Began, Step::Ended] {
        let notice = notifier.start(now).unwrap();
        assert_eq!((notice.event, notice.floods[0].victim), (step, "10.1.0.7/32".parse().ok()));
        notifier.on_outcome(Ok(()), now);
        now = now + crate::notify::notifier::PAUSE;
    }
}

fn settings_of(table: &str) -> (Client, Channels) {
    settings_with(&[(table, "")])
}

/// Each table with its further keys. All have one destination.
fn settings_with(tables: &[(&str, &str)]) -> (Client, Channels) {
    let table =
        |(name, keys): &(_, _)| format!("[notify.{name}]\nkind = 'syslog'\nsocket = 'nowhere'\n{keys}\n");
    let rules = String::from_iter(tables.iter().map(table));
    let channels = crate::notify::channels(&crate::rules::Rules::parse(&rules).unwrap(), Path::new(""), "");
    (Client::new(&["http://floodwatch.invalid".parse().unwrap()], None, None).unwrap(), channels.unwrap())
}

#[tokio::test]
async fn a_renamed_table_keeps_its_messages() {
    let Saved { notifiers, .. } = load("tests/fixtures/notifications-v1.json".as_ref()).unwrap();
    let mut task = Task { notifiers, ..Task::default() };
    ["noc", "pager"].into_iter().for_each(|table| task.configure(settings_of(table), None));
    assert_eq!(task.notifiers["pager"].queued(), 1);
}

#[tokio::test]
async fn a_first_report_says_how_far_the_last_run_had_come_even_if_that_did_not() {
    for (said, expected) in [(Some(7), 7), (None, 40_000)] {
        let (settings, statuses) =
            (watch::Sender::new(settings_of("noc")), watch::Sender::default().subscribe());
        let handle = Notifications {
            settings,
            statuses,
            others: Default::default(),
            last_run: Default::default(),
            routes: Default::default(),
        };
        let mut task = Task::default();
        task.configure(settings_of("noc"), None);
        let mut report = ControllerReport { notified_until_ms: said.map(UnixMs), ..task.report() };
        handle.on_last_run(&report, UnixMs(100_000));
        handle.add_to(&mut report);
        assert_eq!(report.notified_until_ms, Some(UnixMs(expected)));
    }
}

#[tokio::test]
async fn renamed_tables_with_one_destination_each_keep_their_own_messages() {
    let (acme, beta) = ("customers = ['acme']", "customers = ['beta']");
    for new_keys in [acme, "customers = ['acme']\nfrom_bps = 9"] {
        let Saved { notifiers, .. } = load("tests/fixtures/notifications-v1.json".as_ref()).unwrap();
        let mut task = Task { notifiers, ..Task::default() };
        task.configure(settings_of("noc"), None);
        task.configure(settings_with(&[("beta", beta), ("noc", acme)]), None);
        task.configure(settings_with(&[("a", beta), ("b", new_keys)]), None);
        assert_eq!(["a", "b"].map(|name| task.notifiers[name].queued()), [0, 1]);
    }
}

#[tokio::test]
async fn an_upgrade_reads_again_only_what_0_6_0_may_have_been_gathering() {
    let mut task = Task { is_of_format_1: true, ..Task::default() };
    let last =
        ControllerReport { notified_until_ms: Some(UnixMs(100_000) - NOTICE_LAG), ..Default::default() };
    task.on_last_run(&last, UnixMs(100_000), Some(settings_of("noc")));
    assert_eq!(task.floods.unwrap().record.since_ms, Some(UnixMs(98_000)));
}

#[tokio::test]
async fn a_younger_twins_incidents_count_where_each_controller_sends_its_own() {
    let Saved { notifiers, .. } = load("tests/fixtures/notifications-v1.json".as_ref()).unwrap();
    let mut task = Task { notifiers, ..Task::default() };
    task.configure(settings_of("noc"), None);
    let (twin, channel) =
        (Twin { incidents: task.report().incidents, ..Twin::default() }, &task.channels["noc"]);
    let theirs =
        TwinIncidents::of([twin].iter(), &channel.audience, channel.receiver.is_some(), &BTreeSet::new());
    assert_eq!(theirs.down.len(), 1);
}

#[tokio::test]
async fn a_table_of_0_8_0_keeps_the_one_customer_that_its_name_fitted_in_another_case() {
    let listed = |names: &[&str]| {
        let row = |(name, net): (&&str, u8)| Listed {
            prefix: format!("10.0.{net}.0/24").parse().unwrap(),
            customer: Some((*name).into()),
        };
        Some(Arc::new(Customers::of(names.iter().zip(0..).map(row).collect())))
    };
    let restarted = |file: &Path| {
        let mut task = Task { notifiers: load(file).unwrap().notifiers, ..Task::default() };
        task.configure(settings_with(&[("noc", "customers = ['Acme']")]), None);
        task
    };
    for (at_upgrade, later, meant) in [
        (&["acme"][..], &["acme", "ACME"][..], "acme"),
        (&["acme", "ACME"], &["acme"], "Acme"),
        (&["Acme"], &["acme"], "Acme"),
        (&["acme"], &["acme", "Acme"], "Acme"),
    ] {
        let mut task = restarted("tests/fixtures/notifications-v3.json".as_ref());
        task.on_customers(listed(at_upgrade));
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, task.encode()).unwrap();
        let mut task = restarted(file.path());
        task.on_customers(listed(later));
        assert_eq!(task.keys["noc"].customers.as_ref().unwrap(), &[meant], "{at_upgrade:?}, then {later:?}");
        assert_eq!(task.misnamed.is_empty(), later.contains(&meant));
    }
}

#[tokio::test]
async fn a_table_that_replaces_two_of_one_destination_gets_the_messages_and_incidents_of_both() {
    let beta = "customers = ['beta']";
    for (table, keys, expected) in [("beta", "", 1), ("all", "", 1), ("noc", "", 1), ("beta", beta, 0)] {
        let Saved { notifiers, .. } = load("tests/fixtures/notifications-v1.json".as_ref()).unwrap();
        let mut task = Task { notifiers, ..Task::default() };
        task.configure(settings_of("noc"), None);
        task.configure(settings_with(&[("beta", beta), ("noc", "customers = ['acme']")]), None);
        task.configure(settings_with(&[(table, keys)]), None);
        let joined = &task.notifiers[table];
        assert_eq!([joined.queued(), joined.incidents().len()], [expected; 2], "{table} {keys}");
    }
}
