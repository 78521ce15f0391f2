package gateway

// Cost is the load that work puts on the store, in gets of a small value. The weights come from how much
// each kind of work delays other tenants. See journal/tenant-isolation.md.
type Cost int

// The costs of requests, apart from their values and listed keys.
const (
	ReadCost  Cost = 1
	WriteCost Cost = 12
)

const (
	listedKeysPerCost = 4
	bytesPerCost      = 32 << 10
	// An uploaded byte is also hashed, encrypted and written three times.
	downloadWeight = 1
	uploadWeight   = 10
	// A long transfer occupies a core for many milliseconds, so its bytes beyond longTransferBytes count more.
	longTransferBytes  = 1 << 20
	longTransferWeight = 4
)

func getTransferCost(size, weight int) Cost {
	return Cost(weight * (size + (longTransferWeight-1)*max(size-longTransferBytes, 0)) / bytesPerCost)
}

func getListCost(keyCount int) Cost { return Cost(keyCount / listedKeysPerCost) }

func getBulkWriteCost(writes []BulkWrite) (total Cost) {
	for index := range writes {
		total += WriteCost + getTransferCost(len(writes[index].Value), uploadWeight)
	}
	return total
}

func getBulkDownloadCost(items []BulkItem) (total Cost) {
	for _, item := range items {
		total += getTransferCost(int(item.Head.GetSize()), downloadWeight)
	}
	return total
}
