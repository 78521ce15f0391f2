package body

// MaxMemberCount bounds the MemberCount of every Redundancy. It sizes arrays.
const MaxMemberCount = 3

// Redundancy says how many storage nodes hold a body.
type Redundancy struct {
	// MemberCount is the size of a placement group. Each member is in another failure domain.
	MemberCount int
	// DurableCount is the number of failure domains that must hold a body before a head may refer to it.
	DurableCount int
}

// Replication gives each member a whole copy. It is the policy of every body and placement group, and is never modified.
var Replication = Redundancy{MemberCount: 3, DurableCount: 2}

// IsDurable reports whether a body that domainCount failure domains hold outlasts the loss of one.
func (r Redundancy) IsDurable(domainCount int) bool { return domainCount >= r.DurableCount }
