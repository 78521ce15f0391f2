package inflight

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/platform/pace"
)

const adminLogInterval = time.Minute

type adminUse struct {
	tokenID, tokenName, tenant string
	kind                       RequestKind
}

// adminLog logs the uses of admin tokens on tenants' data: the first of an interval at once, and then the number of its repeats.
// It omits no use, so an interval has up to one entry for each admin token, tenant and kind.
type adminLog struct {
	logger       *slog.Logger
	mutex        sync.Mutex
	repeatCounts map[adminUse]int
}

func newAdminLog(logger *slog.Logger) *adminLog {
	return &adminLog{logger: logger, repeatCounts: map[adminUse]int{}}
}

// LogAdminUse records that the request's admin token acts on the data of its tenant.
func (r *Request) LogAdminUse(kind RequestKind) {
	tokenName := r.admitter.Directory.GetTenants().GetAdminTokenName(r.adminTokenID)
	log, use := r.admitter.adminLog, adminUse{r.adminTokenID, tokenName, r.Tenant.Name, kind}
	if log.countUse(use) {
		r.Task.Detach() // The log may block.
		log.writeRecord(use, 1)
	}
}

func (l *adminLog) countUse(use adminUse) (isFirst bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isRepeat := l.repeatCounts[use]
	if isRepeat {
		l.repeatCounts[use]++
	} else {
		l.repeatCounts[use] = 0
	}
	return !isRepeat
}

func (l *adminLog) writeRecord(use adminUse, requestCount int) {
	l.logger.Warn("admin token used on tenant data",
		"token_id", use.tokenID, "tenant", use.tenant, "kind", kindNames[use.kind], "request_count", requestCount, "token_name", use.tokenName)
}

// logRepeats also logs those of the interval in which ctx ends.
func (l *adminLog) logRepeats(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = pace.Sleep(ctx, adminLogInterval)
		l.mutex.Lock()
		repeatCounts := l.repeatCounts
		l.repeatCounts = map[adminUse]int{}
		l.mutex.Unlock()
		for use, count := range repeatCounts {
			if count > 0 {
				l.writeRecord(use, count)
			}
		}
	}
}
