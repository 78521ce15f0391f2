package admission

// Cost is the load that work puts on the store, in gets of a small value. The weights come from how much
// each kind of work delays other tenants.
type Cost int

// The costs of requests, apart from their values and listed keys.
const (
	ReadCost  Cost = 1
	WriteCost Cost = 12
)

const (
	listedKeysPerCost = 24
	// weightedBytesPerCost applies to a value's bytes times their transferWeight.
	weightedBytesPerCost = 32 << 10
	// A longer transfer occupies a core for milliseconds.
	shortTransferBytes = 1 << 20
)

// transferWeight is the weight of each of a value's first shortTransferBytes, and of each later byte.
type transferWeight struct{ first, later int }

var (
	downloadWeight = transferWeight{1, 6}
	// An uploaded byte is also hashed, encrypted and written three times.
	uploadWeight = transferWeight{32, 64}
)

func getTransferCost(size int, weight transferWeight) Cost {
	firstBytes := min(size, shortTransferBytes)
	return Cost((weight.first*firstBytes + weight.later*(size-firstBytes)) / weightedBytesPerCost)
}

// GetUploadCost returns the cost of storing a value of size bytes.
func GetUploadCost(size int) Cost { return getTransferCost(size, uploadWeight) }

// GetDownloadCost returns the cost of sending a value of size bytes.
func GetDownloadCost(size int) Cost { return getTransferCost(size, downloadWeight) }

// GetWriteCost returns the cost of a write whose body has size bytes, or an unknown size if that is
// negative. It leaves out a value that is large enough to be charged when it is read.
func GetWriteCost(size int) Cost {
	if size > MaxUnreservedBytes {
		return WriteCost
	}
	return WriteCost + getTransferCost(max(size, 0), uploadWeight)
}

// GetListCost returns the cost of listing keyCount keys.
func GetListCost(keyCount int) Cost { return Cost(keyCount / listedKeysPerCost) }
