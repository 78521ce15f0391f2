// Package admin holds the JSON types of the admin API. Each type names the routes that use it; all
// routes are under /v1/admin. A route that names no response type answers 204 with no body.
package admin

import (
	"fmt"
	"time"
)

// Duration is a time.Duration that is written as a string such as "30s".
type Duration time.Duration

// String implements fmt.Stringer.
func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("duration is %q, expected a value such as \"30s\"", text)
	}
	*d = Duration(parsed)
	return nil
}

// Values of Node.State.
const (
	NodeUp         = "up"
	NodeRecovering = "recovering"
	NodeSuspect    = "suspect"
	NodeDead       = "dead"
	NodeDraining   = "draining"
	// NodeUnknown means that no root leader has had a heartbeat of the node in its current term.
	NodeUnknown = "unknown"
)

// Values of Status.UnknownFields.
const (
	FieldPlacementGroups  = "placement_groups"
	FieldMissingBodyCount = "missing_body_count"
	FieldRepair           = "repair"
	FieldTraffic          = "traffic"
)

// Values of Group.Kind.
const (
	GroupRoot  = "root"
	GroupIndex = "index"
)

// Values of Tenant.State.
const (
	TenantActive  = "active"
	TenantDeleted = "deleted"
)

// Status answers GET /status.
type Status struct {
	Health Health `json:"health"`
	// UnknownFields names the fields that lack the reports of nodes. Their values mean nothing.
	UnknownFields    []string        `json:"unknown_fields,omitempty"`
	Epoch            uint64          `json:"epoch"`
	EpochFloor       uint64          `json:"epoch_floor"`
	Nodes            []Node          `json:"nodes"`
	Groups           []Group         `json:"groups"`
	PlacementGroups  PlacementGroups `json:"placement_groups"`
	MissingBodyCount uint64          `json:"missing_body_count"`
	Repair           Repair          `json:"repair"`
	Traffic          Traffic         `json:"traffic"`
	Settings         Settings        `json:"settings"`
	TenantCount      int             `json:"tenant_count"`
	// IsStale is set if the root group has no leader. The status is then one control node's last known
	// state, and lacks the figures that nodes report by heartbeat.
	IsStale bool `json:"is_stale"`
	// BusiestTenants has the tenants with the most requests in the last minute, the busiest first.
	BusiestTenants []BusyTenant `json:"busiest_tenants,omitempty"`
	// RefusedTenants has the tenants with the most refused requests in the last minute, in descending order.
	RefusedTenants []RefusedTenant `json:"refused_tenants,omitempty"`
	// HotKeys has the most requested keys of the last minute, up to 3 of a tenant, in descending order.
	HotKeys []HotKey `json:"hot_keys,omitempty"`
	// FeatureLevel selects the commands and formats that nodes use. It rises once every node supports a higher one.
	FeatureLevel uint32 `json:"feature_level"`
	// NeedsTimeConfirmation is set after a step of the time of over a week, until ConfirmTime or a correction of the clocks.
	NeedsTimeConfirmation bool `json:"needs_time_confirmation,omitempty"`
	// Problems describes cluster-wide conditions that need an operator, each with its remedy.
	Problems []string `json:"problems,omitempty"`
}

// Node is a process of any role. Removed nodes are not listed.
type Node struct {
	Name            string `json:"name"`
	Role            string `json:"role"`
	Domain          string `json:"domain"`
	Address         string `json:"address"`
	State           string `json:"state"`
	BodyCount       uint64 `json:"body_count"`
	BodyBytes       uint64 `json:"body_bytes"`
	DiskBytes       uint64 `json:"disk_bytes"`
	FreeBytes       uint64 `json:"free_bytes"`
	CapacityBytes   uint64 `json:"capacity_bytes"`
	IsDiskFailed    bool   `json:"is_disk_failed"`
	IsDraining      bool   `json:"is_draining"`
	IsInMaintenance bool   `json:"is_in_maintenance"`
	IsFull          bool   `json:"is_full"`
	// IsReporting is set while the node's heartbeats arrive. Otherwise its counts of bodies and bytes are old or 0.
	IsReporting bool `json:"is_reporting"`
	// ReportAge bounds how far the status lags behind the node: it reflects every fault that the node knew of, and
	// the outcome of every write that a gateway had started, that long ago. It is nil if no bound is known.
	ReportAge *Duration `json:"report_age,omitempty"`
	// PlacementGroupCount counts the placement groups that list the node as a member or previous
	// member, and ReplicaCount its Raft replicas. A drain is complete when both are 0.
	PlacementGroupCount int `json:"placement_group_count"`
	ReplicaCount        int `json:"replica_count"`
	// Release is the version of the node's program, and MaxFeatureLevel the highest level that it supports.
	Release         string `json:"release"`
	MaxFeatureLevel uint32 `json:"max_feature_level"`
	// Problems describes the faults that the node has found, each with its remedy.
	Problems []string `json:"problems,omitempty"`
}

// Group is a Raft group. It also answers POST /groups, which adds an index group (201).
type Group struct {
	ID              uint32   `json:"id"`
	Kind            string   `json:"kind"`
	Leader          string   `json:"leader"` // empty if no leader answered; the counts and rates are then unknown
	Voters          []string `json:"voters"`
	KeyCount        uint64   `json:"key_count"`
	ValueBytes      uint64   `json:"value_bytes"`
	ReadsPerSecond  float64  `json:"reads_per_second"`
	WritesPerSecond float64  `json:"writes_per_second"`
	// IsRolledBack is set for an index group that has lost committed entries, and refuses requests.
	IsRolledBack bool `json:"is_rolled_back,omitempty"`
	// UnmigratedKeyCount estimates the keys that the group has yet to convert to the current format, after an upgrade.
	UnmigratedKeyCount uint64 `json:"unmigrated_key_count,omitempty"`
	// IsCreating is set for an index group that owns no keys, because not all of its voters have started it.
	IsCreating bool `json:"is_creating,omitempty"`
}

// PlacementGroups counts placement groups. It also answers POST /placement-groups/double.
type PlacementGroups struct {
	Total    int `json:"total"` // 0 until the first placement
	Degraded int `json:"degraded"`
	// Unwritable counts the groups with fewer than 2 live members.
	Unwritable int `json:"unwritable"`
	// Moving counts the groups that still have previous members.
	Moving int `json:"moving"`
	// Unconfirmed counts the groups in which a loss can be neither confirmed nor excluded. See MissingList.
	Unconfirmed int `json:"unconfirmed"`
	// Unreadable counts the unconfirmed groups whose bodies only nodes that are down have held.
	Unreadable int `json:"unreadable"`
}

// Repair sums the repair work of all storage nodes. The backlog is an estimate, which includes the passes that have not started.
type Repair struct {
	BacklogBodies   uint64  `json:"backlog_bodies"`
	BacklogBytes    uint64  `json:"backlog_bytes"`
	BodiesPerSecond float64 `json:"bodies_per_second"`
	BytesPerSecond  float64 `json:"bytes_per_second"`
}

// Traffic sums the request rates of the reporting gateways over the last 10 s. The latencies are those of the slowest gateway.
type Traffic struct {
	ReadsPerSecond  float64 `json:"reads_per_second"`
	WritesPerSecond float64 `json:"writes_per_second"`
	ErrorsPerSecond float64 `json:"errors_per_second"`
	ReadP99Seconds  float64 `json:"read_p99_seconds"`
	WriteP99Seconds float64 `json:"write_p99_seconds"`
}

// Settings answers GET and PATCH /settings.
type Settings struct {
	RepairDelay       Duration `json:"repair_delay"`
	ReconcileInterval Duration `json:"reconcile_interval"`
	TenantRetention   Duration `json:"tenant_retention"`
	// RepairBytesPerSecond applies to each storage node and direction; 0 selects the default.
	RepairBytesPerSecond uint64 `json:"repair_bytes_per_second"`
	IsCollectionPaused   bool   `json:"is_collection_paused"`
	// ErasurePeriod is the time within which running nodes rewrite the files that hold deleted data; 0 disables that.
	ErasurePeriod Duration `json:"erasure_period,omitempty"`
}

// Limits of the durations in an UpdateSettingsRequest. Longer ones could overflow when the scheduler multiplies them.
const (
	MinReconcileInterval = time.Second
	MinErasurePeriod     = 30 * time.Second
	MaxSettingDuration   = 10 * 365 * 24 * time.Hour
)

// UpdateSettingsRequest is the body of PATCH /settings. Nil fields stay unchanged.
type UpdateSettingsRequest struct {
	RepairDelay          *Duration `json:"repair_delay,omitempty"`
	ReconcileInterval    *Duration `json:"reconcile_interval,omitempty"`
	TenantRetention      *Duration `json:"tenant_retention,omitempty"`
	RepairBytesPerSecond *uint64   `json:"repair_bytes_per_second,omitempty"`
	IsCollectionPaused   *bool     `json:"is_collection_paused,omitempty"`
	ErasurePeriod        *Duration `json:"erasure_period,omitempty"`
}

// CreateTenantRequest is the body of POST /tenants. Its settings have the meaning of those of Tenant.
type CreateTenantRequest struct {
	Name                   string   `json:"name"`
	Title                  string   `json:"title,omitempty"`
	RequestsPerSecond      uint32   `json:"requests_per_second,omitempty"`
	IsRateLimitClusterWide bool     `json:"is_rate_limit_cluster_wide,omitempty"`
	QuotaBytes             uint64   `json:"quota_bytes,omitempty"`
	HasAtomicWrites        bool     `json:"has_atomic_writes,omitempty"`
	History                Duration `json:"history,omitempty"`
	AllowedOrigins         []string `json:"allowed_origins,omitempty"`
	// TokenName is the Name of the tenant's first token.
	TokenName string `json:"token_name,omitempty"`
}

// CreateTenantResponse answers POST /tenants (201). The token cannot be read again.
type CreateTenantResponse struct {
	Name    string `json:"name"`
	Token   string `json:"token"`
	TokenID string `json:"token_id"`
}

// Tenant answers GET, PATCH and DELETE /tenants/{name} and POST /tenants/{name}/restore.
type Tenant struct {
	ID                string  `json:"id"`
	Name              string  `json:"name"`
	Title             string  `json:"title,omitempty"` // of its Workers KV namespace; empty stands for Name
	State             string  `json:"state"`
	Tokens            []Token `json:"tokens"`
	RequestsPerSecond uint32  `json:"requests_per_second"` // 0 means unlimited
	QuotaBytes        uint64  `json:"quota_bytes"`         // 0 means unlimited
	IsOverQuota       bool    `json:"is_over_quota"`
	// IsRateLimitClusterWide applies RequestsPerSecond to all gateways together, not to each.
	IsRateLimitClusterWide bool `json:"is_rate_limit_cluster_wide"`
	// HasAtomicWrites keeps the tenant in one index group, and permits POST /v1/atomic.
	HasAtomicWrites bool `json:"has_atomic_writes"`
	// AllowedOrigins are the origins whose pages may call the tenant's routes, or "*".
	AllowedOrigins []string `json:"allowed_origins,omitempty"`
	// History is how long replaced and deleted values are kept.
	History Duration `json:"history,omitempty"`
	// Usage is set only by GET /tenants/{name}, and only if every index group answered.
	Usage *Usage `json:"usage,omitempty"`
	// RetentionRemaining is the time until a deleted tenant's data is purged.
	RetentionRemaining Duration `json:"retention_remaining,omitempty"`
}

// Usage is what a tenant stores.
type Usage struct {
	KeyCount   uint64 `json:"key_count"`
	ValueBytes uint64 `json:"value_bytes"`
	// HistoryBytes is the size of the keys, values and metadata in the history.
	HistoryBytes uint64 `json:"history_bytes,omitempty"`
}

// TenantList answers GET /tenants: the active and deleted tenants, ordered by name.
type TenantList struct {
	Tenants []Tenant `json:"tenants"`
	// Cursor selects the next page. It is empty on the last one.
	Cursor string `json:"cursor,omitempty"`
}

// UpdateTenantRequest is the body of PATCH /tenants/{name}. Nil fields stay unchanged.
type UpdateTenantRequest struct {
	Title                  *string   `json:"title,omitempty"`
	RequestsPerSecond      *uint32   `json:"requests_per_second,omitempty"`
	IsRateLimitClusterWide *bool     `json:"is_rate_limit_cluster_wide,omitempty"`
	HasAtomicWrites        *bool     `json:"has_atomic_writes,omitempty"`
	History                *Duration `json:"history,omitempty"` // 0 discards the history
	QuotaBytes             *uint64   `json:"quota_bytes,omitempty"`
	// AllowedOrigins replaces the list. An empty one disables CORS.
	AllowedOrigins *[]string `json:"allowed_origins,omitempty"`
}

// CreateTokenRequest is the body of POST /tenants/{name}/tokens, and of POST /tokens, where ReadOnly makes a monitoring token.
type CreateTokenRequest struct {
	// Name is a label for lists and the audit log, of up to 64 bytes. It need not be unique.
	Name     string `json:"name,omitempty"`
	ReadOnly bool   `json:"read_only"`
	// Edge, only in POST /tokens, makes an edge token.
	Edge bool `json:"edge,omitempty"`
}

// Token answers POST /tenants/{name}/tokens and POST /tokens (201). Only those answers set the field Token.
type Token struct {
	ID        string    `json:"id"`
	Name      string    `json:"name,omitempty"`
	Token     string    `json:"token,omitempty"`
	ReadOnly  bool      `json:"read_only"`
	Edge      bool      `json:"edge,omitempty"`
	CreatedAt time.Time `json:"created_at"`
}

// TokenList answers GET /tokens: the admin tokens.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}

// Location answers GET /locate.
type Location struct {
	Hash   string `json:"hash"`
	Copies []Copy `json:"copies"`
	// UnresponsiveNodes may hold a copy, but gave no verdict. LocateFirst names them only if it finds no copy.
	UnresponsiveNodes []string `json:"unresponsive_nodes"`
}

// Copy is a verified copy of a body.
type Copy struct {
	Node   string `json:"node"`
	Domain string `json:"domain"`
}

// MissingList answers GET /missing.
type MissingList struct {
	MissingBodyCount uint64       `json:"missing_body_count"`
	Keys             []MissingKey `json:"keys"`
	// UnconfirmedGroupCount counts the placement groups for which Keys may be incomplete: a node that is up
	// does not answer fetches, or no member that is up has reported on the group since its start.
	UnconfirmedGroupCount int `json:"unconfirmed_group_count"`
	// UnresponsiveNodes are the nodes of those groups that are up, and have not answered a fetch.
	UnresponsiveNodes []string `json:"unresponsive_nodes"`
	// UnconfirmedKeys are missing unless a node that has yet to answer holds their bodies.
	UnconfirmedKeys []MissingKey `json:"unconfirmed_keys"`
	// IsTruncated is set if Keys or UnconfirmedKeys does not name every affected key.
	IsTruncated bool `json:"is_truncated"`
	// Cursor continues the search in a large tenant. ListMissing follows it.
	Cursor string `json:"cursor,omitempty"`
}

// MissingKey is a key whose body no reachable node holds.
type MissingKey struct {
	Tenant string `json:"tenant"`
	Key    string `json:"key"`
	Hash   string `json:"hash"`
	// IsInHistory is set if the body is that of an earlier version.
	IsInHistory bool `json:"is_in_history,omitempty"`
}

// ReconcileResult answers POST /reconcile.
type ReconcileResult struct {
	EpochFloor       uint64 `json:"epoch_floor"`
	MissingBodyCount uint64 `json:"missing_body_count"`
	// Once CollectedFloor has reached the EpochFloor of a reconciliation, all that was garbage at its start is deleted.
	// A download in progress, or very many puts, can postpone that. It is 0 below feature level 3.
	CollectedFloor uint64 `json:"collected_floor"`
	// SkippedNodes lists the members that were not up, and so took no part.
	SkippedNodes []string `json:"skipped_nodes"`
}

// DrainRequest is the body of POST /nodes/{name}/drain.
type DrainRequest struct {
	Enabled bool `json:"enabled"`
}

// MaintenanceRequest is the body of POST /maintenance. It sets either Node or Domain.
type MaintenanceRequest struct {
	Node    string `json:"node,omitempty"`
	Domain  string `json:"domain,omitempty"`
	Enabled bool   `json:"enabled"`
}

// AllowMoveRequest is the body of POST /allow-move. It sets either Nodes or All.
type AllowMoveRequest struct {
	Nodes []string `json:"nodes,omitempty"` // storage nodes
	All   bool     `json:"all,omitempty"`
}

// DeclareLostRequest is the body of POST /groups/declare-lost. Without Confirm it changes nothing.
type DeclareLostRequest struct {
	Nodes   []string `json:"nodes"` // control nodes that will never return
	Confirm bool     `json:"confirm"`
	// StoppedNodes are the storage nodes and gateways that do not answer, and that the operator knows to be stopped.
	// Behind a partition they could acknowledge writes together with Nodes, and those writes would be lost.
	StoppedNodes []string `json:"stopped_nodes,omitempty"`
	// Signature is required with Confirm while the root group cannot revoke tokens, and always once all voters have restarted without a quorum.
	// `certkv group declare-lost` makes it with the authority's key.
	Signature []byte `json:"signature,omitempty"`
}

// DeclareLostResponse answers POST /groups/declare-lost.
type DeclareLostResponse struct {
	Groups    []AffectedGroup `json:"groups"`
	Warning   string          `json:"warning"` // what may be lost
	IsApplied bool            `json:"is_applied"`
}

// AffectedGroup is a group with voters on the nodes of a DeclareLostRequest.
type AffectedGroup struct {
	ID        uint32   `json:"id"`
	Kind      string   `json:"kind"`
	Lost      []string `json:"lost"`
	Survivors []string `json:"survivors"`
	// MayLoseWrites is set if the lost voters formed a quorum, or the group has no leader.
	MayLoseWrites bool `json:"may_lose_writes"`
}

// RangeList answers GET /ranges, in key order.
type RangeList struct {
	Ranges []Range `json:"ranges"`
}

// Range is the part of the key space from Start up to the next range's Start.
type Range struct {
	Start   string `json:"start"` // an index key in hexadecimal: the tenant's 8-byte id, then the key
	GroupID uint32 `json:"group_id"`
}

// MoveRangeRequest is the body of POST /ranges/move, which answers when the move is complete. It moves
// the keys from Start up to End, which one group must own. With Tenant, they are that tenant's keys, and
// an empty End is the end of the tenant. Without, they are index keys in hexadecimal, as in Range.
type MoveRangeRequest struct {
	Tenant string `json:"tenant,omitempty"`
	Start  string `json:"start"`
	End    string `json:"end"`
	// GroupID may be 0 for a Tenant with atomic writes, and then is the group of its first key.
	GroupID uint32 `json:"group_id"`
	// AcceptLoss moves only the keys that no group owns after a loss of log entries. They start absent.
	AcceptLoss bool `json:"accept_loss,omitempty"`
}

// ErrorResponse is the body of every response with a status of 400 or more.
type ErrorResponse struct {
	Error ErrorDetail `json:"error"`
}

// ErrorDetail describes a failure.
type ErrorDetail struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}
