// Package admin serves the admin API, whose requests gateways forward to the root leader.
package admin

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/scheduler"
)

const (
	pathPrefix      = "/v1/admin"
	statusPath      = "/status"
	usagePath       = "/usage"
	declareLostPath = "/groups/declare-lost"
	seedSize        = 32
)

// Leader is the root leader. Its errors are a *root.RefusalError, or failures that rpc.Classify describes.
type Leader interface {
	// GetState returns a state that contains every command for which Propose has returned.
	GetState() *root.State
	// GetClockMs returns the root group's clock.
	GetClockMs() int64
	// GetTermAge returns how long this leader has led.
	GetTermAge() time.Duration
	// GetMembership returns the leader's node and the root group's current voters.
	GetMembership() (nodeID uint32, voters []uint64)
	Propose(ctx context.Context, command *root.Command) error
	// MayBeRestored reports whether storage nodes have yet to confirm or contradict the history after a restart of all control nodes.
	MayBeRestored() bool
	// WaitForWitnesses returns once storage nodes have saved evidence of the request's changes of tenants, or have timed out.
	WaitForWitnesses()
	// GetRemainingTime returns how long the gateway still waits for the response.
	GetRemainingTime() time.Duration
	// BuildStatus, GetCollectedFloor, ListGatewayStats, ListLosses and CheckRemoval are those of the scheduler.
	BuildStatus() *api.Status
	GetCollectedFloor() uint64
	ListGatewayStats() []*wire.GatewayStats
	ListLosses(maxBytes int) scheduler.Losses
	CheckRemoval(nodeID uint32) scheduler.RemovalCheck
	// Reconcile fences a new epoch, and returns it when every placement group has been reconciled.
	Reconcile(ctx context.Context) (floor uint64, err error)
	// MoveRange returns when groupID owns span or, with isLossAccepted, the keys of span that no group owned.
	// It repeats a failed move unless isSuperseded.
	MoveRange(ctx context.Context, span *wire.Span, groupID uint32, isLossAccepted bool, isSuperseded func() bool) error
}

// GatewayProber returns those of the gateways nodeIDs that do not call this node before ctx ends.
type GatewayProber func(ctx context.Context, nodeIDs []uint32) (silentIDs []uint32)

// Server routes admin requests. It is safe for concurrent use.
type Server struct {
	router      *routing.Router
	credentials *credentials.Node
	gateways    GatewayProber
	logger      *slog.Logger
	mux         *http.ServeMux
}

// endpoint returns the status and the JSON value of a successful response. A nil value has no body.
type endpoint func(*call) (status int, value any, err error)

type methods map[string]endpoint

// NewServer returns a server that reaches other control nodes through router.
func NewServer(router *routing.Router, nodeCredentials *credentials.Node, gateways GatewayProber, logger *slog.Logger) *Server {
	server := &Server{router, nodeCredentials, gateways, logger, http.NewServeMux()}
	for path, endpoints := range map[string]methods{
		statusPath:                    {http.MethodGet: getStatus},
		"/catalog":                    {http.MethodGet: getCatalog},
		"/catalog/directory":          {http.MethodPost: importDirectory},
		"/catalog/generation":         {http.MethodPost: raiseGeneration},
		"/missing":                    {http.MethodGet: listMissing},
		"/reconcile":                  {http.MethodPost: withoutFields(reconcileAll)},
		"/settings":                   {http.MethodGet: getSettings, http.MethodPatch: updateSettings},
		"/nodes/{name}":               {http.MethodDelete: removeNode},
		"/nodes/{name}/drain":         {http.MethodPost: drainNode},
		"/allow-move":                 {http.MethodPost: allowMove},
		"/maintenance":                {http.MethodPost: setMaintenance},
		"/placement-groups/double":    {http.MethodPost: withoutFields(doublePlacementGroups)},
		"/groups":                     {http.MethodPost: withoutFields(addGroup)},
		"/groups/confirm-time":        {http.MethodPost: confirmTime},
		declareLostPath:               {http.MethodPost: declareLost},
		"/groups/accept-rollback":     {http.MethodPost: acceptRollback},
		"/groups/skip-witnesses":      {http.MethodPost: withoutFields(skipWitnesses)},
		"/ranges":                     {http.MethodGet: listRanges},
		"/ranges/move":                {http.MethodPost: moveRange},
		"/tenants":                    {http.MethodGet: listTenants, http.MethodPost: createTenant},
		"/tenants/{name}":             {http.MethodGet: getTenant, http.MethodPatch: updateTenant, http.MethodDelete: deleteTenant},
		"/tenants/{id}/purge":         {http.MethodGet: getPurge, http.MethodPost: withoutFields(startPurge)},
		"/tenants/{name}/restore":     {http.MethodPost: withoutFields(restoreTenant)},
		"/tenants/{name}/tokens":      {http.MethodPost: createToken},
		"/tenants/{name}/tokens/{id}": {http.MethodDelete: revokeToken},
		usagePath:                     {http.MethodGet: listUsage},
		"/tokens":                     {http.MethodGet: listAdminTokens, http.MethodPost: createToken},
		"/token-secret/rotate":        {http.MethodPost: withoutFields(rotateTokenSecret)},
		"/tokens/{id}":                {http.MethodDelete: revokeToken},
	} {
		server.mux.HandleFunc(pathPrefix+path, func(writer http.ResponseWriter, _ *http.Request) { writer.(*routeMatch).endpoints = endpoints })
	}
	return server
}

// routeMatch is an http.ResponseWriter that only records which route the mux selected.
type routeMatch struct{ endpoints methods }

func (*routeMatch) Header() http.Header            { return http.Header{} }
func (*routeMatch) Write(data []byte) (int, error) { return len(data), nil }
func (*routeMatch) WriteHeader(int)                {}

// NeedsLeader reports whether only the root leader can answer request.
func NeedsLeader(request *wire.AdminRequest) bool {
	path, _, _ := strings.Cut(request.Target, "?")
	return path != pathPrefix+statusPath && path != pathPrefix+declareLostPath
}

// Serve answers request from state. leader may be nil unless NeedsLeader. An error is a failure of the
// root group, which the gateway may retry.
func (s *Server) Serve(ctx context.Context, gatewayID uint32, request *wire.AdminRequest, state *root.State, leader Leader) (*wire.AdminResponse, error) {
	if state.Map.Epoch == 0 {
		return nil, rpc.Errorf(rpc.CodeNotLeader, "this replica of the root group is empty")
	}
	grant, isKnown := state.Tenants.FindGrant(clustermap.HashToken([]byte(request.Token)))
	if !isKnown {
		return encodeFailure(&httpError{http.StatusUnauthorized, "invalid_token", "the token is not an admin token of this cluster"})
	}
	path, _, _ := strings.Cut(request.Target, "?")
	isPermitted := grant.IsAdmin() || grant.IsMonitoring() && (path == pathPrefix+statusPath || path == pathPrefix+usagePath)
	if !isPermitted {
		return encodeFailure(&httpError{http.StatusForbidden, "forbidden", "the token is a tenant, edge or monitoring token; this route needs an admin token"})
	}
	tokenName := state.Tenants.GetAdminTokenName(grant.TokenID) // The request may revoke its own token.
	response, err := s.dispatch(ctx, request, &call{
		router: s.router, credentials: s.credentials, state: state, leader: leader, token: request.Token, seed: request.Seed, body: request.Body, gatewayID: gatewayID,
		probeGateways: s.gateways, isRestart: request.IsRestart, startClockMs: state.Header.ClockMs, mayReadKeys: grant.IsAdmin(),
	})
	if err != nil {
		response, err = encodeFailure(err)
	}
	if request.Method != http.MethodGet {
		// No request body of this API contains a secret.
		s.logger.Info("admin action", "token_id", grant.TokenID, "token_name", tokenName, "method", request.Method, "target", request.Target,
			"body", string(request.Body[:min(len(request.Body), 512)]), "status", response.GetStatus(), "error", err)
	}
	return response, err
}

func (s *Server) dispatch(ctx context.Context, request *wire.AdminRequest, c *call) (response *wire.AdminResponse, err error) {
	if c.Request, err = http.NewRequestWithContext(ctx, request.Method, request.Target, http.NoBody); err != nil {
		return nil, root.Refuse(root.ReasonInvalid, "target %q is not a valid path", request.Target)
	}
	match := &routeMatch{}
	s.mux.ServeHTTP(match, c.Request)
	if match.endpoints == nil {
		return nil, root.Refuse(root.ReasonNotFound, "path %q is not part of the admin API", c.URL.Path)
	}
	serve := match.endpoints[c.Method]
	if serve == nil {
		allowed := slices.Sorted(maps.Keys(match.endpoints))
		message := fmt.Sprintf("method is %s, expected %s", c.Method, strings.Join(allowed, " or "))
		if response, err = encodeFailure(&httpError{http.StatusMethodNotAllowed, "method_not_allowed", message}); err == nil {
			response.AllowedMethods = allowed
		}
		return response, err
	}
	if len(c.seed) != seedSize {
		c.seed = []byte(rand.Text() + rand.Text())
	}
	if err := c.checkRoute(); err != nil {
		return nil, err
	}
	status, value, err := serve(c)
	if err != nil {
		return nil, err
	}
	return encodeResponse(status, value)
}
