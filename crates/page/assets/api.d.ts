// The shapes of the HTTP API's answers. Only the type checker reads this file.

type Status = "attack" | "clear" | "unknown";

interface Evidence {
  kind: string | null;
  targets: string[];
  pps: number;
  bps: number;
  witnesses: number;
  roster: number;
}

interface Verdict {
  region: string;
  seq: number;
  epoch: number;
  status: "attack" | "clear";
  evidence: Evidence;
}

interface RegionStatus {
  region: string;
  status: Status;
  reason: string | null;
  seq: number | null;
  alarm_open: boolean | null;
  valid_until_ms: number | null;
}

interface Statuses {
  regions: RegionStatus[];
  now_ms: number;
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
  /** The verdict with that `seq`, once it has been fetched. */
  verdict: Verdict | undefined;
}
