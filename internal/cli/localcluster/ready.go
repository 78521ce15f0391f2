package localcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	readyPollInterval = 100 * time.Millisecond
	listenTimeout     = 3 * time.Second
	// reconcileTimeout is how long a restarted cluster that serves may take to reconcile before Up returns regardless.
	reconcileTimeout = 10 * time.Second
)

func waitUntilListening(ctx context.Context, nodes []Node) error {
	ctx, cancel := context.WithTimeout(ctx, listenTimeout)
	defer cancel()
	for _, node := range nodes {
		for node.IsRunning() && !node.isListening(ctx) && ctx.Err() == nil {
			pace.Sleep(ctx, pollInterval)
		}
	}
	return findExitError(nodes)
}

func (n Node) isListening(ctx context.Context) bool {
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", n.Address)
	return err == nil && connection.Close() == nil
}

// readinessCheck holds the clients of one wait. They do not retry, so that the wait notices a node that exits.
type readinessCheck struct {
	cluster     *Cluster
	description *Description
	admin       *admin.Client
	isNew       bool
	// servingSince is when the probe first passed on every gateway.
	servingSince time.Time
}

func (c *Cluster) waitUntilReady(parent context.Context, description *Description) error {
	ctx, cancel := context.WithTimeout(parent, c.getReadyTimeout())
	defer cancel()
	adminClient, err := admin.New(client.Config{Endpoints: description.Gateways, Token: description.AdminToken, RetryTimeout: -1})
	if err != nil {
		return err
	}
	defer adminClient.Close()
	check := &readinessCheck{cluster: c, description: description, admin: adminClient, isNew: description.Token == ""}
	members := slices.DeleteFunc(slices.Clone(description.Nodes), func(node Node) bool { return node.IsRemoved })
	for lastCause := errors.New("no check finished"); ; {
		cause := check.run(ctx)
		if err := findExitError(members); err != nil || cause == nil {
			return err
		}
		if errors.Is(cause, client.ErrUnauthorized) && !check.isNew {
			return fmt.Errorf("admin_token in %s was revoked; replace it with a current one: %w", filepath.Join(c.Directory, DescriptionFileName), cause)
		}
		if ctx.Err() == nil {
			lastCause = cause
		}
		if c.OnWait != nil {
			c.OnWait(lastCause.Error())
		}
		if !pace.Sleep(ctx, readyPollInterval) {
			if parent.Err() != nil {
				return parent.Err()
			}
			return fmt.Errorf("the cluster is not ready after %s: %w; the logs are in %s", c.getReadyTimeout(), lastCause, filepath.Dir(description.Nodes[0].LogFile))
		}
	}
}

// run returns the first reason why the cluster is not ready.
func (r *readinessCheck) run(ctx context.Context) error {
	for _, gateway := range r.description.Gateways {
		if err := checkGatewayIsReady(ctx, gateway); err != nil {
			return err
		}
	}
	status, err := r.admin.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("get status: %w", err)
	}
	if err := r.checkStatus(status); err != nil {
		return err
	}
	if status.NeedsTimeConfirmation { // The nodes share this machine's clock, and its user has no second one to ask.
		if err := r.admin.ConfirmTime(ctx, time.Now()); err != nil {
			return fmt.Errorf("confirm the time after an outage of over a week: %w", err)
		}
	}
	if r.servingSince.IsZero() {
		if err := r.probeGateways(ctx); err != nil {
			return err
		}
		r.servingSince = time.Now()
	}
	if groups := status.PlacementGroups; groups.Degraded > 0 && (r.isNew || time.Since(r.servingSince) < reconcileTimeout) {
		return fmt.Errorf("%d of %d placement groups are degraded", groups.Degraded, groups.Total)
	}
	return nil
}

func checkGatewayIsReady(ctx context.Context, gateway string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, gateway+"/readyz", http.NoBody)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := (&http.Client{Timeout: listenTimeout}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s", request.URL, response.Status)
	}
	return nil
}

func (r *readinessCheck) checkStatus(status *admin.Status) error {
	if status.IsStale {
		return errors.New("the root group has no leader")
	}
	states := map[string]string{}
	for _, node := range status.Nodes {
		states[node.Name] = node.State
	}
	for _, node := range r.description.Nodes {
		state, isListed := states[node.Name]
		// A restarted cluster does not list the nodes that were removed from it.
		if !isListed && r.isNew && node.Role != credentials.RoleGateway {
			return fmt.Errorf("%s has not registered", node.Name)
		}
		if state == admin.NodeSuspect || state == admin.NodeDead {
			return fmt.Errorf("%s is %s", node.Name, state)
		}
	}
	for _, group := range status.Groups {
		if group.Leader == "" {
			return fmt.Errorf("%s group %d has no leader", group.Kind, group.ID)
		}
	}
	if status.PlacementGroups.Total == 0 {
		return errors.New("the first placement has not been made")
	}
	return nil
}

func (r *readinessCheck) probeGateways(ctx context.Context) error {
	if r.description.Token == "" {
		if err := r.createDefaultTenant(ctx); err != nil {
			return fmt.Errorf("create tenant %s: %w", DefaultTenant, err)
		}
	}
	for _, gateway := range r.description.Gateways {
		err := probeGateway(ctx, gateway, r.description.Token)
		// An operator may have revoked the token or limited the tenant since the cluster was created.
		isTenantRefused := errors.Is(err, client.ErrUnauthorized) || errors.Is(err, client.ErrForbidden)
		if err != nil && (r.isNew || !isTenantRefused) {
			return fmt.Errorf("probe %s: %w", gateway, err)
		}
	}
	return nil
}

func (r *readinessCheck) createDefaultTenant(ctx context.Context) error {
	var token string
	tenant, err := r.admin.CreateTenant(ctx, DefaultTenant)
	switch {
	case errors.Is(err, client.ErrConflict): // An earlier attempt succeeded, but its answer was lost.
		added, err := r.admin.CreateTenantToken(ctx, DefaultTenant, admin.CreateTokenRequest{})
		if err != nil {
			return err
		}
		token = added.Token
	case err != nil:
		return err
	default:
		token = tenant.Token
	}
	r.description.Token = token
	_, err = r.cluster.update(func(current *Description) error {
		current.Token = token
		return nil
	})
	return err
}

// probeGateway puts under a condition that cannot hold. That takes the whole write path, yet cannot leave a key
// behind, not even through an attempt that commits late.
func probeGateway(ctx context.Context, gateway, token string) error {
	tenant, err := client.New(client.Config{Endpoints: []string{gateway}, Token: token, RetryTimeout: -1})
	if err != nil {
		return err
	}
	defer tenant.Close()
	key := "certkv-probe-" + rand.Text()
	if _, err := tenant.Put(ctx, key, []byte("probe"), &client.PutOptions{IfVersion: new(uint64)}); !errors.Is(err, client.ErrPreconditionFailed) {
		return errors.Join(errors.New("a conditional put of an absent key did not get status 412"), err)
	}
	if _, err := tenant.Get(ctx, key, nil); !errors.Is(err, client.ErrNotFound) {
		return errors.Join(errors.New("a get of an absent key did not get status 404"), err)
	}
	return nil
}
