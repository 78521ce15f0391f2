package admin

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/transport"
)

const maxResponseBytes = 256 << 20

// SignatureParameter is the query parameter with the result of a Signer, in hexadecimal.
const SignatureParameter = "signature"

// signedPaths are the routes of recovery commands. DeclareLostRequest has its signature in a field.
var signedPaths = []string{
	"/v1/admin/settings", "/v1/admin/maintenance", "/v1/admin/allow-move", "/v1/admin/groups/accept-rollback", "/v1/admin/groups/skip-witnesses",
}

// AcceptsSignature reports whether a change at path may need SignatureParameter.
func AcceptsSignature(path string) bool { return slices.Contains(signedPaths, path) }

// Values of client.Error.Code.
const (
	// CodeSignatureRequired refuses a recovery command that lacks the certificate authority's signature.
	CodeSignatureRequired = "signature_required"
	// CodeNodesSilent refuses a DeclareLostRequest whose StoppedNodes are incomplete.
	CodeNodesSilent = "nodes_silent"
)

// Client calls the admin API. It is safe for concurrent use, and returns the errors of package client.
//
// It repeats a request that was refused. After an attempt with an unknown outcome a change fails with
// client.ErrOutcomeUnknown, because its repetition could undo a later change.
type Client struct {
	transport *transport.Transport
	sign      Signer
}

// Signer returns the certificate authority's signature of a request. The command `certkv` makes it from --dir.
type Signer func(method, path string, body []byte) ([]byte, error)

// New returns a client for config, whose Token is an admin token.
func New(config client.Config) (*Client, error) {
	sender, err := transport.New(config)
	if err != nil {
		return nil, err
	}
	return &Client{transport: sender}, nil
}

// WithSigner returns a client with the same connections that signs a request if the cluster asks for it. It does so
// for recovery commands while it cannot revoke tokens.
func (c *Client) WithSigner(sign Signer) *Client { return &Client{c.transport, sign} }

// Close closes idle connections.
func (c *Client) Close() { c.transport.Close() }

type route struct {
	method, path                string
	isIdempotent, isLongRunning bool
}

func (c *Client) send(ctx context.Context, target route, input any, decode func(*transport.Response) error) error {
	request := &transport.Request{
		Method: target.method, Target: "/v1/admin" + target.path, Decode: decode, MaxResponseBytes: maxResponseBytes,
		IsIdempotent: target.isIdempotent, IsLongRunning: target.isLongRunning,
	}
	if input != nil {
		encoded, err := json.Marshal(input)
		if err != nil {
			return err
		}
		request.Body, request.Header = encoded, transport.Header{{Name: "Content-Type", Value: "application/json"}}
	}
	signed := *request
	err := c.transport.Send(ctx, request)
	refusal, ok := errors.AsType[*client.Error](err)
	if !ok || refusal.Code != CodeSignatureRequired || c.sign == nil {
		return err
	}
	signature, signErr := c.sign(signed.Method, signed.Target, signed.Body)
	if signErr != nil {
		return fmt.Errorf("%w: %w", err, signErr)
	}
	signed.Target += "?" + SignatureParameter + "=" + hex.EncodeToString(signature)
	return c.transport.Send(ctx, &signed)
}

func call[Result any](ctx context.Context, c *Client, target route, input any) (*Result, error) {
	var result *Result
	err := c.send(ctx, target, input, func(response *transport.Response) error {
		result = new(Result)
		return json.Unmarshal(response.Body, result)
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}

func get[Result any](ctx context.Context, c *Client, path string) (*Result, error) {
	return call[Result](ctx, c, route{method: http.MethodGet, path: path}, nil)
}

func post[Result any](ctx context.Context, c *Client, path string, input any) (*Result, error) {
	return call[Result](ctx, c, route{method: http.MethodPost, path: path}, input)
}

func (c *Client) remove(ctx context.Context, path string) error {
	return c.send(ctx, route{method: http.MethodDelete, path: path}, nil, nil)
}

// GetStatus returns the state of nodes, groups and repair.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return get[Status](ctx, c, "/status")
}

// Locate returns the nodes that hold a verified copy of a key's value.
func (c *Client) Locate(ctx context.Context, tenant, key string) (*Location, error) {
	return get[Location](ctx, c, "/locate?"+url.Values{"tenant": {tenant}, "key": {key}}.Encode())
}

// LocateFirst is Locate, but waits only for the first verified copy, so that a node that does not answer causes no delay.
func (c *Client) LocateFirst(ctx context.Context, tenant, key string) (*Location, error) {
	return get[Location](ctx, c, "/locate?"+url.Values{"tenant": {tenant}, "key": {key}, "first": {"true"}}.Encode())
}

// Reconcile repairs and collects every placement group, and returns when all are done.
// The pass continues if ctx ends.
func (c *Client) Reconcile(ctx context.Context) (*ReconcileResult, error) {
	return call[ReconcileResult](ctx, c, route{method: http.MethodPost, path: "/reconcile", isIdempotent: true, isLongRunning: true}, nil)
}

// SetDraining starts or cancels moving all data and replicas off a node.
func (c *Client) SetDraining(ctx context.Context, node string, enabled bool) error {
	target := route{method: http.MethodPost, path: "/nodes/" + url.PathEscape(node) + "/drain"}
	return c.send(ctx, target, DrainRequest{Enabled: enabled}, nil)
}

// WaitUntilDrained polls the status until a draining node belongs to no placement group and no Raft group.
func (c *Client) WaitUntilDrained(ctx context.Context, name string) error {
	for {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(status.Nodes, func(node Node) bool { return node.Name == name })
		switch {
		case status.IsStale:
		case index < 0:
			return fmt.Errorf("node %q: %w", name, client.ErrNotFound)
		case !status.Nodes[index].IsDraining:
			return fmt.Errorf("%w: node %q is not draining", client.ErrConflict, name)
		case status.Nodes[index].PlacementGroupCount+status.Nodes[index].ReplicaCount == 0:
			return nil
		}
		select {
		case <-time.After(statusPollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// RemoveNode removes a node permanently. Its credentials stop working.
// Unless isForced, it returns client.ErrConflict for a node that is up and has not been drained, or that may hold the last copy of a value,
// and client.ErrUnavailable while other nodes have yet to confirm their copies.
func (c *Client) RemoveNode(ctx context.Context, node string, isForced bool) error {
	return c.remove(ctx, "/nodes/"+url.PathEscape(node)+"?force="+strconv.FormatBool(isForced))
}

// RemoveUnregisteredNode revokes credentials that were issued, but with which no node has registered.
// clusterID and nodeID are those of the credentials.
func (c *Client) RemoveUnregisteredNode(ctx context.Context, node, clusterID string, nodeID uint32) error {
	return c.remove(ctx, "/nodes/"+url.PathEscape(node)+"?"+url.Values{"cluster_id": {clusterID}, "node_id": {fmt.Sprint(nodeID)}}.Encode())
}

// SetMaintenance starts or ends maintenance, during which the absence of a node or domain starts no repair.
func (c *Client) SetMaintenance(ctx context.Context, request MaintenanceRequest) error {
	return c.send(ctx, route{method: http.MethodPost, path: "/maintenance"}, request, nil)
}

// AllowMove lets storage nodes register at one new address each, within 24 hours.
// Without it, only the nodes of one domain can do so in that time.
func (c *Client) AllowMove(ctx context.Context, request AllowMoveRequest) error {
	return c.send(ctx, route{method: http.MethodPost, path: "/allow-move"}, request, nil)
}

// GetSettings returns the cluster's settings.
func (c *Client) GetSettings(ctx context.Context) (*Settings, error) {
	return get[Settings](ctx, c, "/settings")
}

// UpdateSettings changes the settings that request names, and returns all.
func (c *Client) UpdateSettings(ctx context.Context, request UpdateSettingsRequest) (*Settings, error) {
	return call[Settings](ctx, c, route{method: http.MethodPatch, path: "/settings"}, request)
}

// DoublePlacementGroups splits every placement group in two.
func (c *Client) DoublePlacementGroups(ctx context.Context) (*PlacementGroups, error) {
	return post[PlacementGroups](ctx, c, "/placement-groups/double", nil)
}

// AddIndexGroup creates an index group that owns no range yet.
func (c *Client) AddIndexGroup(ctx context.Context) (*Group, error) {
	return post[Group](ctx, c, "/groups", nil)
}

// DeclareLost removes control nodes from groups that cannot recover by themselves.
// Without request.Confirm it only reports what may be lost.
func (c *Client) DeclareLost(ctx context.Context, request DeclareLostRequest) (*DeclareLostResponse, error) {
	return post[DeclareLostResponse](ctx, c, "/groups/declare-lost", request)
}

// ListRanges returns the key ranges and their groups.
func (c *Client) ListRanges(ctx context.Context) (*RangeList, error) {
	return get[RangeList](ctx, c, "/ranges")
}

// MoveRange moves keys to another index group, and returns when the move is complete.
func (c *Client) MoveRange(ctx context.Context, request MoveRangeRequest) error {
	return c.send(ctx, route{method: http.MethodPost, path: "/ranges/move", isLongRunning: true}, request, nil)
}
