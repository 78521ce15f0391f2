package consensustest

import (
	"time"

	"github.com/corvane/certkv/internal/control/consensus"
)

// ReplayableRuntime runs all steps of a scan in one event. Their number and pacing depend on Pebble's background
// compactions, so a seed would otherwise not replay.
type ReplayableRuntime struct{ consensus.Runtime }

// NewTask implements consensus.Runtime.
func (r ReplayableRuntime) NewTask(name string, run func()) consensus.Task {
	if name != "scrub" {
		return r.Runtime.NewTask(name, run)
	}
	task := &scrubTask{}
	task.Task = r.Runtime.NewTask(name, func() {
		for task.isRunning, task.isDue = true, true; task.isDue; run() {
			task.isDue = false
		}
		task.isRunning = false
	})
	return task
}

type scrubTask struct {
	consensus.Task
	isRunning, isDue bool
}

func (t *scrubTask) Schedule(delay time.Duration) {
	if t.isRunning {
		t.isDue = true
	} else {
		t.Task.Schedule(delay)
	}
}
