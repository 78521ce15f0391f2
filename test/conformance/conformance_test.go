package conformance

import (
	"testing"

	"github.com/corvane/certkv/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunMain(m) }

// Each check gets an empty tenant of its own on one shared cluster.
func TestConformance(t *testing.T) {
	testcluster.RunIsolated(t, func() {
		cluster := testcluster.Start(t)
		for name, check := range map[string]func(client){
			"round-trip":             checkRoundTrip,
			"distinct-keys":          checkDistinctKeys,
			"key-decoding":           checkKeyDecoding,
			"key-limits":             checkKeyLimits,
			"value-sizes":            checkValueSizes,
			"stored-as-sent":         checkValuesAreStoredAsSent,
			"digests":                checkDigests,
			"metadata":               checkMetadata,
			"invalid-attributes":     checkInvalidAttributes,
			"expiry":                 checkExpiry,
			"ranges":                 checkRanges,
			"versions":               checkVersions,
			"write-conditions":       checkWriteConditions,
			"atomic-conditions":      checkConditionsAreAtomic,
			"read-conditions":        checkReadConditions,
			"idempotency":            checkIdempotency,
			"chunked-uploads":        checkChunkedUploads,
			"expect-continue":        checkExpectContinue,
			"interrupted-uploads":    checkInterruptedUploads,
			"unframed-uploads":       checkUnframedUploads,
			"stalled-clients":        checkStalledClients,
			"connection-reuse":       checkConnectionReuse,
			"whole-puts":             checkWholePuts,
			"concurrent-connections": checkConcurrentConnections,
			"list-order":             checkListOrder,
			"list-parameters":        checkListParameters,
			"list-default-limit":     checkListDefaultLimit,
			"list-with-changes":      checkListWithChanges,
			"authentication":         checkAuthentication,
			"tenant-isolation":       checkTenantIsolation,
			"tenant-limits":          checkTenantLimits,
			"quota-overshoot":        checkQuotaOvershoot,
			"unknown-parameters":     checkUnknownParameters,
			"usage-during-moves":     checkUsageDuringRangeMoves,
			"admin-api":              checkAdminAPI,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				check(client{t: t, cluster: cluster}.selectGateway(0).createTenant(name))
			})
		}
	})
}
