package storage

import (
	"fmt"

	"github.com/corvane/certkv/internal/cluster/problem"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/historyfile"
	"github.com/corvane/certkv/internal/storage/segment"
)

const problemHistoryUnsaved = "history_unsaved"

// watchedHistory reports a failed save. The node finishes no pass meanwhile, which stalls every move of its placement groups.
type watchedHistory struct {
	*historyfile.File
	store    *segment.Store
	problems *problem.Set
}

func (h watchedHistory) SavePoint(point *wire.HistoryPoint) error {
	err := h.File.SavePoint(point)
	if h.store.RecordWriteResult(historyfile.Name, err); err != nil {
		h.problems.Report(problemHistoryUnsaved, fmt.Sprintf("it cannot write its file %s, so its repairs and its collection wait (check its disk and permissions): %v", historyfile.Name, err))
	} else {
		h.problems.Clear(problemHistoryUnsaved)
	}
	return err
}
