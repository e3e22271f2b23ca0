// @ts-check
// The JSON of /api/state.

/**
 * @typedef {{name: string, pid: number, ready: boolean, detail?: string, version?: string}} Process
 * @typedef {{name: string, role: string, voting: boolean, term: number, lag_bytes: number, detail?: string}} StoreNode
 * @typedef {{name: string, external: boolean, primary: string, nodes: StoreNode[]}} Store
 * @typedef {{name: string, owner: string, tables: ?string[], store: string, peer: string, epoch: number, phase: string,
 *   lag_ms: ?number, last_stall_ms: number, progress: number, seconds_left?: number, paused: boolean, detail: string,
 *   last_store?: string, last_peer?: string}} Group
 * @typedef {{routers: Process[], coordinators: Process[], movers: Process[], control: Process[], stores: Store[],
 *   groups: Group[], groups_old: boolean, problems: string[], warnings: string[]}} Status
 * @typedef {{time: number, transactions: Record<string, number>, errors: number, own_errors: number, p50_ms: ?number, p99_ms: ?number,
 *   stall_ms: number, hot: Record<string, number>, keys: Record<string, number>, crossings: Record<string, number>}} Sample
 * @typedef {{statement: string, application: string, table: string, way: string, count: number, last_seen: string, held_ms: number,
 *   allows_per_second: number, why: string, change?: string}} Standing
 * @typedef {{time: string, actor: string, action: string, outcome: string}} AuditEntry
 * @typedef {{database: string, status: Status, foreign_keys: ?{child: string, parent: string, count: number}[],
 *   hot: ?Standing[], hot_unknown: boolean, samples: ?Sample[], audit: ?AuditEntry[], control_down: boolean, dashboards: string[]}} State
 */

export {};
