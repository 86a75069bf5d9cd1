//! The controller and a real Alertmanager.

use std::time::{Duration, SystemTime};

use axum::{Json, Router};
use floodwatch_model::time::UnixMs;
use serde_json::Value;

use crate::harness::{A, B, Bench};
use crate::support::{PATIENCE, private_address};

#[test]
#[ignore = "needs prometheus-alertmanager"]
fn an_alert_fires_while_the_alarm_is_open_even_across_restarts() {
    let (bench, address) = (Bench::new(), private_address());
    bench.write("am.yml", "route: {receiver: nobody}\nreceivers: [{name: nobody}]\n");
    bench.write(
        "rules.toml",
        &format!("repeat_s = 1\n[output.am]\nkind = 'alertmanager'\nurl = 'http://{address}'"),
    );
    let args = format!(
        "--config.file=am.yml --storage.path=am --web.listen-address={address} --cluster.listen-address="
    );
    let start = || bench.spawn("am", &mut bench.command("prometheus-alertmanager", &args));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let firing = || {
        let read = async { http.get(format!("http://{address}/api/v2/alerts")).send().await?.json().await };
        bench.cluster.runtime.block_on(read).ok()
    };
    let until_alerts_name = |target| {
        bench.until(&format!("the region's alert and one of its own name {target}"), || {
            matches!(firing().as_deref(), Some::<&[Value]>(alerts) if ["FloodAttack", "FloodVictim"].iter().all(|name| {
                let names = |alert: &&Value| alert["annotations"]["summary"].to_string().contains(target);
                let labels = alerts.iter().filter(names).map(|alert| &alert["labels"]);
                labels.filter(|labels| labels["alertname"] == *name && labels["region"] == "r0").count() == 1
            }))
        });
        let alerts: Vec<Value> = firing().unwrap();
        let of_regions = alerts.iter().filter(|alert| alert["labels"]["alertname"] == "FloodAttack");
        assert_eq!(of_regions.count(), 1, "{alerts:?}");
    };
    let until_none_fires =
        || bench.until("none fires", || firing().is_some_and(|alerts: Vec<_>| alerts.is_empty()));

    let (alertmanager, controller) = (start(), bench.controller("state"));
    bench.cluster.attack("r0", &[A]);
    until_alerts_name(A);
    bench.cluster.attack("r0", &[A, B]);
    until_alerts_name(B);

    drop(alertmanager);
    let _alertmanager = start();
    until_alerts_name(B);

    drop(controller);
    bench.cluster.clear("r0");
    let _controller = bench.controller("state");
    until_none_fires();
    bench.cluster.attack("r0", &[A]);
    until_alerts_name(A);

    // To an Alertmanager whose clock is behind, a clear ends in the future, and the later end wins.
    bench.cluster.world().last_epoch += 60;
    bench.cluster.clear("r0");
    until_none_fires();
}

#[test]
fn an_alert_expires_soon_after_its_controller_dies() {
    let (bench, (sender, posts)) = (Bench::new(), std::sync::mpsc::channel());
    let take = async move |Json(alerts): Json<Value>| _ = sender.send(alerts[0].clone());
    let url = bench.cluster.serve(Router::new().fallback(take));
    bench.write("rules.toml", &format!("[output.am]\nkind = 'alertmanager'\nurl = '{url}'"));
    let controller = bench.controller("state");
    bench.cluster.attack("r0", &[A]);
    let mut alerts = std::iter::from_fn(|| posts.recv_timeout(PATIENCE).ok());
    let alert = alerts.find(|alert| alert.to_string().contains(A)).unwrap();
    drop(controller);
    bench.cluster.clear("r0");
    let ends = UnixMs::from_plain(alert["endsAt"].as_str().unwrap()).unwrap();
    assert!(ends < UnixMs::from(SystemTime::now() + Duration::from_mins(3)), "it fires on after the flood");
}
