//! The parts that a hub shares with a server: the listener, access, refusals, the stream's text, and the disk.

pub use crate::api::access::{Admission, FromPortal, NOT_AFTER, Permit, cors_for, guard, large_body};
pub use floodwatch_evidence::traffic::busiest::Busiest;
pub use floodwatch_evidence::traffic::series::LoadSeries;

pub use crate::api::apply::MAX_SUBMISSION_BYTES;
pub use crate::api::attacks::{DatedAttack, Selection as AttackSelection, as_of, newest_gaps, search_open};
pub use crate::api::callers::Callers;
pub use crate::api::computing::Computing;
pub use crate::api::connection::Connection;
pub use crate::api::customer_report;
pub use crate::api::customers::{CustomerPage, Selection as CustomerSelection};
pub use crate::api::diversions::check_protection;
pub use crate::api::error::{Answer, Refusal};
pub use crate::api::events::EventWriter;
pub use crate::api::expectations::read_request as expectation_request;
pub use crate::api::flood::flood_of;
pub use crate::api::forwarding;
pub use crate::api::growth::{GrowthLog, Selection as GrowthSelection};
pub use crate::api::headers::Wanted as WantedHeaders;
pub use crate::api::maintenance::{
    MaintenanceChange, MaintenanceOptions, MaintenancePage, page as maintenance_page,
};
pub use crate::api::order_key::{FirstTry, order_nonce};
pub use crate::api::orders::{ORDER_EXPIRES, ORDER_STAMP, order_lasts, read_order};
pub use crate::api::other_zones;
pub use crate::api::portal::{needs_a_token, with_portal};
pub use crate::api::prefixes::Selection as PrefixSelection;
pub use crate::api::preview::{Preview, Question as PreviewQuestion, Selection as PreviewSelection};
pub use crate::api::provision::{
    EditOptions, MAX_BODY_BYTES as MAX_EDIT_BYTES, ROUTERS_MOVED, ROW_STAMP, read_body as read_edit,
    request as edit_request,
};
pub use crate::api::regions::{Range, page_of_verdicts};
pub use crate::api::replica::{self, Head, Skip};
pub use crate::api::serve::listen;
pub use crate::api::sharing::{Sharing, share};
pub use crate::api::spelling::respelled;
pub use crate::api::stamps::STAMPED_BY;
pub use crate::api::stream::{
    Asked, REPLAY_BYTES, Selection as StreamSelection, check_against_disk, event_stream,
};
pub use crate::api::traffic::{Selection as TrafficSelection, TopSelection};
pub use crate::api::unconfirmed::{page_len as unconfirmed_page_len, rank_text};
pub use crate::api::vantages::count_coverage;
pub use crate::api::{no_parameters, region_among, with_common_routes};
pub use crate::disk::{Archive, Disk, DiskEvent};
pub use crate::gate::GateMetrics;
pub use crate::lists::Lists;
pub use crate::metrics::{AttackMetrics, DiskMetrics, Labelled, StatusMetrics, add, get};
pub use crate::priority::{runtime, wake_promptly};
pub use crate::revisions::Saver;
pub use crate::space::keep_measuring;
pub use crate::tls::Renewable;
