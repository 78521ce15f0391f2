package admin

import (
	"context"
	"encoding/hex"
	"net/http"
	"slices"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/platform/pace"
)

// A token that cannot be revoked changes nothing by itself. While the root group has no leader, may be restored or is
// known to be, only recovery commands run, and only with the certificate authority's signature.

// errUnconfirmed makes the gateway repeat the request until its deadline.
var errUnconfirmed = rpc.Errorf(rpc.CodeUnavailable, "the storage nodes have not confirmed the control nodes' history; start them")

func (c *call) canRevokeTokens() bool {
	return c.leader != nil && !c.leader.MayBeRestored() && c.state.Map.CheckHistory() == nil
}

// checkRoute also covers the routes whose effect needs no command of the root group.
func (c *call) checkRoute() error {
	isRecoveryRoute := api.AcceptsSignature(c.URL.Path) || c.URL.Path == pathPrefix+declareLostPath
	if c.Method == http.MethodGet || isRecoveryRoute || c.canRevokeTokens() {
		return nil
	}
	return c.newHistoryError()
}

func (c *call) newHistoryError() error {
	if err := c.state.Map.CheckHistory(); err != nil {
		return root.Refuse(root.ReasonConflict, "%v", err)
	}
	return errUnconfirmed
}

func (c *call) checkCommand(command *root.Command) error {
	switch {
	case c.canRevokeTokens():
		return nil
	case isRecoveryCommand(command, c.state.Map):
		return c.checkSignature()
	}
	return c.newHistoryError()
}

// isRecoveryCommand reports whether the history may never be confirmed without command, or it only suspends collection
// or repair, as an operator may do before starting the storage nodes. A repetition does not count, because each takes
// an epoch, and restored disks would overtake the newest ones.
func isRecoveryCommand(command *root.Command, current *clustermap.Map) bool {
	if current.CheckHistory() != nil {
		return command.GetRecordLoss() != nil || command.GetUpdateNodes().GetAllowsMove()
	}
	nodes := command.GetUpdateNodes()
	isInService := func(nodeID uint32) bool { return !current.Nodes[nodeID].GetIsInMaintenance() }
	return command.GetRecordLoss() != nil || nodes.GetAllowsMove() ||
		nodes.GetIsInMaintenance() && slices.ContainsFunc(nodes.NodeIds, isInService) ||
		!current.Settings.GetIsCollectionPaused() && command.GetUpdateSettings().EqualVT(&root.UpdateSettings{IsCollectionPaused: new(true)})
}

func (c *call) checkSignature() error {
	if gateway := c.state.Map.Nodes[c.gatewayID]; gateway != nil && gateway.MaxFeatureLevel < release.FeatureLevel3 {
		return nil // During the upgrade, a gateway of 33871786 refuses the parameter.
	}
	signature, err := hex.DecodeString(c.URL.Query().Get(api.SignatureParameter))
	request := credentials.AdminRequest{Token: c.token, Method: c.Method, Path: c.URL.Path, Body: c.body}
	return c.checkAuthority(err == nil && c.credentials.VerifyAdminRequest(request, signature))
}

// checkAuthority accepts an unsigned request if the history is confirmed meanwhile, as it is after an ordinary restart.
func (c *call) checkAuthority(isSigned bool) error {
	if isSigned || c.canRevokeTokens() {
		return nil
	}
	if c.leader != nil {
		c.waitForConfirmation()
	}
	if c.canRevokeTokens() {
		return nil
	}
	return &httpError{http.StatusForbidden, api.CodeSignatureRequired, "the root group cannot revoke tokens without a leader and a " +
		"confirmed history, and the signature is absent or not from this cluster's authority; " +
		"run the `certkv` command with --dir set to the directory that holds authority.json"}
}

// waitForConfirmation lets nodes confirm or contradict a new leader's history.
func (c *call) waitForConfirmation() {
	ctx, cancel := context.WithTimeout(c.Context(), 3*routing.HeartbeatInterval)
	defer cancel()
	for c.state.Map.AwaitsConfirmation() && c.state.Map.CheckHistory() == nil && pace.Sleep(ctx, confirmationPollInterval) {
		c.state = c.leader.GetState()
	}
}
