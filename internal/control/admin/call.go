package admin

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"net/http"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/control/root"
)

// call is one authenticated request.
type call struct {
	*http.Request
	router        *routing.Router
	credentials   *credentials.Node
	probeGateways GatewayProber
	// state is the one at the start of the request, or after its last command.
	state *root.State
	// leader is nil if the root group has none.
	leader Leader
	token  string
	seed   []byte
	body   []byte
	// gatewayID is the node that forwarded the request.
	gatewayID uint32
	isRestart bool
	// mayReadKeys is false for a monitoring token, which must not see the name of any key.
	mayReadKeys bool
	// startClockMs is the root group's clock from before the check of the attempt's deadline.
	startClockMs int64
	commandCount int
}

// decodeBody treats an empty body as an empty object.
func (c *call) decodeBody(destination any) error {
	if len(bytes.TrimSpace(c.body)) == 0 {
		return nil
	}
	decoder := json.NewDecoder(bytes.NewReader(c.body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(destination); err != nil {
		return root.Refuse(root.ReasonInvalid, "request body: %v", err)
	}
	if decoder.More() {
		return root.Refuse(root.ReasonInvalid, "request body has more data after byte %d, expected one JSON object", decoder.InputOffset())
	}
	return nil
}

// withoutFields declares that the body of a POST is empty, or an empty object.
func withoutFields(serve endpoint) endpoint {
	return func(c *call) (int, any, error) {
		if err := c.decodeBody(&struct{}{}); err != nil {
			return 0, nil, err
		}
		return serve(c)
	}
}

// deriveBytes returns 32 secret bytes that are the same in every attempt of the request.
func (c *call) deriveBytes(purpose string) []byte {
	digest := hmac.New(sha256.New, c.seed)
	digest.Write([]byte(purpose))
	return digest.Sum(nil)
}

func (c *call) deriveID(purpose string) uint64 {
	return binary.BigEndian.Uint64(c.deriveBytes(purpose))
}

func (c *call) propose(command *root.Command) error {
	if err := c.checkCommand(command); err != nil {
		return err
	}
	c.identifyCommand(command)
	err := c.leader.Propose(c.Context(), command)
	c.state = c.leader.GetState()
	return err
}
