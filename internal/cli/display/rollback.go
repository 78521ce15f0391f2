package display

import "github.com/corvane/certkv/client/admin"

// AddAcceptedRollback shows the evidence of a rollback, and what accepting it loses.
func AddAcceptedRollback(table *Table, response *admin.AcceptRollbackResponse) {
	for _, rollback := range response.Rollbacks {
		table.AddRow("rollback", rollback)
	}
	table.AddRow("applied", response.IsApplied)
	table.AddRow("warning", response.Warning)
}
