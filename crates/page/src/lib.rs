//! The operators' page, embedded in the binary.

pub struct Asset {
    pub content_type: &'static str,
    pub body: &'static str,
}

/// The file at a request's path, such as `/` or `/main.js`.
pub fn asset(path: &str) -> Option<Asset> {
    const SCRIPT: &str = "text/javascript; charset=utf-8";
    let (content_type, body) = match path {
        "/" => ("text/html; charset=utf-8", include_str!("../assets/index.html")),
        "/report" => ("text/html; charset=utf-8", include_str!("../assets/report.html")),
        "/report.css" => ("text/css; charset=utf-8", include_str!("../assets/report.css")),
        "/style.css" => ("text/css; charset=utf-8", include_str!("../assets/style.css")),
        "/icon.svg" => ("image/svg+xml", include_str!("../assets/icon.svg")),
        "/attack-list.js" => (SCRIPT, include_str!("../assets/attack-list.js")),
        "/attack-view.js" => (SCRIPT, include_str!("../assets/attack-view.js")),
        "/attacks.js" => (SCRIPT, include_str!("../assets/attacks.js")),
        "/board.js" => (SCRIPT, include_str!("../assets/board.js")),
        "/chart.js" => (SCRIPT, include_str!("../assets/chart.js")),
        "/chips.js" => (SCRIPT, include_str!("../assets/chips.js")),
        "/clock.js" => (SCRIPT, include_str!("../assets/clock.js")),
        "/cluster.js" => (SCRIPT, include_str!("../assets/cluster.js")),
        "/customer-list.js" => (SCRIPT, include_str!("../assets/customer-list.js")),
        "/dom.js" => (SCRIPT, include_str!("../assets/dom.js")),
        "/effect.js" => (SCRIPT, include_str!("../assets/effect.js")),
        "/evidence.js" => (SCRIPT, include_str!("../assets/evidence.js")),
        "/header.js" => (SCRIPT, include_str!("../assets/header.js")),
        "/long-list.js" => (SCRIPT, include_str!("../assets/long-list.js")),
        "/losses.js" => (SCRIPT, include_str!("../assets/losses.js")),
        "/main.js" => (SCRIPT, include_str!("../assets/main.js")),
        "/mitigation-view.js" => (SCRIPT, include_str!("../assets/mitigation-view.js")),
        "/mitigation.js" => (SCRIPT, include_str!("../assets/mitigation.js")),
        "/notices.js" => (SCRIPT, include_str!("../assets/notices.js")),
        "/open-unconfirmed.js" => (SCRIPT, include_str!("../assets/open-unconfirmed.js")),
        "/order.js" => (SCRIPT, include_str!("../assets/order.js")),
        "/outcome.js" => (SCRIPT, include_str!("../assets/outcome.js")),
        "/pager.js" => (SCRIPT, include_str!("../assets/pager.js")),
        "/poll.js" => (SCRIPT, include_str!("../assets/poll.js")),
        "/prefixes.js" => (SCRIPT, include_str!("../assets/prefixes.js")),
        "/profile.js" => (SCRIPT, include_str!("../assets/profile.js")),
        "/region.js" => (SCRIPT, include_str!("../assets/region.js")),
        "/report-views.js" => (SCRIPT, include_str!("../assets/report-views.js")),
        "/report.js" => (SCRIPT, include_str!("../assets/report.js")),
        "/routers-view.js" => (SCRIPT, include_str!("../assets/routers-view.js")),
        "/routers.js" => (SCRIPT, include_str!("../assets/routers.js")),
        "/search-view.js" => (SCRIPT, include_str!("../assets/search-view.js")),
        "/share.js" => (SCRIPT, include_str!("../assets/share.js")),
        "/sign-in.js" => (SCRIPT, include_str!("../assets/sign-in.js")),
        "/size-chart.js" => (SCRIPT, include_str!("../assets/size-chart.js")),
        "/standing-orders.js" => (SCRIPT, include_str!("../assets/standing-orders.js")),
        "/stream-clock.js" => (SCRIPT, include_str!("../assets/stream-clock.js")),
        "/totals.js" => (SCRIPT, include_str!("../assets/totals.js")),
        "/traffic-chart.js" => (SCRIPT, include_str!("../assets/traffic-chart.js")),
        "/traffic-view.js" => (SCRIPT, include_str!("../assets/traffic-view.js")),
        "/trial.js" => (SCRIPT, include_str!("../assets/trial.js")),
        "/unconfirmed-list.js" => (SCRIPT, include_str!("../assets/unconfirmed-list.js")),
        "/wall.js" => (SCRIPT, include_str!("../assets/wall.js")),
        "/words.js" => (SCRIPT, include_str!("../assets/words.js")),
        _ => return None,
    };
    Some(Asset { content_type, body })
}
