package attribute

const (
	// ScopedTokenPrefix starts every scoped token, and no other.
	ScopedTokenPrefix = "ckvs_"
	// TokenParameter carries a scoped token in a URL.
	TokenParameter = "access_token"
)
