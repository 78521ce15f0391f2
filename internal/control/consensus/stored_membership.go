package consensus

import "github.com/corvane/certkv/internal/control/consensus/protocol"

// MembershipKey is the key under which a store has the membership as of its last applied entry.
const MembershipKey = membershipKey

func readMembershipRecord(decoder *protocol.Decoder) (version uint64, clusterID string, membership Membership) {
	return decoder.ReadUint(), string(decoder.ReadBytes()), decoder.ReadMembership()
}

// DecodeMembership returns the membership in the value of MembershipKey.
func DecodeMembership(value []byte) (Membership, error) {
	decoder := protocol.NewDecoder(value)
	_, _, membership := readMembershipRecord(decoder)
	return membership, decoder.Err()
}
