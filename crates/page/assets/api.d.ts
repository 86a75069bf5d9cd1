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
  began_ms: number;
  pps: number;
  bps: number;
  peak_bps: number;
  routers: number;
  entrances: number[];
}

interface Verdict {
  region: string;
  seq: number;
  epoch: number;
  status: "attack" | "clear";
  began?: Omit<Attack, "region" | "peak_bps">[];
  changed?: Pick<Attack, "id" | "victim" | "vectors" | "peak_bps" | "routers" | "entrances">[];
  ended?: Pick<Attack, "id" | "victim">[];
  evidence: Evidence;
}

interface Unconfirmed {
  victim: string;
  vantages: number;
  bps: number;
}

interface RegionStatus {
  region: string;
  status: Status;
  reason: string | null;
  seq: number | null;
  epoch: number | null;
  alarm_open: boolean | null;
  valid_until_ms: number | null;
  unconfirmed?: Unconfirmed[];
}

interface Statuses {
  regions: RegionStatus[];
  now_ms: number;
  ledger?: string | null;
}

interface Vantage {
  vantage: number;
  name: string | null;
  state: string;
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
  suspect_count: number;
  suspects: number[];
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
}

/** What the page shows for a region. */
interface Reading {
  region: string;
  status: Status;
  reason: string;
  seq: number;
  alarmOpen: boolean;
  /** The best supported first. */
  unconfirmed: Unconfirmed[];
}
