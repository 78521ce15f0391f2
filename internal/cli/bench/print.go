package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

const bytesPerMiB = 1 << 20

// WriteJSON writes the whole report.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// WriteText writes tables for the full measurements, and the score.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	for _, m := range r.Measurements {
		if !m.IsProbe {
			fmt.Fprintf(&text, "%s, %s\n\n%s%s%s\n", r.Workload.Name, m.describe(), m.formatClasses(), m.formatRoles(), m.formatNotes())
		}
	}
	for _, example := range r.WrongAnswerExamples {
		fmt.Fprintf(&text, "wrong answer: %s\n", example)
	}
	fmt.Fprintf(&text, "wrong answers: %d; written keys read back: %d\nscore: %s\n", r.WrongAnswerCount, r.VerifiedKeyCount, r.formatScore())
	_, err := io.WriteString(output, text.String())
	return err
}

func (r *Report) formatScore() string {
	switch {
	case r.Err() != nil:
		return "none; " + r.Err().Error()
	case r.Score == nil:
		return "none; no full measurement met the latency limits"
	case r.Score.OperationsPerCPUSecond == 0:
		return fmt.Sprintf("%.0f operations/s within the limits; server CPU is unknown", r.Score.CorrectRate)
	}
	return fmt.Sprintf("%.0f operations/s per server core, at %.0f operations/s", r.Score.OperationsPerCPUSecond, r.Score.CorrectRate)
}

func (m *Measurement) formatClasses() string {
	rows := []string{"class\tcount\terrors\tMiB/s\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\tover limit"}
	for _, name := range classNames {
		if c := m.Classes[name]; c.Count > 0 {
			rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%.1f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f%%", name, c.Count, c.ErrorCount,
				float64(c.ByteCount)/bytesPerMiB/m.DurationSeconds, c.Latency.GetMilliseconds(50), c.Latency.GetMilliseconds(99),
				c.Latency.GetMilliseconds(99.9), c.Latency.GetMilliseconds(100), 100*float64(c.OverLimitCount)/float64(c.Count)))
		}
	}
	return formatTable(rows)
}

func (m *Measurement) formatRoles() string {
	if len(m.Roles) == 0 {
		return ""
	}
	rows := []string{"role\tprocesses\tcores\tCPU us/operation\tRSS MiB\tlargest RSS MiB"}
	for _, name := range slices.Sorted(maps.Keys(m.Roles)) {
		role := m.Roles[name]
		rows = append(rows, fmt.Sprintf("%s\t%d\t%.2f\t%.1f\t%d\t%d", name, role.ProcessCount, role.Cores,
			role.CPUMicrosecondsPerOperation, role.ResidentBytes/bytesPerMiB, role.MaxResidentBytes/bytesPerMiB))
	}
	return formatTable(rows)
}

func (m *Measurement) formatNotes() string {
	var text strings.Builder
	if m.OperationsPerCPUSecond > 0 {
		fmt.Fprintf(&text, "server: %.2f cores, %.0f operations per CPU second\n", m.ServerCores, m.OperationsPerCPUSecond)
	} else if len(m.Processes) > 0 {
		text.WriteString("server: CPU is incomplete, because a process was not running throughout\n")
	}
	fmt.Fprintf(&text, "gets that found nothing: %.1f%%\n", 100*m.AbsentGetFraction)
	if m.CacheHitFraction != nil {
		fmt.Fprintf(&text, "gateway cache hit rate: %.1f%%\n", 100**m.CacheHitFraction)
	}
	generator := &m.Generator
	fmt.Fprintf(&text, "generator: %.2f cores, %.1f us/operation, schedule lag p50 %.2f ms, p99 %.2f ms\n",
		generator.CPUSeconds/m.DurationSeconds, divideOrZero(1e6*generator.CPUSeconds, float64(m.CorrectCount+m.ErrorCount)),
		generator.ScheduleLag.GetMilliseconds(50), generator.ScheduleLag.GetMilliseconds(99))
	for _, cause := range slices.Sorted(maps.Keys(m.Errors)) {
		fmt.Fprintf(&text, "errors with cause %s: %d, such as: %s\n", cause, m.Errors[cause].Count, m.Errors[cause].Example)
	}
	return text.String()
}

// formatTable aligns rows of tab-separated cells, and adds an empty line.
func formatTable(rows []string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	// Writes to a strings.Builder never fail.
	_, _ = io.WriteString(table, strings.Join(rows, "\t\n")+"\t\n\n")
	_ = table.Flush()
	return text.String()
}
