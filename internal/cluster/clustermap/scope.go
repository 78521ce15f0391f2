package clustermap

// TokenSecretSize is the size of the secret that signs scoped tokens.
const TokenSecretSize = 32

// Action is what a request does with a key. The values are bits, and are part of the format of scoped tokens.
type Action uint8

// The actions that a token may permit.
const (
	ActionRead Action = 1 << iota
	ActionList
	ActionWrite
	ActionDelete
)

// Scope is the part of its parent's grant that a scoped token has. It is immutable.
type Scope struct {
	// Key is the only key, or with IsPrefix the prefix of all keys.
	Key      string
	IsPrefix bool
	Actions  Action // a union
	// MaxValueBytes bounds each value that is written.
	MaxValueBytes int
	// ExpiresAt is the first Unix second in which the token is refused.
	ExpiresAt int64
}

// CoversKeys reports whether the scope has key, or with isPrefix every key that starts with it.
func (s *Scope) CoversKeys(key []byte, isPrefix bool) bool {
	if s.IsPrefix {
		return len(key) >= len(s.Key) && string(key[:len(s.Key)]) == s.Key
	}
	return !isPrefix && string(key) == s.Key
}
