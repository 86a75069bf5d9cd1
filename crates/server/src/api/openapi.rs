//! The OpenAPI document, made from the handlers' own descriptions.

use axum::Json;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};

use super::{
    admin, apply, attacks, base, changes, customer_report, customers, diversions, effect, expectations,
    explain, flood, growth, headers, maintenance, orders, prefixes, preview, profile, provision, regions,
    remarks, reports, sizes, state, stream, traffic, unconfirmed, vantages,
};

#[derive(OpenApi)]
#[openapi(
    info(title = "Floodwatch", description = "Which regions are under flood attack. Every server answers for all."),
    security(("read" = [])),
    paths(
        regions::statuses,
        regions::view,
        regions::heads,
        regions::verdicts,
        stream::stream,
        attacks::list,
        attacks::one,
        flood::flood,
        sizes::sizes,
        profile::profile,
        profile::samples,
        headers::headers,
        headers::calm,
        effect::effect,
        effect::passing,
        explain::explain,
        unconfirmed::list,
        vantages::list,
        vantages::coverage,
        customers::list,
        customer_report::report,
        traffic::graph,
        traffic::top,
        diversions::list,
        growth::list,
        reports::list,
        reports::routes,
        reports::report,
        reports::forget,
        remarks::notes,
        remarks::expectation,
        expectations::list,
        expectations::change,
        maintenance::list,
        maintenance::change,
        preview::preview,
        orders::list,
        orders::give,
        orders::issue_key,
        prefixes::list,
        base::present,
        state::cluster,
        state::metrics,
        state::healthz,
        state::readyz,
        admin::relearn,
        admin::backup,
        apply::apply,
        apply::export,
        provision::prefixes,
        provision::routers,
        changes::list,
    )
)]
struct Document;

pub async fn document() -> Json<utoipa::openapi::OpenApi> {
    let mut document = Document::openapi();
    let bearer = |name| (name, SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));
    document.components.get_or_insert_default().add_security_schemes_from_iter(
        ["read", "controller", "operator", "provisioner", "admin"].map(bearer),
    );
    let refusal = |why| {
        ResponseBuilder::new()
            .description(why)
            .content("application/json", Content::new(Some(Ref::from_schema_name("Refusal"))))
    };
    let operations = document
        .paths
        .paths
        .values_mut()
        .flat_map(|path| [&mut path.get, &mut path.put, &mut path.post, &mut path.delete]);
    let is_open = |needs: &Vec<_>| needs.contains(&Default::default());
    for operation in operations.flatten().filter(|it| !it.security.as_ref().is_some_and(is_open)) {
        for (status, why) in [
            ("401", "No token, or one that is unknown, revoked or expired"),
            ("403", "The token's role does not allow it"),
        ] {
            operation.responses.responses.insert(status.into(), refusal(why).into());
        }
    }
    Json(document)
}
