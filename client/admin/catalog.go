package admin

import (
	"context"
	"net/http"
)

// Catalog answers GET /catalog: what a backup holds besides keys and values.
type Catalog struct {
	ClusterID string `json:"cluster_id"`
	// Generation is in the high bits of the versions that the cluster issues.
	Generation uint64   `json:"generation"`
	Settings   Settings `json:"settings"`
	// FeatureLevel is that of Status. Release 33871786 omits it.
	FeatureLevel uint32 `json:"feature_level,omitempty"`
	// Directory encodes the active tenants and the hashes of their tokens and of the admin tokens.
	Directory []byte `json:"directory"`
}

// ImportDirectoryRequest is the body of POST /catalog/directory.
type ImportDirectoryRequest struct {
	// Directory is encoded as in Catalog. Tenants without an id are created, and all tokens are added.
	Directory []byte `json:"directory"`
	// RequiresUniqueTitles refuses to create a tenant with the title of another whose name is not in TitleSharers.
	// It needs feature level 3.
	RequiresUniqueTitles bool     `json:"requires_unique_titles,omitempty"`
	TitleSharers         []string `json:"title_sharers,omitempty"`
}

// RaiseGenerationRequest is the body of POST /catalog/generation.
type RaiseGenerationRequest struct {
	Generation uint64 `json:"generation"`
}

// GetCatalog returns the cluster's catalog.
func (c *Client) GetCatalog(ctx context.Context) (*Catalog, error) {
	return get[Catalog](ctx, c, "/catalog")
}

// ImportDirectory adds tenants and tokens from a catalog.
func (c *Client) ImportDirectory(ctx context.Context, directory []byte) error {
	return c.ImportDirectoryWithOptions(ctx, ImportDirectoryRequest{Directory: directory})
}

// ImportDirectoryWithOptions is ImportDirectory with the other fields of the request.
func (c *Client) ImportDirectoryWithOptions(ctx context.Context, request ImportDirectoryRequest) error {
	return c.send(ctx, route{method: http.MethodPost, path: "/catalog/directory"}, request, nil)
}

// RaiseGeneration returns once every new version exceeds all earlier ones of the cluster, and belongs to generation
// or a later one.
func (c *Client) RaiseGeneration(ctx context.Context, generation uint64) error {
	target := route{method: http.MethodPost, path: "/catalog/generation", isIdempotent: true}
	return c.send(ctx, target, RaiseGenerationRequest{generation}, nil)
}
