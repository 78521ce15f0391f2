package display

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// Table aligns rows in columns. A blank line starts a new set of columns.
type Table struct {
	writer *tabwriter.Writer
}

// NewTable returns a table that writes to output on Flush.
func NewTable(output io.Writer) *Table { return &Table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)} }

// AddRow adds a row of quoted cells. An empty cell is shown as a dash, and no cells make a blank line.
func (t *Table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = Quote(fmt.Sprint(cell))
		if texts[index] == "" {
			texts[index] = "-"
		}
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// Flush writes the rows.
func (t *Table) Flush() error { return t.writer.Flush() }
