//! The controller's metrics and health.

use std::fmt;
use std::time::Instant;

use floodwatch_client::words::word;
use floodwatch_daemon::health::{Health, stuck};
use floodwatch_model::mitigation::{DiversionState, OutputStatus};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

use super::status::Status;

impl Health for Status {
    const PREFIX: &str = "floodwatch_controller";

    fn updated_at(&self) -> Option<Instant> {
        self.at.map(Into::into)
    }

    fn trouble(&self) -> Option<String> {
        if self.at.is_none() {
            return Some("it is standing by".into());
        }
        // An output's own words may name a victim.
        let failing = self.report.outputs.iter().find(|output| output.error.is_some());
        self.report
            .trouble
            .clone()
            .or_else(|| failing.map(|output| format!("output {} is failing", output.name)))
    }
}

impl Status {
    /// Whether routes may be missing. A standby, or a channel of notifications that fails, is only not ready.
    fn is_impaired(&self) -> bool {
        let fails = |it: &OutputStatus| it.error.is_some() && it.max_routes.max(it.max_rules) > 0;
        stuck(self).is_some() || self.report.trouble.is_some() || self.report.outputs.iter().any(fails)
    }
}

impl Collector for Status {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        use DiversionState::{Announced, Held, Proposed, Queued, Refused, Sending, Withdrawing};

        let mut by_output = |name, help, value: fn(&OutputStatus) -> usize| {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            self.report.outputs.iter().try_for_each(|output| {
                metric
                    .encode_family(&[("output", output.name.as_str())])?
                    .encode_gauge(&(value(output) as i64))
            })
        };
        by_output("routes", "Places in use for routes", |output| output.routes)?;
        by_output("max_routes", "The budget of routes", |output| output.max_routes)?;
        by_output("rules", "Places in use for Flowspec rules", |output| output.rules)?;
        by_output("max_rules", "The budget of Flowspec rules", |output| output.max_rules)?;
        by_output("output_failing", "1 while a delivery fails", |output| output.error.is_some().into())?;

        let metric = encoder.encode_descriptor(
            "impaired",
            "1 while it may not be mitigating",
            None,
            MetricType::Gauge,
        );
        metric?.encode_gauge(&i64::from(self.is_impaired()))?;
        let mut metric =
            encoder.encode_descriptor("diversions", "Routes and rules", None, MetricType::Gauge)?;
        for state in [Announced, Held, Withdrawing, Sending, Queued, Proposed, Refused] {
            let count = self.counts.get(&state).copied().unwrap_or(0);
            metric.encode_family(&[("state", word(&state))])?.encode_gauge(&(count as i64))?;
        }
        let mut metric =
            encoder.encode_descriptor("deliveries", "Tries to tell an output", None, MetricType::Counter)?;
        for (output, is_done) in
            self.report.outputs.iter().flat_map(|output| [(&output.name, true), (&output.name, false)])
        {
            let labels = [("output", output.as_str()), ("outcome", if is_done { "done" } else { "failed" })];
            let count = self.deliveries.get(&(output.clone(), is_done)).unwrap_or(&0);
            metric.encode_family(&labels)?.encode_counter::<[(&str, &str); 0], _, u64>(count, None)?;
        }
        Ok(())
    }
}

#[test]
fn neither_a_standby_nor_a_failing_notification_impairs_mitigation() {
    let failing = |max_routes| {
        let output = serde_json::json!({"name": "a", "kind": "b", "routes": 0, "max_routes": max_routes, "rules": 0,
            "max_rules": 0, "queued": 0, "error": "500"});
        let mut status = Status::default();
        status.report.outputs.push(serde_json::from_value(output).unwrap());
        status
    };
    assert_eq!([Status::default(), failing(0), failing(9)].map(|it| it.is_impaired()), [false, false, true]);
}
