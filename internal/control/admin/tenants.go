package admin

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

const usageTimeout = 2 * time.Second

var getTenantNamePattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`) })

// findActiveTenant returns the tenant of an earlier attempt in any state, because its command is not applied again.
func (c *call) findActiveTenant(name string) (*wire.Tenant, error) {
	if tenant := cmp.Or(c.findChangedTenant(), c.state.Tenants.FindByName(name)); tenant != nil {
		return tenant, nil
	}
	return nil, &httpError{http.StatusNotFound, "tenant_not_found", fmt.Sprintf("tenant %q does not exist or is deleted", name)}
}

// findTenant returns the active tenant with the name in the path, or else the deleted one.
func (c *call) findTenant() (*wire.Tenant, error) {
	tenant, err := c.findActiveTenant(c.PathValue("name"))
	if err == nil {
		return tenant, nil
	}
	if deleted := c.state.Tenants.FindDeleted(c.PathValue("name")); deleted != nil {
		return deleted, nil
	}
	return nil, &httpError{http.StatusNotFound, "tenant_not_found", fmt.Sprintf("tenant %q does not exist", c.PathValue("name"))}
}

func (c *call) describeTenant(tenant *wire.Tenant) api.Tenant {
	described := api.Tenant{
		ID: fmt.Sprintf("%016x", tenant.Id), Name: tenant.Name, State: api.TenantActive, Tokens: describeTokens(tenant.Tokens),
		RequestsPerSecond: tenant.RequestsPerSecond, QuotaBytes: tenant.QuotaBytes, IsOverQuota: tenant.IsOverQuota, Title: tenant.Title,
		IsRateLimitClusterWide: tenant.IsRateLimitClusterWide, HasAtomicWrites: tenant.HasAtomicWrites, AllowedOrigins: tenant.AllowedOrigins,
		History: api.Duration(time.Duration(tenant.HistorySeconds) * time.Second),
	}
	if tenant.State != wire.TenantState_TENANT_STATE_ACTIVE {
		remaining := time.Duration(c.state.GetRetentionRemainingMs(tenant, c.leader.GetClockMs())) * time.Millisecond
		described.State, described.RetentionRemaining = api.TenantDeleted, api.Duration(remaining.Round(time.Second))
	}
	return described
}

func checkTenantName(name string) error {
	if !getTenantNamePattern().MatchString(name) {
		return root.Refuse(root.ReasonInvalid,
			"name is %.140q; expected 1 to 128 ASCII letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return nil
}

func checkTenantTitle(title string) error {
	const maxTitleLength = 512
	if utf8.RuneCountInString(title) > maxTitleLength || strings.ContainsFunc(title, unicode.IsControl) {
		return root.Refuse(root.ReasonInvalid, "title is %.140q; expected up to %d characters, and no control character", title, maxTitleLength)
	}
	return nil
}

func createTenant(c *call) (int, any, error) {
	var request api.CreateTenantRequest
	if err := c.decodeBody(&request); err != nil {
		return 0, nil, err
	}
	historySeconds, err := c.parseHistoryPeriod(&request.History)
	tenant := &wire.Tenant{
		Name: request.Name, Title: request.Title, Nonce: rand.Uint64(), RequestsPerSecond: request.RequestsPerSecond, QuotaBytes: request.QuotaBytes,
		IsRateLimitClusterWide: request.IsRateLimitClusterWide, HasAtomicWrites: request.HasAtomicWrites, AllowedOrigins: request.AllowedOrigins,
		HistorySeconds: *cmp.Or(historySeconds, new(uint32)),
	}
	_, token := c.generateToken(tenant.Nonce, false)
	token.Name, tenant.Tokens = request.TokenName, []*wire.Token{token}
	if err := cmp.Or(err, c.checkNewTenant(tenant), checkTenantTitle(request.Title), c.checkToken(token, 0)); err != nil {
		return 0, nil, err
	}
	if c.isCreatorOf(c.state.Tenants.FindDeleted(request.Name)) {
		return 0, nil, root.Refuse(root.ReasonConflict, "tenant %q was created by an earlier attempt of this request, and then deleted", request.Name)
	}
	err = c.proposeTenant(tenant)
	if existing := c.state.Tenants.FindByName(request.Name); c.isCreatorOf(existing) {
		if tenant, err = existing, nil; tenant.HistorySeconds > 0 {
			err = c.confirmHistoryPeriod(tenant.Id)
		}
	}
	text, token := c.generateToken(tenant.Nonce, false)
	return http.StatusCreated, api.CreateTenantResponse{Name: request.Name, Token: text, TokenID: token.Id}, c.confirmNameChange(request.Name, err)
}

// checkNewTenant precedes the proposal of every created or imported tenant.
func (c *call) checkNewTenant(tenant *wire.Tenant) error {
	return cmp.Or(checkTenantName(tenant.Name), c.checkAtomicWrites(tenant.HasAtomicWrites), c.checkRateLimitScope(tenant.IsRateLimitClusterWide),
		c.checkOrigins(tenant.AllowedOrigins), c.checkHistoryLevel(tenant.HistorySeconds))
}

func (c *call) proposeTenant(tenant *wire.Tenant) error {
	if err := checkCapacityForTenant(c.state.Tenants.GetSize()); err != nil {
		return err
	}
	return c.propose(&root.Command{RequiresUniqueTitle: true, Kind: &root.Command_CreateTenant{CreateTenant: tenant}})
}

// isCreatorOf reports whether an attempt of this request created tenant, which may be nil.
func (c *call) isCreatorOf(tenant *wire.Tenant) bool {
	_, first := c.generateToken(tenant.GetNonce(), false)
	return slices.ContainsFunc(tenant.GetTokens(), func(token *wire.Token) bool { return bytes.Equal(token.Hash, first.Hash) })
}

// listTenants keeps the tenants of one name in one page, so that a name is a stable cursor.
func listTenants(c *call) (int, any, error) {
	limit, err := c.parseLimit(math.MaxInt)
	cursor := c.URL.Query().Get("cursor")
	if cursor != "" && checkTenantName(cursor) != nil {
		err = newCursorError(cursor)
	}
	if err != nil {
		return 0, nil, err
	}
	tenants := slices.DeleteFunc(c.state.Tenants.BuildDelta(0).Tenants, func(tenant *wire.Tenant) bool {
		return tenant.Name <= cursor || tenant.State != wire.TenantState_TENANT_STATE_ACTIVE && tenant.State != wire.TenantState_TENANT_STATE_DELETED
	})
	slices.SortFunc(tenants, func(a, b *wire.Tenant) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.State, b.State)) })
	list, nameCount := api.TenantList{Tenants: []api.Tenant{}}, 0
	for _, tenant := range tenants {
		if tenant.Name != cursor {
			if nameCount == limit {
				list.Cursor = cursor
				break
			}
			cursor, nameCount = tenant.Name, nameCount+1
		}
		list.Tenants = append(list.Tenants, c.describeTenant(tenant))
	}
	return http.StatusOK, list, nil
}

// measureUsage returns nil if an index group did not answer.
func (c *call) measureUsage(tenantID uint64) *api.Usage {
	if usage := broadcast.MeasureUsage(c.Context(), c.router, []uint64{tenantID}, usageTimeout)[tenantID]; usage.IsComplete {
		return &api.Usage{KeyCount: usage.KeyCount, ValueBytes: usage.ValueBytes, HistoryBytes: usage.HistoryBytes}
	}
	return nil
}

func getTenant(c *call) (int, any, error) {
	tenant, err := c.findTenant()
	if err != nil {
		return 0, nil, err
	}
	described := c.describeTenant(tenant)
	described.Usage = c.measureUsage(tenant.Id)
	return http.StatusOK, described, nil
}

func (c *call) changeTenant(tenantID uint64, command *root.Command) (int, any, error) {
	command.RequestId = c.deriveID("request id") // In a later attempt, the name may be another tenant's.
	if err := c.propose(command); err != nil {
		return 0, nil, err
	}
	return http.StatusOK, c.describeTenant(c.getTenantOrPurged(tenantID)), nil
}

func updateTenant(c *call) (int, any, error) {
	var request api.UpdateTenantRequest
	tenant, err := c.findActiveTenant(c.PathValue("name"))
	if err = cmp.Or(err, c.decodeBody(&request)); err != nil {
		return 0, nil, err
	}
	update := &root.UpdateTenant{TenantId: tenant.Id, RequestsPerSecond: request.RequestsPerSecond, QuotaBytes: request.QuotaBytes, Title: request.Title}
	if err := checkTenantTitle(update.GetTitle()); err != nil {
		return 0, nil, err
	}
	if isClusterWide := request.IsRateLimitClusterWide; isClusterWide != nil && (*isClusterWide || c.state.Map.HasFeatureLevel(release.FeatureLevel3)) {
		update.IsRateLimitClusterWide = isClusterWide
	}
	if err := c.checkRateLimitScope(update.GetIsRateLimitClusterWide()); err != nil {
		return 0, nil, err
	}
	if c.state.Map.HasFeatureLevel(release.FeatureLevel3) {
		update.HasAtomicWrites = request.HasAtomicWrites
	} else if err := c.checkAtomicWrites(request.HasAtomicWrites != nil && *request.HasAtomicWrites); err != nil {
		return 0, nil, err
	}
	if origins := request.AllowedOrigins; origins != nil && !slices.Equal(*origins, tenant.AllowedOrigins) {
		update.AllowedOrigins = &root.OriginList{Origins: *origins}
	}
	if err := c.checkOrigins(update.AllowedOrigins.GetOrigins()); err != nil {
		return 0, nil, err
	}
	if update.HistorySeconds, err = c.parseHistoryPeriod(request.History); err != nil {
		return 0, nil, err
	}
	if request.QuotaBytes != nil {
		if usage := broadcast.MeasureUsage(c.Context(), c.router, []uint64{tenant.Id}, usageTimeout)[tenant.Id]; usage.IsComplete {
			update.ValueBytes = &usage.ChargedBytes
		}
	}
	status, described, err := c.changeTenant(tenant.Id, &root.Command{RequiresUniqueTitle: true, Kind: &root.Command_UpdateTenant{UpdateTenant: update}})
	if err == nil && update.HistorySeconds != nil {
		err = c.confirmHistoryPeriod(tenant.Id)
	}
	return status, described, err
}

func (c *call) checkRateLimitScope(isClusterWide bool) error {
	if isClusterWide && !c.state.Map.HasFeatureLevel(release.FeatureLevel3) {
		return root.Refuse(root.ReasonConflict, "feature level is %d, and a cluster-wide rate limit needs level %d; finish the upgrade first",
			c.state.Map.Settings.GetFeatureLevel(), release.FeatureLevel3)
	}
	return nil
}

func (c *call) checkAtomicWrites(isEnabled bool) error {
	if isEnabled && !c.state.Map.HasFeatureLevel(release.FeatureLevel3) {
		return root.Refuse(root.ReasonConflict, "feature level is %d, and atomic writes need level %d; finish the upgrade first",
			c.state.Map.Settings.GetFeatureLevel(), release.FeatureLevel3)
	}
	return nil
}

func (c *call) setTenantState(tenantID uint64, state wire.TenantState) (int, any, error) {
	return c.changeTenant(tenantID, &root.Command{
		RequiresUniqueTitle: state == wire.TenantState_TENANT_STATE_ACTIVE,
		Kind:                &root.Command_SetTenantState{SetTenantState: &root.SetTenantState{TenantId: tenantID, State: state}},
	})
}

func deleteTenant(c *call) (int, any, error) {
	tenant, err := c.findTenant()
	if err != nil {
		return 0, nil, err
	}
	status, described, err := c.setTenantState(tenant.Id, wire.TenantState_TENANT_STATE_DELETED)
	return status, described, c.confirmRevocation(err)
}

// restoreTenant also accepts an id, because a name selects only the last of the deleted tenants that had it.
func restoreTenant(c *call) (int, any, error) {
	tenant, err := c.findTenant()
	if err != nil {
		if id, parseErr := strconv.ParseUint(c.PathValue("name"), 16, 64); parseErr == nil && c.state.Tenants.FindByID(id) != nil {
			return c.activateTenant(c.state.Tenants.FindByID(id))
		}
		return 0, nil, err
	}
	// The state machine refuses the deleted tenant if an active one has taken its name.
	return c.activateTenant(cmp.Or(c.findChangedTenant(), c.state.Tenants.FindDeleted(tenant.Name), tenant))
}

// checkNotPurged does not wait for a silent group, because the retention may end meanwhile. The root leader deletes
// the tenant again if that group has purged it.
func (c *call) checkNotPurged(tenant *wire.Tenant) error {
	if !broadcast.CanFindLostPurges(c.state.Map) || tenant.State != wire.TenantState_TENANT_STATE_DELETED || c.findResult() != nil {
		return nil
	}
	for groupID, purgedIDs := range broadcast.FindPurgedTenants(c.Context(), c.router, c.state.Map.ListIndexGroups(), []uint64{tenant.Id}, usageTimeout) {
		if len(purgedIDs) > 0 {
			return root.Refuse(root.ReasonConflict, "index group %d has already purged tenant %q; create a new tenant", groupID, tenant.Name)
		}
	}
	return nil
}

func (c *call) activateTenant(tenant *wire.Tenant) (int, any, error) {
	if err := c.checkNotPurged(tenant); err != nil {
		return 0, nil, err
	}
	status, described, err := c.setTenantState(tenant.GetId(), wire.TenantState_TENANT_STATE_ACTIVE)
	return status, described, c.confirmNameChange(tenant.GetName(), err)
}
