// The shapes of the HTTP API's answers. Only the type checker reads this file.

type Status = "attack" | "clear" | "unknown";

/** The page's two clocks, in milliseconds. */
interface Now {
  mono: number;
  wall: number;
}

interface Evidence {
  targets: string[];
  witnesses: number;
}

interface Attack {
  id: string;
  region: string;
  victim: string | null;
  customer: string | null;
  vectors: string[];
  source_ports: number[];
  basis: "guard" | "cell" | "links";
  slow: boolean;
  began_ms: number;
  ended_ms: number | null;
  pps: number;
  bps: number;
  peak_pps: number;
  peak_bps: number;
  /** Verdicts from before 0.6 lack these. */
  reported_pps?: number;
  reported_bps?: number;
  peak_reported_pps?: number;
  peak_reported_bps?: number;
  routers: number;
  entrances: number[];
  entrance_rates: Entrance[];
  first_began_ms?: number;
  explained_by?: string;
  dismissed?: { by: string; at_ms: number };
}

interface Unwatched {
  region: string;
  cells: string[];
  from_ms: number;
  until_ms: number | null;
}

interface Entrance {
  vantage: number;
  pps: number;
  bps: number;
}

interface Sizes {
  from_ms: number;
  step_ms: number;
  pps: (number | null)[];
  bps: (number | null)[];
  reported_pps: (number | null)[];
  reported_bps: (number | null)[];
  entrances: Entrance[];
}

interface Effect {
  from_ms: number;
  step_ms: number;
  offered_bps: (number | null)[];
  discarded_bps: (number | null)[];
  leaking: { vantage: number; router: string | null; bps: number; note: string | null }[];
  actions?: { action: string; state: string }[];
}

interface TrafficSeries {
  customer: string | null;
  from_ms: number;
  step_ms: number;
  pps: (number | null)[];
  bps: (number | null)[];
  incomplete?: boolean;
  complete_from_ms?: number;
}

interface TopRow {
  customer: string | null;
  pps: number;
  bps: number;
}

interface Top {
  from_ms: number | null;
  step_ms: number;
  customers: TopRow[];
  hosts: (TopRow & { host: string })[];
  missing_routers: number;
}

interface AttackProfile {
  samples: number;
  sources: { prefix: string; share: number }[];
  asns: { asn: number; share: number }[];
  protocols: { protocol: number; share: number }[];
  source_ports: { port: number; share: number }[];
  destination_ports: { port: number; share: number }[];
  lengths: { from: number; to: number; share: number }[];
  tcp_flags: { flags: string; share: number }[];
  interfaces: { vantage: number; router: string | null; ifindex: number; name: string | null; share: number }[];
  fragment_share: number;
  matched_share: number | null;
  discarded_share: number | null;
}

interface Verdict {
  region: string;
  seq: number;
  epoch: number;
  status: "attack" | "clear";
  began?: Omit<Attack, "region" | "peak_pps" | "peak_bps" | "ended_ms" | "entrance_rates">[];
  changed?: Pick<Attack, "id" | "victim" | "vectors" | "peak_bps" | "peak_reported_bps" | "routers" | "entrances">[];
  ended?: Pick<Attack, "id" | "victim">[];
  evidence: Evidence;
}

interface Unconfirmed {
  victim: string;
  vantages: number;
  bps: number;
}

interface UnconfirmedFlood {
  victim: string | null;
  region: string;
  customer: string | null;
  began_ms: number;
  ended_ms: number | null;
  entrances: number[];
  shown_by: {vantage: number, name: string | null, peak_pps: number, peak_bps: number}[];
  vectors: string[];
  peak_reported_pps: number;
  peak_reported_bps: number;
}

interface Explanation {
  address: string;
  prefix: string | null;
  customer: string | null;
  finding: string;
  reason: string;
  floor: {pps: number, bps: number};
  ceiling: {pps: number, bps: number};
  groups: {region: string, name: string, routers: number, silent: number, liars: number, has_baselines: boolean, traffic: ExplainedTraffic[]}[];
  expected: {prefix: string, traffic: string, ceiling_pps: number, ceiling_bps: number, expires_ms: number, by: string}[];
  unanswered: string[];
  attacks: Pick<Attack, "id" | "victim" | "began_ms" | "ended_ms" | "vectors" | "basis" | "routers" | "pps" | "bps" | "peak_pps" | "peak_bps">[];
}

interface ExplainedTraffic {
  victim: string;
  shape: string;
  with_loudest: boolean;
  pps: number;
  bps: number;
  baseline_pps: number;
  limit: {pps: number, bps: number} | null;
  share_of_limit: number | null;
  reason: string;
}

interface MoreUnconfirmed {
  region: string;
  vantage: number;
  name: string | null;
  floods: number;
  peak_reported_bps: number;
}

interface RegionStatus {
  region: string;
  status: Status;
  reason: string | null;
  seq: number | null;
  epoch: number | null;
  alarm_open: boolean | null;
  valid_until_ms: number | null;
  calm_as_of_ms?: number | null;
  unconfirmed?: Unconfirmed[];
}

interface Statuses {
  regions: RegionStatus[];
  now_ms: number;
  ledger?: string | null;
  zone_ledgers?: string[];
}

interface OrderChanges {
  slot: number;
  whole: boolean;
  standing: Order[];
  ended: number[];
}

interface StreamUpdate {
  verdicts: Verdict[];
  statuses?: Statuses;
  orders?: OrderChanges;
}

interface Vantage {
  vantage: number;
  name: string | null;
  region: string;
  cell: string;
  state: string;
  suspect: boolean;
  reason: string | null;
  exporter: string | null;
  agent: string | null;
  maintenance_until_ms: number | null;
  unconfirmed: number;
}

type Coverage = Record<"roster" | "late" | "silent" | "abstaining" | "maintenance" | "suspect", number>;

type OrderKind = "divert" | "blackhole" | "release" | "confirm" | "acknowledge" | "pause" | "resume";

interface Order {
  id: number;
  kind: OrderKind | "filter" | "dismiss" | "note";
  prefix: string | null;
  /** The one route of that prefix which a release names: its rule, or else its action. */
  only?: string;
  /** A filter's rule, in words. */
  rule?: string;
  attack: string | null;
  by: string;
  note: string | null;
  given_ms: number;
  expires_ms: number | null;
  ended_by?: number | null;
  approves?: { proposals: Proposal[] };
  /** At a hub: the zones in which it does not stand. */
  missed?: string[];
}

interface Diversion {
  prefix: string;
  action: "divert" | "blackhole" | "flowspec";
  rule: string | null;
  state: string;
  reason: string | null;
  controller: string;
  output: string | null;
  attacks: string[];
  customer: string | null;
  other_customers?: string[];
  /** A merged rule also serves every attack inside its prefix that has one of these vectors. */
  merged_for?: string[];
  /** The vectors whose floods a rule can match. */
  matches?: string[];
  by: string | null;
  since_ms: number | null;
  /** When its output first took it. */
  taken_ms?: number | null;
  withdrawn_ms: number | null;
}

type Protection = "whole" | "part" | "none" | "unknown";

interface Controller {
  name: string;
  up: boolean;
  out_of_reach?: boolean;
  /** Only in the answer for one order. */
  has_order?: boolean;
  heard_ms: number;
  trouble: string | null;
  outputs: ({ name: string; kind: string; error: string | null; session?: Session | null } & Record<"routes" | "max_routes" | "rules" | "max_rules" | "queued", number>)[];
}

interface Session {
  neighbor: string | null;
  established: boolean;
}

/** A hub names the zones whose news its answer may lack. */
interface Listed {
  missed?: string[] | undefined;
}

interface ReleasePreview {
  summary: string;
  /** A manual route is lost `for_good`. */
  losses: { text: string; for_good: boolean }[];
  up_to: Record<string, number> | null;
}

/** A route or rule, as a confirmation names it. */
type Proposal = Pick<Diversion, "prefix" | "action" | "rule">;

interface DiversionPage extends Listed {
  diversions: Diversion[];
  waiting: Diversion[];
  past: Diversion[];
  orders: Order[];
  controllers: Controller[];
  /** By each open attack's id, if it was asked for. */
  protection?: Record<string, Protection> | undefined;
}

interface CellView {
  cell: string;
  roster: number;
  calm: number;
  anomalous: number;
  late: number;
  silent: number;
  witnesses: number;
  witnesses_needed: number;
  clear_quorum: number;
  distance: number;
  distance_threshold: number | null;
  unconfirmed: Evidence | null;
}

interface ServerView {
  name: string;
  api: string;
  member: boolean;
  reachable: boolean;
  ready: boolean;
}

interface ClusterView {
  cluster: string;
  server: string;
  servers: ServerView[];
  /** Only a hub has them. */
  zones?: { name: string; regions: string[]; trouble: string | null }[];
}

interface TrialExporter {
  vantage: number | null;
  name: string | null;
  exporter: string;
  agent: string | null;
  format: "sflow" | "ipfix" | "netflow5" | "netflow9" | null;
  sampling_rate: number | null;
  samples_per_s: number | null;
  pps: number;
  bps: number;
  problems: { code: string; text: string }[];
}

interface Trial {
  listen: string;
  exporters: TrialExporter[];
  ignored_datagrams: number;
  traffic: { from_ms: number; step_ms: number; pps: number[]; bps: number[] };
}

/** What the page shows for a region. */
interface Reading {
  region: string;
  status: Status;
  reason: string;
  seq: number;
  alarmOpen: boolean;
  /** For a region of cached flows. Otherwise 0. */
  calmAsOf: number;
  /** The best supported first. */
  unconfirmed: Unconfirmed[];
}

/** What every view is drawn from. */
interface Floor {
  attacks: import("./attacks.js").Attacks;
  mitigation: import("./mitigation.js").Mitigation;
  routers: import("./routers.js").Routers;
  /** The servers' Unix time. */
  time(): number;
  /** Unset on the wall. */
  view?: View | undefined;
}

interface View {
  title: string;
  /** Called again and again while the view is shown. */
  poll?(cluster: import("./cluster.js").Cluster): Promise<void>;
  onClick?(cluster: import("./cluster.js").Cluster, target: HTMLElement): void;
  /** Undefined if nothing has changed. */
  draw(): import("./dom.js").Child[] | undefined;
}

interface OwnMitigation {
  action: string;
  prefix: string;
  rule: string | null;
  since_ms: number;
  withdrawn_ms: number | null;
  by_operator: boolean;
}

interface ReportedAttack extends Pick<Attack, "victim" | "vectors" | "began_ms" | "ended_ms"> {
  ids: string[];
  peak_reported_pps: number;
  peak_reported_bps: number;
  mitigation: OwnMitigation[];
  protection: Protection;
  offered_bytes: number | null;
  discarded_bytes: number | null;
}

interface CustomerReport {
  customer: string;
  since_ms: number;
  until_ms: number;
  attack_count: number;
  mitigated_count: number;
  partly_mitigated_count: number;
  measured_count: number;
  under_attack_ms: number;
  peak_reported_pps: number;
  peak_reported_bps: number;
  discarded_bytes: number | null;
  attacks: ReportedAttack[];
  dismissed_count: number;
  other_mitigation: OwnMitigation[];
  other_mitigation_count: number;
  incomplete?: boolean;
}
