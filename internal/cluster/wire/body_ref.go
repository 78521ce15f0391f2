package wire

import "github.com/corvane/certkv/internal/cluster/body"

// GetBodyRef requires a hash of body.HashSize bytes.
func (h *Head) GetBodyRef() body.Ref {
	return body.NewRef(body.Hash(h.Hash), h.Size, body.Placement(h.Placement))
}

// GetBodyRef requires a hash of body.HashSize bytes.
func (p *Put) GetBodyRef() body.Ref {
	return body.NewRef(body.Hash(p.Body.Hash), p.Body.Size, body.Placement(p.Body.Placement))
}
